package dev.lattice.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RevocationBucketTest {
    private static final long RETENTION_MILLIS = RevocationBucket.MIN_RETENTION.toMillis();

    @Test
    void keepsOnlyTheLatestRevocationOfEachScope() {
        var bucket =
                new RevocationBucket(List.of(createRevocation("ann", "deal", 20), createRevocation("bob", "deal", 5)));

        assertThat(bucket.addRevocation(createRevocation("ann", "deal", 10), 30))
                .contains(bucket);
        assertThat(bucket.addRevocation(createRevocation("ann", "deal", 30), 30)
                        .orElseThrow()
                        .revocations())
                .containsExactly(createRevocation("bob", "deal", 5), createRevocation("ann", "deal", 30));
    }

    @Test
    void fullBucketDropsOnlyRevocationsOlderThanTheRetention() {
        var bucket = new RevocationBucket(IntStream.range(0, RevocationBucket.MAX_SIZE)
                .mapToObj(index -> createRevocation("user-" + index, "*", index))
                .toList());
        var revocation = createRevocation("ann", "*", RETENTION_MILLIS);

        assertThat(bucket.addRevocation(revocation, RETENTION_MILLIS)).isEmpty();
        assertThat(bucket.addRevocation(revocation, RETENTION_MILLIS + 1)
                        .orElseThrow()
                        .revocations())
                .hasSize(RevocationBucket.MAX_SIZE)
                .contains(revocation)
                .doesNotContain(createRevocation("user-0", "*", 0));
    }

    @Test
    void holdsFewerRevocationsOfLongNames() {
        var bucket = new RevocationBucket(IntStream.range(0, 60)
                .mapToObj(index -> createRevocation("条".repeat(250) + index, "a", 1))
                .toList());

        assertThat(bucket.addRevocation(createRevocation("alice", "a", 1), 1)).isEmpty();
    }

    @Test
    void adminOfManyDocumentsLeavesRoomForOtherAdmins() {
        RevocationBucket bucket = fillBucket(index -> new StoredRevocation("ann", "deal-" + index, 1, "mallory"));

        assertThat(bucket.revocations()).hasSize(15);
        assertThat(bucket.addRevocation(new StoredRevocation("bob", "deal-1", 1, "dan"), 1))
                .isPresent();
    }

    @Test
    void adminsOfOneDocumentLeaveRoomForOtherDocuments() {
        RevocationBucket bucket =
                fillBucket(index -> new StoredRevocation("user-" + index, "deal", 1, "admin-" + index));

        assertThat(bucket.revocations()).hasSize(15);
        assertThat(bucket.addRevocation(new StoredRevocation("ann", "memo", 1, "dan"), 1))
                .isPresent();
        assertThat(bucket.addRevocation(createRevocation("ann", "deal", 1), 1)).isPresent();
    }

    @Test
    void allAdminsTogetherLeaveRoomForOperators() {
        RevocationBucket bucket = fillBucket(
                index -> new StoredRevocation("条".repeat(index % 257), "deal-" + index, 1, "admin-" + index));

        assertThat(bucket.addRevocation(createRevocation("条".repeat(256), "*", 1), 1))
                .isPresent();
    }

    @Test
    void fullQuotaDropsOnlyItsOwnOldRevocations() {
        StoredRevocation other = createRevocation("bob", "*", 1);
        RevocationBucket bucket = fillBucket(index -> new StoredRevocation("user-" + index, "deal", 1, "dan"))
                .addRevocation(other, 1)
                .orElseThrow();
        var added = new StoredRevocation("ann", "deal", RETENTION_MILLIS + 2, "dan");

        assertThat(bucket.addRevocation(added, RETENTION_MILLIS + 2)
                        .orElseThrow()
                        .revocations())
                .containsExactly(other, added);
    }

    private static RevocationBucket fillBucket(IntFunction<StoredRevocation> createByIndex) {
        var bucket = new RevocationBucket(List.of());
        for (int index = 0; index < 2 * RevocationBucket.MAX_SIZE; index++) {
            bucket = bucket.addRevocation(createByIndex.apply(index), 1).orElse(bucket);
        }
        return bucket;
    }

    private static StoredRevocation createRevocation(String user, String documentId, long issuedBeforeMillis) {
        return new StoredRevocation(user, documentId, issuedBeforeMillis, StoredRevocation.OPERATOR);
    }
}
