package dev.lattice.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RevocationBucketTest {
    private static final long RETENTION_MILLIS = RevocationBucket.MIN_RETENTION.toMillis();

    @Test
    void keepsOnlyTheLatestRevocationOfEachScope() {
        var bucket = new RevocationBucket(List.of(new Revocation("ann", "deal", 20), new Revocation("bob", "deal", 5)));

        assertThat(bucket.addRevocation(new Revocation("ann", "deal", 10), 30)).contains(bucket);
        assertThat(bucket.addRevocation(new Revocation("ann", "deal", 30), 30)
                        .orElseThrow()
                        .revocations())
                .containsExactly(new Revocation("bob", "deal", 5), new Revocation("ann", "deal", 30));
    }

    @Test
    void fullBucketDropsOnlyRevocationsOlderThanTheRetention() {
        var bucket = new RevocationBucket(IntStream.range(0, RevocationBucket.MAX_SIZE)
                .mapToObj(index -> new Revocation("user-" + index, "*", index))
                .toList());
        var revocation = new Revocation("ann", "*", RETENTION_MILLIS);

        assertThat(bucket.addRevocation(revocation, RETENTION_MILLIS)).isEmpty();
        assertThat(bucket.addRevocation(revocation, RETENTION_MILLIS + 1)
                        .orElseThrow()
                        .revocations())
                .hasSize(RevocationBucket.MAX_SIZE)
                .contains(revocation)
                .doesNotContain(new Revocation("user-0", "*", 0));
    }

    @Test
    void holdsFewerRevocationsOfLongNames() {
        var bucket = new RevocationBucket(IntStream.range(0, 60)
                .mapToObj(index -> new Revocation("条".repeat(250) + index, "a", 1))
                .toList());

        assertThat(bucket.addRevocation(new Revocation("alice", "a", 1), 1)).isEmpty();
    }
}
