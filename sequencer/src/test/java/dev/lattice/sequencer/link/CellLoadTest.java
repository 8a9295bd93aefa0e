package dev.lattice.sequencer.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CellLoadTest {
    private static final int BUSY_RATE = 1_000;

    private Map<String, Integer> shardCounts = Map.of("a", 30, "b", 30, "c", 30);
    private long entryCount;
    private long nowSeconds;
    private final Set<String> lostIds = new HashSet<>();
    private final CellLoad load = new CellLoad(0, BUSY_RATE, () -> entryCount, () -> shardCounts);

    @Test
    void requiresNoNodeOfCompleteCell() {
        assertThat(runSeconds(60, 10 * BUSY_RATE)).isEmpty();
    }

    @Test
    void requiresPeersOfLostNodeOnlyInBusyCell() {
        lostIds.add("a");

        assertThat(runSeconds(60, BUSY_RATE - 1)).isEmpty();
        assertThat(runSeconds(10, 2 * BUSY_RATE)).containsExactlyInAnyOrder("b", "c");
        assertThat(runSeconds(30, 0)).isEmpty();
    }

    @Test
    void requiresPeersOfReturningNodeUntilTwentySecondsAfterItOwnsTwoThirdsOfItsShare() {
        shardCounts = Map.of("a", 19, "b", 35, "c", 36);
        assertThat(runSeconds(60, 2 * BUSY_RATE)).containsExactlyInAnyOrder("b", "c");

        shardCounts = Map.of("a", 20, "b", 35, "c", 35);
        assertThat(runSeconds(19, 2 * BUSY_RATE)).containsExactlyInAnyOrder("b", "c");
        assertThat(runSeconds(1, 2 * BUSY_RATE)).isEmpty();
    }

    @Test
    void sparesTwoOfSixNodes() {
        shardCounts = Map.of("a", 9, "b", 9, "c", 9, "d", 9, "e", 9, "f", 9);
        lostIds.add("a");
        assertThat(runSeconds(60, 2 * BUSY_RATE)).isEmpty();

        lostIds.add("b");
        assertThat(runSeconds(1, 2 * BUSY_RATE)).containsExactlyInAnyOrder("c", "d", "e", "f");
    }

    @Test
    void catchUpDoesNotMakeCellBusy() {
        lostIds.add("a");

        assertThat(runSeconds(1, 1_000 * BUSY_RATE)).isEmpty();
    }

    @Test
    void retainsRateWhileCutOffOrPaused() {
        runSeconds(60, 2 * BUSY_RATE);
        lostIds.addAll(Set.of("b", "c"));
        runSeconds(600, 0);
        lostIds.clear();
        nowSeconds += 600;
        shardCounts = Map.of("a", 0, "b", 45, "c", 45);

        assertThat(runSeconds(1, 0)).containsExactlyInAnyOrder("b", "c");
    }

    /** Returns the required nodes after the last second. */
    private Set<String> runSeconds(int secondCount, int entriesPerSecond) {
        var workingIds = new HashSet<>(shardCounts.keySet());
        workingIds.removeAll(lostIds);
        Set<String> requiredIds = Set.of();
        for (int second = 0; second < secondCount; second++) {
            entryCount += entriesPerSecond;
            requiredIds = load.findRequiredNodes(SECONDS.toNanos(++nowSeconds), workingIds);
        }
        return requiredIds;
    }
}
