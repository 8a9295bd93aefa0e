package dev.lattice.gateway.auth;

import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.link.OwnerMessage;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs the version that a user was given, so that any gateway can let that user resume from it without the history
 * permission. A token is the {@code seq} (8 bytes) and a truncated HMAC (16 bytes) with the gateway's secret, then one
 * with the cluster's key if there is one. Either suffices, so each key can be rotated. Not thread-safe.
 */
public final class ResumeTokens {
    private static final String ALGORITHM = "HmacSHA256";
    /** Separates these signatures from JWT signatures, which may use the same secret. */
    private static final String PURPOSE = "\0lattice.resume.v1";

    private static final int SIGNATURE_BYTES = 16;
    private static final int SHORT_TOKEN_BYTES = Long.BYTES + SIGNATURE_BYTES;
    private static final int LONG_TOKEN_BYTES = SHORT_TOKEN_BYTES + SIGNATURE_BYTES;
    private static final int NO_VERSION = -1;

    private List<Mac> macs;
    private int clusterKeyVersion = NO_VERSION;

    public ResumeTokens(byte[] secret) {
        macs = List.of(createMac(secret));
    }

    /** Ignores a {@code key} that is older than the one from another sequencer. Returns whether the key has changed. */
    public boolean setClusterKey(OwnerMessage.ResumeKey key) {
        if (key.version() <= clusterKeyVersion) {
            return false;
        }
        clusterKeyVersion = key.version();
        macs = List.of(macs.get(0), createMac(key.secret()));
        return true;
    }

    /** Returns whether {@code token} has a signature of the cluster's key, which this gateway has yet to receive. */
    public boolean lacksClusterKey(byte[] token) {
        return clusterKeyVersion == NO_VERSION && token.length == LONG_TOKEN_BYTES;
    }

    public byte[] issueToken(String user, String documentId, long generation, long seq) {
        var claims = new ByteWriter(128)
                .writeString(PURPOSE)
                .writeString(user)
                .writeString(documentId)
                .writeInt64(generation)
                .writeInt64(seq);
        var token = new ByteWriter().writeInt64(seq);
        for (Mac mac : macs) {
            mac.update(claims.getBuffer(), 0, claims.size());
            token.writeRaw(mac.doFinal(), 0, SIGNATURE_BYTES);
        }
        return token.toByteArray();
    }

    /** Returns whether {@code token} was issued for this user, document and generation, at or before {@code seq}. */
    public boolean permitsResume(byte[] token, String user, String documentId, long generation, long seq) {
        if ((token.length != SHORT_TOKEN_BYTES && token.length != LONG_TOKEN_BYTES) || readSeq(token) > seq) {
            return false;
        }
        byte[] expected = issueToken(user, documentId, generation, readSeq(token));
        // The first key of an upgraded cluster is its gateways' secret, so either key may have made either signature.
        for (int offset = Long.BYTES; offset < token.length; offset += SIGNATURE_BYTES) {
            for (int expectedOffset = Long.BYTES; expectedOffset < expected.length; expectedOffset += SIGNATURE_BYTES) {
                if (MessageDigest.isEqual(readSignature(token, offset), readSignature(expected, expectedOffset))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static byte[] readSignature(byte[] token, int offset) {
        return Arrays.copyOfRange(token, offset, offset + SIGNATURE_BYTES);
    }

    /** Returns the earliest version that the holder of {@code grant} and {@code token} may read. */
    public long findFirstReadableSeq(byte[] token, Grant grant, String documentId, long generation) {
        if (grant.canReadHistory()) {
            return 1;
        }
        return permitsResume(token, grant.user(), documentId, generation, Long.MAX_VALUE)
                ? readSeq(token)
                : Originals.NO_READABLE_SEQ;
    }

    /** Returns the version that {@code token} was issued for, without verifying it. */
    public static long readSeq(byte[] token) {
        return new ByteReader(token).readInt64();
    }

    private static Mac createMac(byte[] secret) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(Secrets.requireStrongSecret("resume secret", secret), ALGORITHM));
            return mac;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot initialize " + ALGORITHM, exception);
        }
    }
}
