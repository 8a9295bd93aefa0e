package dev.lattice.sequencer.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // The list only compares subscriptions, so they need no session.
class ParticipantListTest {
    private final Simulation simulation = new Simulation(1);
    private final List<List<Participant>> broadcasts = new ArrayList<>();
    private final ParticipantList list = new ParticipantList(
            new SimulatedProcess(simulation, "owner"),
            1,
            changes -> broadcasts.add(decodeParticipants(changes)),
            () -> {});
    private final Subscription first = new Subscription(null, 1);
    private final Subscription second = new Subscription(null, 2);

    @Test
    void selectionsFollowEntriesThatAreNoLongerRetained() {
        reportParticipant(first, createParticipant("idle", 1, 4, 9));
        reportParticipant(first, createParticipant("typist", 1, 0, 0));

        addEntry("typist", Delta.insertAt(20, "abc"));
        addEntry("other", Delta.builder().retain(2).insert("x").delete(4).build());
        for (int count = 0; count < 10; count++) {
            runMillis(1_000);
            addEntry("other", Delta.insertAt(3, "y"));
        }

        assertThat(decodeParticipants(list.encodeParticipants()))
                .containsExactly(createParticipant("idle", 13, 3, 16), createParticipant("typist", 13, 30, 30));
    }

    @Test
    void dropsKeepaliveAndAsksForReportThatItCannotTransform() {
        reportParticipant(first, createParticipant("idle", 1, 4, 4));
        addEntry("other", Delta.insertAt(0, "x"));
        reportParticipant(first, createParticipant("idle", 2, 5, 5));
        assertThat(broadcasts).hasSize(1);

        list.addEntries(10, List.of());
        runMillis(10);

        assertThat(broadcasts.get(1)).containsExactly(new Participant("idle", "client", "Name", true, 2, 5, 5, true));
    }

    @Test
    void lateReportOfReplacedConnectionDoesNotRemoveParticipant() {
        Participant participant = createParticipant("mover", 1, 0, 0);
        reportParticipant(second, participant);
        reportParticipant(first, participant);

        reportParticipant(first, participant.createDeparture());
        assertThat(broadcasts.get(1)).allMatch(Participant::needsReport);
        reportParticipant(second, participant);
        runMillis(20_000);

        assertThat(broadcasts).flatMap(changes -> changes).allMatch(Participant::present);
    }

    @Test
    void limitsListAndBroadcastRateOfLargeRoom() {
        for (int index = 0; index < 3_000; index++) {
            list.applyReports(
                    first, List.of(createParticipant("user-" + index, 1, 0, 0).toBytes()));
        }
        runMillis(10);
        assertThat(list.encodeParticipants()).hasSize(ParticipantList.MAX_LISTED_COUNT);
        broadcasts.clear();

        for (int index = 0; index < 50; index++) {
            reportParticipant(first, createParticipant("user-" + index, 1, 0, 0).createDeparture());
            runMillis(100);
        }
        runMillis(10_000);

        assertThat(broadcasts).hasSizeBetween(2, 4);
        assertThat(broadcasts)
                .flatMap(changes -> changes)
                .filteredOn(Participant::present)
                .hasSize(50);
        assertThat(decodeParticipants(list.encodeParticipants()))
                .hasSize(ParticipantList.MAX_LISTED_COUNT)
                .startsWith(createParticipant("user-50", 1, 0, 0));
    }

    @Test
    void entryCostDoesNotGrowWithAudience() {
        addViewers(20_000);

        long maxTransformCount = 0;
        for (int count = 0; count < 7_500; count++) {
            long previousCount = list.getTransformCount();
            addEntry("typist", Delta.insertAt(0, "x"));
            maxTransformCount = Math.max(maxTransformCount, list.getTransformCount() - previousCount);
            runMillis(1);
        }
        // A gateway reports all of its connections again after a resubscription.
        long countBeforeReports = list.getTransformCount();
        for (int index = ParticipantList.MAX_LISTED_COUNT; index < 20_000; index++) {
            list.applyReports(
                    second,
                    List.of(createParticipant("viewer-" + index, 6_000, 9, 9).toBytes()));
        }

        assertThat(maxTransformCount).isLessThanOrEqualTo(64L * ParticipantList.MAX_LISTED_COUNT);
        assertThat(list.getTransformCount())
                .isEqualTo(countBeforeReports)
                .isLessThanOrEqualTo(7_500L * ParticipantList.MAX_LISTED_COUNT);
        assertThat(decodeParticipants(list.encodeParticipants()))
                .hasSize(ParticipantList.MAX_LISTED_COUNT)
                .allMatch(viewer -> viewer.seq() == 7_501 && viewer.anchor() == 7_505 && !viewer.needsReport());
    }

    @Test
    void newlyListedParticipantHasCurrentSelectionOrIsAskedForReport() {
        addViewers(ParticipantList.MAX_LISTED_COUNT + 2);
        for (int count = 0; count < 10; count++) {
            runMillis(1_000);
            addEntry("typist", Delta.insertAt(0, "x"));
        }
        reportParticipant(first, createParticipant("viewer-1001", 10, 7, 8));

        reportParticipant(first, createParticipant("viewer-0", 1, 0, 0).createDeparture());
        reportParticipant(first, createParticipant("viewer-1", 1, 0, 0).createDeparture());
        runMillis(5_000);

        assertThat(decodeParticipants(list.encodeParticipants()))
                .endsWith(
                        new Participant("viewer-1000", "client", "Name", true, 1, 5, 5, true),
                        createParticipant("viewer-1001", 11, 8, 9));
    }

    private void addViewers(int viewerCount) {
        for (int index = 0; index < viewerCount; index++) {
            list.applyReports(
                    first, List.of(createParticipant("viewer-" + index, 1, 5, 5).toBytes()));
        }
    }

    private void reportParticipant(Subscription source, Participant participant) {
        list.applyReports(source, List.of(participant.toBytes()));
        runMillis(10);
    }

    private void addEntry(String user, Delta delta) {
        list.addEntries(
                list.getSeq() + 1, List.of(new Entry(user, "client", 1, 0, DeltaCodec.encode(delta)).toBytes()));
    }

    private void runMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    private static Participant createParticipant(String user, long seq, int anchor, int head) {
        return new Participant(user, "client", "Name", true, seq, anchor, head);
    }

    private static List<Participant> decodeParticipants(List<byte[]> encoded) {
        return encoded.stream()
                .map(bytes -> Participant.readFrom(new ByteReader(bytes)))
                .toList();
    }
}
