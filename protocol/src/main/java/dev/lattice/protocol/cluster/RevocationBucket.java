package dev.lattice.protocol.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The revocations that hash to one key. Records cannot be deleted, so a fixed number of them bounds the table. */
public record RevocationBucket(List<Revocation> revocations) {
    public static final int BUCKET_COUNT = 256;

    public static final int MAX_SIZE = 500;

    /** Fits {@link #MAX_SIZE} pairs of UUIDs. Without it, long names could fill the coordinators' heap. */
    private static final int MAX_ENCODED_BYTES = 40_000;

    /** A full bucket drops the revocations that are older than this. */
    public static final Duration MIN_RETENTION = Duration.ofDays(30);

    public static String createKey(Revocation revocation) {
        return Integer.toString(
                ClusterConfig.getShard(revocation.documentId() + " " + revocation.user(), BUCKET_COUNT));
    }

    /** Returns this bucket with {@code revocation}, or nothing if it is full. */
    public Optional<RevocationBucket> addRevocation(Revocation revocation, long nowMillis) {
        if (revocations.stream().anyMatch(stored -> stored.covers(revocation))) {
            return Optional.of(this);
        }
        var retained = new ArrayList<>(revocations);
        retained.removeIf(revocation::covers);
        if (!hasRoom(retained, revocation)) {
            retained.removeIf(stored -> stored.issuedBeforeMillis() < nowMillis - MIN_RETENTION.toMillis());
        }
        if (!hasRoom(retained, revocation)) {
            return Optional.empty();
        }
        retained.add(revocation);
        return Optional.of(new RevocationBucket(retained));
    }

    private static boolean hasRoom(List<Revocation> retained, Revocation added) {
        int retainedBytes =
                retained.stream().mapToInt(stored -> stored.toBytes().length).sum();
        return retained.size() < MAX_SIZE && retainedBytes + added.toBytes().length <= MAX_ENCODED_BYTES;
    }
}
