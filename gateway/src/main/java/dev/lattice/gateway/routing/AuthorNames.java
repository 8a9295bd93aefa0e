package dev.lattice.gateway.routing;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.runtime.ClusterLevel;

/** Stores the display names of the users who change a document, since its entries hold only their IDs. */
public final class AuthorNames {
    private AuthorNames() {}

    /** Nothing waits for this. If it fails, the history shows the earlier name or the ID until the next call. */
    public static void storeName(RequestClient requests, ClusterLevel clusterLevel, String documentId, Grant grant) {
        if (!grant.name().equals(grant.user()) && clusterLevel.isEnabled(Feature.AUTHOR_NAMES)) {
            requests.send(
                    documentId, new DocumentRequest.NameAuthor(new Author(grant.user(), grant.name())), response -> {});
        }
    }
}
