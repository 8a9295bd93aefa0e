package dev.lattice.sequencer.conflict;

import static dev.lattice.sequencer.conflict.MarkFixture.createWording;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table that is loaded from the log equals one that stayed in memory, and replays little. */
class MarkReloadTest {
    private static final int SEED_COUNT = Integer.getInteger("markSeedCount", 1000);
    private static final String CLAUSE = "The fee is 300500 USD for each order.\n";
    private static final List<String> USERS = List.of("bob", "alice", "guest");

    @Test
    void loadsTheConflictsThatTheLiveTableHas() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            var text = new StringBuilder(CLAUSE.repeat(4) + "\n");
            MarkFixture live = createFixture(text.toString(), 3, seed);
            MarkFixture reloaded = createFixture(text.toString(), 3, seed);
            List<MarkFixture> fixtures = List.of(live, reloaded);
            List<String> trace = new ArrayList<>();
            for (int step = 0; step < 16; step++) {
                List<Conflict> open = live.listConflicts("");
                Conflict conflict = open.isEmpty() ? null : open.get(random.nextInt(open.size()));
                String user = USERS.get(random.nextInt(USERS.size()));
                int kind = random.nextInt(8);
                if (kind == 0 && conflict != null) {
                    trace.add("dismissedId=" + conflict.id());
                    fixtures.forEach(fixture -> fixture.runRound(List.of(), List.of(conflict.id())));
                } else if (kind == 1) {
                    long firstReadableSeq = random.nextBoolean() ? 1 : live.getSeq();
                    fixtures.forEach(fixture -> fixture.logReadAccess(user, firstReadableSeq));
                } else {
                    TextChange change = kind == 2 && conflict != null
                            ? new TextChange(conflict.start(), conflict.end(), "300")
                            : drawLineChange(random, text);
                    trace.add(user + " " + change);
                    text.replace(change.start(), change.end(), change.text());
                    fixtures.forEach(fixture -> fixture.logEdit(user, toDelta(change)));
                }
                reloaded.listConflicts("");
                if (random.nextBoolean()) {
                    reloaded.discardTable();
                }
                assertThat(describeConflicts(reloaded))
                        .as("seed=%d %s", seed, trace)
                        .isEqualTo(describeConflicts(live));
            }
        }
    }

    @Test
    void storesCutMarksAgainAfterLargePastes() {
        String revision = "Every other clause is unchanged.\n".repeat(3000);
        MarkFixture fixture = createFixture(CLAUSE.repeat(40) + revision + "\n", 40, 0);
        fixture.logEdit("alice", toDelta(new TextChange(0, 40 * CLAUSE.length(), "")));
        for (int count = 0; count < 20; count++) {
            fixture.logEdit("alice", toDelta(new TextChange(0, revision.length(), revision)));
            fixture.listConflicts("");
        }

        List<Long> replayedCounts = new ArrayList<>();
        fixture.createReader()
                .getConflicts()
                .visitMarks(mark ->
                        replayedCounts.add(fixture.getSeq() - mark.conflict().seq()));
        assertThat(replayedCounts).hasSize(40).allMatch(count -> count <= 2);
    }

    private static TextChange drawLineChange(SplittableRandom random, StringBuilder text) {
        int start = text.lastIndexOf("\n", random.nextInt(text.length()) - 1) + 1;
        int end = start;
        for (int lineCount = random.nextInt(3); lineCount > 0; lineCount--) {
            end = Math.min(text.length() - 1, text.indexOf("\n", end) + 1);
        }
        return new TextChange(
                start, end, start == end || random.nextInt(4) == 0 ? CLAUSE.repeat(1 + random.nextInt(2)) : "");
    }

    /** Marks the number in each of the first {@code markCount} clauses of {@code text}. */
    private static MarkFixture createFixture(String text, int markCount, int seed) {
        var random = new SplittableRandom(seed);
        var fixture = new MarkFixture(text);
        var wordings = List.of(createWording("alice", "300"), createWording("bob", "500"));
        fixture.runRound(
                IntStream.range(0, markCount)
                        .map(line -> line * CLAUSE.length() + CLAUSE.indexOf('3'))
                        .mapToObj(start -> StoredMark.withoutText(new Conflict(
                                random.nextLong(1, 1L << 40),
                                1,
                                start,
                                start + 6,
                                USERS.subList(0, 2),
                                random.nextBoolean() ? wordings : List.of())))
                        .toList(),
                List.of());
        return fixture;
    }

    private static Delta toDelta(TextChange change) {
        return Delta.builder()
                .retain(change.start())
                .insert(change.text())
                .delete(change.end() - change.start())
                .build();
    }

    private static List<String> describeConflicts(MarkFixture fixture) {
        return fixture.listConflicts("").stream()
                .map(conflict -> "id=%d %d-%d %s"
                        .formatted(
                                conflict.id(), conflict.start(), conflict.end(), BatchScenario.listWordings(conflict)))
                .sorted()
                .toList();
    }
}
