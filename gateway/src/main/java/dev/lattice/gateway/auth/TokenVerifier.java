package dev.lattice.gateway.auth;

/** Checks a token's signature and claims. Runs off the event loop, so it may block, and must be thread-safe. */
@FunctionalInterface
public interface TokenVerifier {
    /**
     * Returns the token's claims. The caller checks {@link Grant#expiresAtMillis} and {@link Grant#notBeforeMillis}.
     *
     * @throws RefusalException {@code INVALID_TOKEN}, or {@code UNAVAILABLE} if the keys cannot be obtained
     */
    Grant verifyToken(String token);

    /** Returns whether any token can be verified now. */
    default boolean hasKeys() {
        return true;
    }
}
