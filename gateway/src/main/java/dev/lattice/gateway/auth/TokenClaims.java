package dev.lattice.gateway.auth;

/** The names of Lattice's JWT claims. */
final class TokenClaims {
    static final String NAME = "name";
    static final String DOCUMENT = "doc";
    static final String DOCUMENT_PREFIX = "docPrefix";
    static final String ROLE = "role";
    static final String HISTORY = "history";
    static final String SIDE = "side";
    static final String HISTORY_FROM = "historyFrom";

    private TokenClaims() {}
}
