package dev.lattice.protocol.cluster;

import java.security.SecureRandom;
import java.util.HexFormat;

/** The cluster's key for resume tokens, which outlives the secrets that its gateways are started with. */
public record ResumeKeyRecord(String hexSecret) {
    /** The only key of {@link MetadataTable#RESUME_KEYS}. */
    public static final String KEY = "current";

    private static final int SECRET_BYTES = 32;

    public static ResumeKeyRecord generateKey() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return new ResumeKeyRecord(HexFormat.of().formatHex(secret));
    }

    @Override
    public String toString() {
        return "ResumeKeyRecord";
    }
}
