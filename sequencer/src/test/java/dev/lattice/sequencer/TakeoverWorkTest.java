package dev.lattice.sequencer;

import static dev.lattice.sequencer.ConflictFixture.DOCUMENT_ID;
import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.sequencer.ConflictFixture.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts what a new owner reads from storage, and what waits for that. */
class TakeoverWorkTest {
    /** Too few for a snapshot of {@link #PADDING}, so a load replays all. */
    private static final int KEYSTROKE_COUNT = 3000;

    private static final String PADDING = "word ".repeat(100_000);

    @ParameterizedTest
    @EnumSource(names = {"UNDECLARED_STREAM", "STREAM_AT_LEVEL_4"})
    void replaysHistoryOnceForDocumentWithOpenAndDeletedConflicts(Channel channel) {
        ConflictFixture fixture = createDocumentWithConflicts(channel);
        long entryCountBefore = fixture.node.getMetric("storage.entries.read");
        long snapshotCountBefore = fixture.node.getMetric("conflict.snapshot.reads");

        fixture.failOver();
        long baseSeq = fixture.getSeq();
        fixture.saveEdit("dave", baseSeq, Delta.insertAt(1000, "composed"), References.NONE);
        fixture.saveEdit("erin", baseSeq - 20, Delta.insertAt(2000, "x"), References.NONE);

        assertThat(fixture.listConflicts("")).hasSize(1);
        assertThat(fixture.node.getMetric("storage.entries.read") - entryCountBefore)
                .isBetween((long) KEYSTROKE_COUNT, KEYSTROKE_COUNT + 1500L);
        assertThat(fixture.node.getMetric("conflict.snapshot.reads")).isEqualTo(snapshotCountBefore);
    }

    @Test
    void readsOneSnapshotForChecksThatReachEverFurtherBack() {
        ConflictFixture fixture = createDocumentWithConflicts(Channel.UNDECLARED_STREAM);
        fixture.failOver();
        // The versions of the load expire.
        fixture.saveEdit("dave", fixture.getSeq(), Delta.insertAt(1000, "x"), References.NONE);
        fixture.node.runForMillis(30_000);
        long snapshotCountBefore = fixture.node.getMetric("conflict.snapshot.reads");

        for (int entryCount = 200; entryCount < KEYSTROKE_COUNT; entryCount *= 3) {
            fixture.saveEdit(
                    "late-" + entryCount,
                    fixture.getSeq() - entryCount,
                    Delta.insertAt(2000 + 200 * entryCount, "x"),
                    References.NONE);
            assertThat(fixture.listConflicts("")).hasSize(1);
        }

        assertThat(fixture.node.getMetric("conflict.snapshot.reads") - snapshotCountBefore)
                .isOne();
    }

    @Test
    void resumesPendingCheckFromTheVersionsOfTheLoad() {
        ConflictFixture fixture = createDocumentWithConflicts(Channel.UNDECLARED_STREAM);
        long generation = fixture.gateway.subscribe(DOCUMENT_ID).generation();
        fixture.saveEdit(
                "erin", fixture.getSeq() - 20, Delta.insertAt(5000 + KEYSTROKE_COUNT - 30, "x"), References.NONE);
        fixture.log.failOver(0);
        long checkCountBefore = fixture.node.getMetric("conflict.checks");
        long snapshotCountBefore = fixture.node.getMetric("conflict.snapshot.reads");

        fixture.gateway.sendMessage(
                new GatewayMessage.Subscribe(100, DOCUMENT_ID, generation, fixture.getSeq(), true, false));
        fixture.node.runForMillis(1000);

        assertThat(fixture.node.getMetric("conflict.checks")).isGreaterThan(checkCountBefore);
        assertThat(fixture.node.getMetric("conflict.snapshot.reads")).isEqualTo(snapshotCountBefore);
    }

    @Test
    void readsNoContentForIdleSubscription() {
        ConflictFixture fixture = createDocumentWithConflicts(Channel.UNDECLARED_STREAM);
        long entryCountBefore = fixture.node.getMetric("storage.entries.read");

        fixture.failOver();
        fixture.node.runForMillis(5000);

        assertThat(fixture.node.getMetric("storage.entries.read")).isEqualTo(entryCountBefore);
    }

    @Test
    void servesOpenAndNewClientBeforeBacklogOfLoads() {
        int documentCount = 1000;
        var fixture = new SequencerFixture();
        FakeGateway gateway = fixture.gateway;
        List<Long> generations = new ArrayList<>();
        for (int index = 0; index < documentCount; index++) {
            gateway.createDocument("active-" + index, "text\n");
            generations.add(gateway.subscribe("active-" + index).generation());
        }
        fixture.runForMillis(5000);
        fixture.log.failOver(0);
        fixture.disk.setMaxDelay(Duration.ofMillis(50));
        // With their heads in memory, all loads are queued at once.
        for (int index = 0; index < documentCount; index++) {
            gateway.subscribe("active-" + index);
        }
        long readCountBefore = fixture.getMetric("snapshot.reads");
        for (int index = 0; index < documentCount; index++) {
            gateway.sendMessage(new GatewayMessage.Subscribe(
                    10_000 + index, "active-" + index, generations.get(index), 1, true, false));
        }
        gateway.takeMessage(OwnerMessage.Subscribed.class);

        assertThat(gateway.call("active-0", createEdit("typist", 1, 1, Delta.insertAt(0, "x"))))
                .isEqualTo(new DocumentResponse.Committed(2));
        gateway.createDocument("new", "text\n");

        assertThat(fixture.getMetric("snapshot.reads") - readCountBefore).isLessThan(documentCount / 2);
    }

    /** Returns a document with an open conflict and a deleted one, which {@link #KEYSTROKE_COUNT} stored entries follow. */
    private static ConflictFixture createDocumentWithConflicts(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now\nAdd 100 later\n" + PADDING);
        fixture.replaceText("alice", 1, "250", "300");
        fixture.replaceText("bob", 1, "250", "500");
        fixture.replaceText("alice", 1, "100", "700");
        fixture.replaceText("bob", 1, "100", "900");
        fixture.replaceText("carol", fixture.getSeq(), "Add 700900 later\n", "");
        for (int index = 0; index < KEYSTROKE_COUNT; index++) {
            fixture.saveEdit("dave", fixture.getSeq(), Delta.insertAt(5000 + index, "x"), References.NONE);
            // Too slow for a standby version.
            fixture.node.runForMillis(10);
        }
        fixture.node.runForMillis(5000);
        return fixture;
    }
}
