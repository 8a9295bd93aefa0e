package dev.lattice.store;

import dev.lattice.protocol.Entry;

/** Identifies one sequence of edits to a document. Two users may choose the same {@code clientId}. */
public record ClientKey(String user, String clientId) {
    public boolean isAuthorOf(Entry entry) {
        return clientId.equals(entry.clientId()) && user.equals(entry.user());
    }
}
