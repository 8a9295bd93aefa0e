package dev.lattice.gateway.auth;

import dev.lattice.protocol.Feature;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.ClusterLevel;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Signs the version that a user was given, so that any gateway can let that user resume from it without the history
 * permission. A token is its {@link ResumeClaims} and a truncated HMAC (16 bytes) with the gateway's secret, then one
 * with the cluster's key if there is one. Either suffices, so each key can be rotated. Below feature level 5, the only claim is
 * {@code seq}. Not thread-safe.
 */
public final class ResumeTokens {
    private static final String ALGORITHM = "HmacSHA256";
    /** Separates these signatures from JWT signatures, which may use the same secret. */
    private static final String PURPOSE = "\0lattice.resume.v1";

    private static final int SIGNATURE_BYTES = 16;
    private static final int CLAIMS_BYTES = 6 * Long.BYTES;
    private static final int NO_VERSION = -1;

    private final ClusterLevel clusterLevel;
    private final RevocationList revocations;
    private final LongSupplier clock;
    private List<Mac> macs;
    private int clusterKeyVersion = NO_VERSION;

    /** {@code clock} gives the time against which JWTs are checked, in milliseconds. */
    public ResumeTokens(byte[] secret, ClusterLevel clusterLevel, RevocationList revocations, LongSupplier clock) {
        this.clusterLevel = clusterLevel;
        this.revocations = revocations;
        this.clock = clock;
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
        return clusterKeyVersion == NO_VERSION && token.length == getClaimsLength(token) + 2 * SIGNATURE_BYTES;
    }

    public byte[] issueToken(String user, String documentId, long generation, ResumeClaims claims) {
        var encoded = new ByteWriter().writeInt64(claims.seq());
        if (clusterLevel.isEnabled(Feature.DECLARATIONS)) {
            encoded.writeInt64(claims.versions().firstSeq())
                    .writeInt64(claims.versions().earlierFirstSeq())
                    .writeInt64(claims.versions().earlierLastSeq())
                    .writeInt64(claims.issuedAtMillis())
                    .writeInt64(claims.expiresAtMillis());
        }
        return signClaims(user, documentId, generation, encoded.toByteArray());
    }

    private byte[] signClaims(String user, String documentId, long generation, byte[] claims) {
        var signed = new ByteWriter(192)
                .writeString(PURPOSE)
                .writeString(user)
                .writeString(documentId)
                .writeInt64(generation)
                .writeRaw(claims);
        var token = new ByteWriter().writeRaw(claims);
        for (Mac mac : macs) {
            mac.update(signed.getBuffer(), 0, signed.size());
            token.writeRaw(mac.doFinal(), 0, SIGNATURE_BYTES);
        }
        return token.toByteArray();
    }

    /** Returns the claims of {@code token}, or null unless it was issued for this user, document and generation. */
    public @Nullable ResumeClaims verifyToken(byte[] token, String user, String documentId, long generation) {
        int claimsLength = getClaimsLength(token);
        if (token.length != claimsLength + SIGNATURE_BYTES && token.length != claimsLength + 2 * SIGNATURE_BYTES) {
            return null;
        }
        byte[] expected = signClaims(user, documentId, generation, Arrays.copyOf(token, claimsLength));
        // The first key of an upgraded cluster is its gateways' secret, so either key may have made either signature.
        for (int offset = claimsLength; offset < token.length; offset += SIGNATURE_BYTES) {
            for (int expectedOffset = claimsLength;
                    expectedOffset < expected.length;
                    expectedOffset += SIGNATURE_BYTES) {
                if (MessageDigest.isEqual(readSignature(token, offset), readSignature(expected, expectedOffset))) {
                    return readClaims(token);
                }
            }
        }
        return null;
    }

    private static int getClaimsLength(byte[] token) {
        return token.length > CLAIMS_BYTES ? CLAIMS_BYTES : Long.BYTES;
    }

    private static ResumeClaims readClaims(byte[] token) {
        var reader = new ByteReader(token);
        long seq = reader.readInt64();
        return getClaimsLength(token) < CLAIMS_BYTES
                ? new ResumeClaims(seq, ReadableVersions.startAt(seq), 0, 0)
                : new ResumeClaims(
                        seq,
                        new ReadableVersions(reader.readInt64(), reader.readInt64(), reader.readInt64()),
                        reader.readInt64(),
                        reader.readInt64());
    }

    private static byte[] readSignature(byte[] token, int offset) {
        return Arrays.copyOfRange(token, offset, offset + SIGNATURE_BYTES);
    }

    /**
     * Returns the time at which the access that {@code claims} record ended, if {@code grant} begins later. A token of feature level 4
     * records no times, so its access counts as ended.
     */
    public OptionalLong findInterruptionMillis(ResumeClaims claims, Grant grant, String documentId) {
        // Only the last revocation of a user is known, and an earlier one may have ended that JWT.
        long endMillis = revocations.isRevoked(grant.user(), claims.issuedAtMillis(), documentId)
                ? claims.issuedAtMillis()
                : claims.expiresAtMillis();
        return grant.getCoverageStartMillis(clock.getAsLong()) > endMillis
                ? OptionalLong.of(endMillis)
                : OptionalLong.empty();
    }

    /** Returns the versions that the holder of {@code grant} may read, if it has {@code claims} and has not resumed with them. */
    public ReadableVersions findReadableVersions(@Nullable ResumeClaims claims, Grant grant, String documentId) {
        if (claims == null || !grant.getHistoryVersions().equals(ReadableVersions.NONE)) {
            return grant.getHistoryVersions();
        }
        ReadableVersions versions = claims.versions();
        return findInterruptionMillis(claims, grant, documentId).isEmpty()
                ? versions
                : addInterruption(versions, claims.seq(), Long.MAX_VALUE);
    }

    /** Like {@link ReadableVersions#withInterruption}. Feature level 4 cannot encode the earlier versions, so they are dropped there. */
    public ReadableVersions addInterruption(ReadableVersions versions, long lastSeq, long nextSeq) {
        ReadableVersions result = versions.withInterruption(lastSeq, nextSeq);
        return clusterLevel.isEnabled(Feature.DECLARATIONS) ? result : ReadableVersions.startAt(result.firstSeq());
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
