package dev.lattice.gateway.routing;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.runtime.ClusterLevel;

/** Stores the display names of the users who change a document, since its entries hold only their IDs. */
public final class AuthorNames {
    private AuthorNames() {}

    /** Returns the name that a write carries to the owner, or an empty string. */
    public static String selectName(ClusterLevel clusterLevel, Grant grant) {
        return !grant.name().equals(grant.user()) && clusterLevel.isEnabled(Feature.NAMED_WRITES) ? grant.name() : "";
    }

    /** Sends the name separately, at the feature level at which writes cannot carry it. A failure loses it. */
    public static void storeName(RequestClient requests, ClusterLevel clusterLevel, String documentId, Grant grant) {
        if (!grant.name().equals(grant.user())
                && clusterLevel.isEnabled(Feature.AUTHOR_NAMES)
                && !clusterLevel.isEnabled(Feature.NAMED_WRITES)) {
            requests.send(
                    documentId, new DocumentRequest.NameAuthor(new Author(grant.user(), grant.name())), response -> {});
        }
    }
}
