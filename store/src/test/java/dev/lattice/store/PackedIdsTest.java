package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class PackedIdsTest {
    @Test
    void agreesWithSortedSet() {
        var random = new SplittableRandom(1);
        var expectedIds = new TreeSet<String>();
        PackedIds ids = PackedIds.readShard(new StoredDocument("absent", value -> () -> value), 0, 1)
                .orElseThrow();
        for (int step = 0; step < 2_000; step++) {
            String documentId = Integer.toString(random.nextInt(1 << random.nextInt(1, 12)), 3);
            assertThat(ids.findCeiling(documentId)).isEqualTo(expectedIds.ceiling(documentId));
            assertThat(ids.findCeiling(documentId + '\1')).isEqualTo(expectedIds.higher(documentId));
            ids = ids.withId(documentId);
            expectedIds.add(documentId);
        }
        assertThat(ids.getByteCount()).isEqualTo(String.join("\n", expectedIds).length() + 1);
    }
}
