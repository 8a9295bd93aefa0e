package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The checks of an overloaded document run long after their entries. */
class CheckBacklogTest {
    private static final String CLAUSE = "The fee is due.\n";
    private static final int CLAUSE_COUNT = 2000;

    @Test
    void basesInAnyOrderReplayOnlyNearbyEntries() {
        var random = new SplittableRandom(1);
        var scenario = new BatchScenario(CLAUSE);
        for (int index = 0; index < 21_000; index++) {
            scenario.logBaseEdit("them", Delta.insertAt(random.nextInt(index + 1), String.valueOf(index % 10)));
        }
        DocumentReader reader = scenario.createReader();
        var bases = new BaseVersions();
        CostMeter firstMeter = BatchScenario.createMeter();
        bases.readVersion(reader, 20_000, firstMeter);
        long loadCost = reader.estimateLoadBytes();

        for (int checkSeq = 20_000; checkSeq < 21_000; checkSeq += 10) {
            int baseSeq = checkSeq - random.nextInt(400);
            CostMeter meter = BatchScenario.createMeter();

            assertThat(new DocumentText(bases.readVersion(reader, baseSeq, meter)).toString())
                    .isEqualTo(new DocumentText(scenario.versions.get(baseSeq - 1)).toString());
            assertThat(meter.getCost() - loadCost).isLessThan((firstMeter.getCost() - loadCost) / 10);
        }
    }

    @Test
    void backlogOfMarksFollowsLaterEntriesWithinTheQuota() {
        List<Conflict> conflicts = markClausesAndDeleteFirstHalf(CLAUSE_COUNT);

        // Marks that had followed the deletion one by one would now fill the table again.
        assertThat(conflicts).isEqualTo(markClausesAndDeleteFirstHalf(100));
        for (int index = 0; index < CLAUSE_COUNT / 2; index++) {
            int start = index * CLAUSE.length() + CLAUSE.indexOf("fee");
            assertThat(conflicts).anyMatch(conflict -> conflict.start() <= start && start + 3 <= conflict.end());
        }
    }

    private static List<Conflict> markClausesAndDeleteFirstHalf(int marksPerRound) {
        var fixture = new MarkFixture("\n");
        List<StoredMark> additions = new ArrayList<>();
        for (int index = 0; index < CLAUSE_COUNT; index++) {
            fixture.logEdit("alice", Delta.insertAt(index * CLAUSE.length(), CLAUSE));
            int start = index * CLAUSE.length() + CLAUSE.indexOf("fee");
            additions.add(StoredMark.withoutText(
                    new Conflict(index + 1, fixture.getSeq(), start, start + 3, List.of("alice", "bob"), List.of())));
            if (additions.size() == marksPerRound && marksPerRound < CLAUSE_COUNT) {
                fixture.runRound(additions, List.of());
                additions.clear();
            }
        }
        fixture.logEdit(
                "bob",
                Delta.builder().delete(CLAUSE_COUNT / 2 * CLAUSE.length()).build());
        fixture.runRound(additions, List.of());
        fixture.discardTable();
        return fixture.listConflicts("");
    }
}
