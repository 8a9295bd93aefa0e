package dev.lattice.gateway.auth;

import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs the version that a user was given, so that any gateway can let that user resume from it without the history
 * permission. A token is the {@code seq} (8 bytes) and a truncated HMAC (16 bytes). Not thread-safe.
 */
public final class ResumeTokens {
    private static final String ALGORITHM = "HmacSHA256";
    /** Separates these signatures from JWT signatures, which may use the same secret. */
    private static final String PURPOSE = "\0lattice.resume.v1";

    private static final int SIGNATURE_BYTES = 16;

    private final Mac mac;

    public ResumeTokens(byte[] secret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(Secrets.requireStrongSecret("resume secret", secret), ALGORITHM));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot initialize " + ALGORITHM, exception);
        }
    }

    public byte[] issueToken(String user, String documentId, long generation, long seq) {
        var claims = new ByteWriter(128)
                .writeString(PURPOSE)
                .writeString(user)
                .writeString(documentId)
                .writeInt64(generation)
                .writeInt64(seq);
        mac.update(claims.getBuffer(), 0, claims.size());
        return new ByteWriter()
                .writeInt64(seq)
                .writeRaw(mac.doFinal(), 0, SIGNATURE_BYTES)
                .toByteArray();
    }

    /** Returns whether {@code token} was issued for this user, document and generation, at or before {@code seq}. */
    public boolean permitsResume(byte[] token, String user, String documentId, long generation, long seq) {
        if (token.length != Long.BYTES + SIGNATURE_BYTES) {
            return false;
        }
        long issuedSeq = new ByteReader(token).readInt64();
        return issuedSeq <= seq && MessageDigest.isEqual(token, issueToken(user, documentId, generation, issuedSeq));
    }

    /** Returns the earliest version that the holder of {@code grant} and {@code token} may read. */
    public long findFirstReadableSeq(byte[] token, Grant grant, String documentId, long generation) {
        if (grant.canReadHistory()) {
            return 1;
        }
        return permitsResume(token, grant.user(), documentId, generation, Long.MAX_VALUE)
                ? new ByteReader(token).readInt64()
                : Originals.NO_READABLE_SEQ;
    }
}
