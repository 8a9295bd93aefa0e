package dev.lattice.gateway.auth;

/** Checks on HMAC keys. */
public final class Secrets {
    private static final int MIN_SECRET_BYTES = 32;

    private Secrets() {}

    /** Returns a copy of {@code secret}, which must be long enough for HMAC-SHA-256. */
    public static byte[] requireStrongSecret(String name, byte[] secret) {
        if (secret.length < MIN_SECRET_BYTES) {
            throw new IllegalArgumentException(
                    "The %s has %d bytes, but needs at least %d".formatted(name, secret.length, MIN_SECRET_BYTES));
        }
        return secret.clone();
    }
}
