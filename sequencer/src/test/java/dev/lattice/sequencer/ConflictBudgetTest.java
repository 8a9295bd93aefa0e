package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.sequencer.ConflictFixture.Channel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A node keeps its detectors within one budget, and neither that nor a failover changes a conflict. */
class ConflictBudgetTest {
    /** Release 0.5.0 keeps every entry of these rooms, and needs twice this heap. */
    @Test
    void checksBusyRoomsWithASmallHeap() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx112m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        BusyRooms.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    void keepsBusyRoomsAtALevelSizeWithoutReadingTheirHistory() {
        var rooms = new BusyRooms(SequencerSettings.DEFAULT);
        long maxBytes = 0;
        for (int second = 0; second < 45; second++) {
            rooms.typeKeys(1);
            maxBytes = Math.max(maxBytes, rooms.node.getMetric("conflict.bytes"));
        }

        rooms.assertConflicts();
        assertThat(maxBytes).isLessThan(BusyRooms.ROOM_COUNT * (4L << 20));
        assertThat(rooms.node.getMetric("conflict.releases")).isZero();
        assertThat(rooms.node.getMetric("storage.entries.read"))
                .isLessThan(45L * BusyRooms.ROOM_COUNT * BusyRooms.KEYS_PER_SECOND / 4);
    }

    @Test
    void staysWithinABudgetForAFewRoomsAndAmortizesTheReloadsOfTheOthers() {
        long budgetBytes = 6 << 20;
        var rooms = new BusyRooms(SequencerSettings.DEFAULT.withConflictBytes(budgetBytes));
        for (int second = 0; second < 30; second++) {
            rooms.typeKeys(1);
            assertThat(rooms.node.getMetric("conflict.bytes")).isLessThanOrEqualTo(budgetBytes);
        }

        rooms.assertConflicts();
        assertThat(rooms.node.getMetric("conflict.releases")).isPositive();
        assertThat(rooms.node.getMetric("storage.entries.read"))
                .isLessThan(6 * 30L * BusyRooms.ROOM_COUNT * BusyRooms.KEYS_PER_SECOND);
        rooms.node.runForMillis(15_000);
        assertThat(rooms.node.getMetric("conflict.bytes")).isZero();
    }

    @Test
    void stopsCheckingTheUndeclaredWordsOfOneClientOnceEarlierChecksHaveFoundNothing() {
        var fixture = new ConflictFixture(Channel.UNDECLARED_STREAM, "Pay 250 now, and deliver later");
        fixture.replaceText("alice", 1, "Pay", "Owe");
        fixture.replaceText("bob", 1, "later", "soon");
        for (int count = 0; count < 2000; count++) {
            fixture.saveEdit("agent", fixture.getSeq(), Delta.insertAt(0, "word "), Declaration.References.NONE);
            fixture.node.runForMillis(20);
        }

        assertThat(fixture.node.getMetric("conflict.checks")).isBetween(1L, 100L);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("lattice.conflictSeeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void listsEqualIdsRangesAndWordingsBeforeAndAfterEachFailover(long seed) {
        var random = new SplittableRandom(seed);
        Channel channel = Channel.values()[(int) (seed % Channel.values().length)];
        var fixture = new ConflictFixture(
                seed,
                SequencerSettings.DEFAULT.withConflictBytes(1L << random.nextInt(10, 22)),
                channel,
                "The Seller shall pay 250 now.\n".repeat(20));
        long[] ownSeqs = {1, 1, 1};
        for (int count = 0; count < 100; count++) {
            int user = random.nextInt(ownSeqs.length);
            long baseSeq = Math.max(ownSeqs[user], fixture.getSeq() - random.nextInt(6));
            int length = fixture.readText(baseSeq).length();
            int index = random.nextInt(random.nextBoolean() ? 30 : length - 10);
            String text = List.of("a", "7", " ", "not ", "Seller").get(random.nextInt(5));
            Delta edit = random.nextInt(4) == 0
                    ? Delta.deleteAt(index, random.nextInt(1, 7))
                    : ConflictFixture.createReplacement(index, random.nextInt(3), text);
            fixture.saveEdit("user-" + user, baseSeq, edit, Declaration.References.NONE);
            ownSeqs[user] = fixture.getSeq();
            fixture.node.runForMillis(random.nextInt(20) == 0 ? 1500 : random.nextInt(100));
            int action = random.nextInt(16);
            if (action == 0) {
                fixture.storeMark(1000 + count, index, index + 2);
            } else if (action == 1) {
                fixture.listConflicts("").stream().findFirst().ifPresent(first -> fixture.dismissConflict(first.id()));
            }
            if (action < 5 && random.nextBoolean()) {
                List<String> expected = describeConflicts(fixture);
                fixture.failOver();
                assertThat(describeConflicts(fixture))
                        .as("seq=%d", fixture.getSeq())
                        .isEqualTo(expected);
            }
        }
    }

    /** The dismissal leaves no dispute, so only the version of its checkpoint stops the next owner from repeating the check. */
    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "REQUEST_AT_LEVEL_4"})
    void findsNoDismissedConflictAgainIfAFailoverKeepsOnlyTheFirstRecordsOfTheDismissal(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.log.commitsEntries = false;
        fixture.gateway.sendRequest(ConflictFixture.DOCUMENT_ID, new DocumentRequest.ResolveConflict(conflictId));
        assertThat(fixture.node.simulation.runUntil(() -> fixture.log.getUncommittedCount() > 1, Duration.ofSeconds(1)))
                .isTrue();

        fixture.log.failOver(fixture.log.getUncommittedCount() - 1);
        fixture.log.commitsEntries = true;

        assertThat(fixture.listConflicts("")).isEmpty();
    }

    private static List<String> describeConflicts(ConflictFixture fixture) {
        return fixture.listConflicts("").stream()
                .map(conflict -> "%d [%d, %d) %s %s"
                        .formatted(
                                conflict.id(),
                                conflict.start(),
                                conflict.end(),
                                conflict.users(),
                                conflict.wordings().stream()
                                        .map(Conflict.Wording::content)
                                        .map(Arrays::toString)
                                        .toList()))
                .toList();
    }
}
