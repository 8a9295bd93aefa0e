package dev.lattice.protocol.cluster;

import dev.lattice.protocol.codec.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The revocations that hash to one key. Records cannot be deleted, so a fixed number of them bounds the table. */
public record RevocationBucket(List<StoredRevocation> revocations) {
    public static final int BUCKET_COUNT = 256;

    public static final int MAX_SIZE = 500;

    /** Fits {@link #MAX_SIZE} pairs of UUIDs. Without it, long names could fill the coordinators' heap. */
    private static final int MAX_ENCODED_BYTES = 40_000;

    /** The share of one user with tokens for single documents, and that of one document's admins together. */
    private static final double SINGLE_ADMIN_SHARE = 1.0 / 32;

    /** The share of all tokens for single documents. The rest is reserved for operators. */
    private static final double ALL_ADMINS_SHARE = 0.75;

    /** A full bucket or quota drops its revocations that are older than this. */
    public static final Duration MIN_RETENTION = Duration.ofDays(30);

    public static String createKey(Revocation revocation) {
        return Integer.toString(
                ClusterConfig.getShard(revocation.documentId() + " " + revocation.user(), BUCKET_COUNT));
    }

    public List<Revocation> listRevocations() {
        return revocations.stream().map(StoredRevocation::toRevocation).toList();
    }

    /** Returns a hash of one bucket's {@code revocations}, by which a gateway tells a sequencer that it has them. */
    public static long computeFingerprint(List<Revocation> revocations) {
        MessageDigest digest = Sha256.createDigest();
        revocations.forEach(revocation -> digest.update(revocation.toBytes()));
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    /** Returns the stored revocation that makes {@code requested} unnecessary. */
    public Optional<StoredRevocation> findFulfilling(StoredRevocation requested) {
        return findFulfilling(requested, stored -> true);
    }

    /** Prefers the result of another attempt of {@code requested}, to which {@code isEligible} does not apply. */
    private Optional<StoredRevocation> findFulfilling(
            StoredRevocation requested, Predicate<StoredRevocation> isEligible) {
        return revocations.stream()
                .filter(requested::sharesRequestId)
                .findFirst()
                .or(() -> revocations.stream()
                        .filter(stored -> stored.fulfils(requested) && isEligible.test(stored))
                        .findFirst());
    }

    /** Returns the revocations of {@code earlier} that this bucket neither fulfils nor may have dropped by {@code nowMillis}. */
    public List<StoredRevocation> listLostRevocations(RevocationBucket earlier, long nowMillis) {
        var retained = new HashSet<>(revocations);
        return earlier.revocations.stream()
                .filter(stored -> stored.issuedBeforeMillis() >= nowMillis - MIN_RETENTION.toMillis())
                .filter(stored ->
                        !retained.contains(stored) && findFulfilling(stored).isEmpty())
                .toList();
    }

    /**
     * Returns this bucket with {@code added}, or nothing if it is full or {@code added} exceeds a quota. An extension neither fulfils nor
     * replaces a requested revocation, because each gateway needs the time of the request to derive its own extension.
     */
    public Optional<RevocationBucket> addRevocation(StoredRevocation added, long nowMillis) {
        Revocation revocation = added.toRevocation();
        var retained = new ArrayList<>(revocations);
        boolean isExtension = revocation.isExtension(nowMillis);
        Optional<StoredRevocation> existing = findFulfilling(
                added, stored -> isExtension || !stored.toRevocation().isExtension(nowMillis));
        if (existing.isPresent()) {
            retained.set(retained.indexOf(existing.get()), existing.get().addRequestIds(added.requestIds()));
            return Optional.of(new RevocationBucket(retained));
        }
        StoredRevocation replacement = StoredRevocation.fromRevocation(revocation, added.requester());
        for (StoredRevocation stored : revocations) {
            if (revocation.covers(stored.toRevocation())
                    && (!isExtension || stored.toRevocation().isExtension(nowMillis))) {
                retained.remove(stored);
                replacement = replacement.addRequestIds(stored.requestIds());
            }
        }
        for (Quota quota : listQuotas(added)) {
            if (!quota.hasRoom(retained, added)) {
                retained.removeIf(quota.appliesTo()
                        .and(stored -> stored.issuedBeforeMillis() < nowMillis - MIN_RETENTION.toMillis()));
            }
            if (!quota.hasRoom(retained, added)) {
                return Optional.empty();
            }
        }
        retained.add(replacement.addRequestIds(added.requestIds()));
        return Optional.of(new RevocationBucket(retained));
    }

    private static List<Quota> listQuotas(StoredRevocation added) {
        var wholeBucket = new Quota(stored -> true, 1);
        if (!added.usesQuota()) {
            return List.of(wholeBucket);
        }
        return List.of(
                new Quota(stored -> stored.requester().equals(added.requester()), SINGLE_ADMIN_SHARE),
                new Quota(
                        stored -> stored.usesQuota() && stored.documentId().equals(added.documentId()),
                        SINGLE_ADMIN_SHARE),
                new Quota(StoredRevocation::usesQuota, ALL_ADMINS_SHARE),
                wholeBucket);
    }

    /** The fraction of the bucket that some revocations may fill. The first one always fits. */
    private record Quota(Predicate<StoredRevocation> appliesTo, double share) {
        boolean hasRoom(List<StoredRevocation> retained, StoredRevocation added) {
            IntSummaryStatistics sizes = retained.stream()
                    .filter(appliesTo)
                    .mapToInt(StoredRevocation::countBytes)
                    .summaryStatistics();
            return sizes.getCount() == 0
                    || (sizes.getCount() + 1 <= MAX_SIZE * share
                            && sizes.getSum() + added.countBytes() <= MAX_ENCODED_BYTES * share);
        }
    }
}
