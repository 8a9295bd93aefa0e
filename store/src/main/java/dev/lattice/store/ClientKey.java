package dev.lattice.store;

import dev.lattice.protocol.Entry;
import org.jspecify.annotations.Nullable;

/** Identifies one sequence of edits to a document. Two users may choose the same {@code clientId}. */
public record ClientKey(String user, String clientId) {
    /** The generated method runs through method handles, which only the optimizing compiler inlines. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClientKey key && clientId.equals(key.clientId) && user.equals(key.user);
    }

    @Override
    public int hashCode() {
        return 31 * user.hashCode() + clientId.hashCode();
    }

    public boolean isAuthorOf(Entry entry) {
        return clientId.equals(entry.clientId()) && user.equals(entry.user());
    }
}
