package dev.lattice.conflict;

import org.jspecify.annotations.Nullable;

/** One sequence of edits. Two tabs of one user are different clients. {@code hash} lets most comparisons read no string. */
record Client(String user, String clientId, int hash) {
    Client(String user, String clientId) {
        this(user, clientId, 31 * user.hashCode() + clientId.hashCode());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this
                || (other instanceof Client client
                        && hash == client.hash
                        && clientId.equals(client.clientId)
                        && user.equals(client.user));
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
