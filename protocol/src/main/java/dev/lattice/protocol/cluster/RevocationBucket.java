package dev.lattice.protocol.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The revocations that hash to one key. Records cannot be deleted, so a fixed number of them bounds the table. */
public record RevocationBucket(List<Revocation> revocations) {
    public static final int BUCKET_COUNT = 256;

    /** Keeps a bucket of the longest names under the coordinators' record limit of 1 MB. */
    public static final int MAX_SIZE = 500;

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
        if (retained.size() >= MAX_SIZE) {
            retained.removeIf(stored -> stored.issuedBeforeMillis() < nowMillis - MIN_RETENTION.toMillis());
        }
        retained.add(revocation);
        return retained.size() > MAX_SIZE ? Optional.empty() : Optional.of(new RevocationBucket(retained));
    }
}
