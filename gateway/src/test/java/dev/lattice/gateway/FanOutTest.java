package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static dev.lattice.gateway.GatewayFixture.selectByType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FanOutTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void acknowledgesThroughTheSameArrayThatOthersReceive() {
        FakeConnection alice = fixture.openEditor("alice");
        FakeConnection bob = fixture.openEditor("bob");

        alice.submitInsert(1, 0, "x");
        fixture.runMillis(10);

        assertThat(bob.received.getText()).isEqualTo("xhello\n");
        assertThat(Entry.readFrom(new ByteReader(alice.received.entries.get(0))).user())
                .isEqualTo("alice");
        assertThat(alice.sentArrays.get(alice.sentArrays.size() - 1))
                .isSameAs(bob.sentArrays.get(bob.sentArrays.size() - 1));
    }

    @Test
    void batchesEntriesInLargeRoom() {
        List<FakeConnection> readers = openReaders(300);

        for (int count = 0; count < 1_000; count++) {
            fixture.first.commitInsert(DOCUMENT, "x");
            fixture.runMillis(1);
        }
        fixture.runMillis(30);

        assertThat(readers).allSatisfy(reader -> {
            assertThat(reader.received.getSeq()).isEqualTo(1_001);
            assertThat(reader.sentArrays.size()).isBetween(50, 65);
        });
    }

    @Test
    void givesEveryReaderOfAudienceEachEntryWithin70Millis() {
        List<FakeConnection> readers = openReaders(4_000);

        for (int seq = 2; seq < 100; seq++) {
            fixture.first.commitInsert(DOCUMENT, "x");
            fixture.runMillis(5);
            long expectedSeq = seq - 70L / 5;
            assertThat(readers).allMatch(reader -> reader.received.getSeq() >= expectedSeq);
        }

        assertThat(readers).allMatch(reader -> reader.sentArrays.size() <= 12);
    }

    @Test
    void sendsMarksInsideScheduledWriteAndSeparatelyToReaderThatIsBehind() {
        List<FakeConnection> readers = openReaders(500);
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(2);
        int writeCount = readers.get(0).sentArrays.size();
        readers.get(1).setWritable(false);

        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.first.publish(
                DOCUMENT,
                id -> new OwnerMessage.ConflictsChanged(id, List.of(), new MarkChanges(3, List.of(), List.of())));
        fixture.runMillis(50);

        assertThat(readers.get(0).sentArrays).hasSize(writeCount + 1);
        assertThat(readers)
                .allMatch(reader ->
                        reader.received.getAll(ServerMessage.Marks.class).size() == 1);
    }

    @Test
    void flushesCommitOfRoomOnArrivalAfterLateCommit() {
        List<FakeConnection> readers = openReaders(150);

        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(7);
        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.runMillis(2);

        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.received.getSeq()).isEqualTo(3));
    }

    @Test
    void batchesFromSecondEntryOfBurstAndStopsAfterIt() {
        FakeConnection observer = openReaders(500).get(0);

        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(2);
        assertThat(observer.received.getSeq()).isEqualTo(2);
        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.runMillis(23);
        assertThat(observer.received.getSeq()).isEqualTo(2);
        fixture.runMillis(6);
        assertThat(observer.received.getSeq()).isEqualTo(3);

        fixture.runMillis(40);
        fixture.first.commitInsert(DOCUMENT, "z");
        fixture.runMillis(2);
        assertThat(observer.received.getSeq()).isEqualTo(4);
    }

    @Test
    void busyLoopDelaysOnlyDocumentsWhoseEntriesCanShareWrites() {
        FakeConnection reader = fixture.openEditor("reader");

        commitOnBusyLoop(10, 150);
        commitOnBusyLoop(1, 2);
        assertThat(reader.received.getSeq()).as("sparse entries").isEqualTo(12);

        int writeCount = reader.sentArrays.size();
        commitOnBusyLoop(200, 5);
        assertThat(reader.sentArrays.size() - writeCount).as("dense entries").isBetween(25, 32);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1000, 2", "16000, 16000, 2", "1000, 21000, 3"})
    void subtractsWaitForCommitButNotDistance(int firstMicros, int secondMicros, long expectedSeq) {
        FakeConnection observer = openReaders(600).get(0);
        fixture.first.replicationMicros = firstMicros;
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(2);

        fixture.first.replicationMicros = secondMicros;
        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.runMillis(22);

        assertThat(observer.received.getSeq()).isEqualTo(expectedSeq);
    }

    @Test
    void batchesWhileAllCommitsAreSlowButNotAfterUnusuallySlowOne() {
        FakeConnection reader = fixture.openEditor("reader");
        var random = new Random(1);
        int writeCount = 0;
        for (int count = 0; count < 3_000; count++) {
            writeCount = count == 2_000 ? reader.sentArrays.size() : writeCount;
            fixture.first.replicationMicros = 16_000 + random.nextInt(64_000);
            commitOnBusyLoop(1, 12);
        }
        assertThat(reader.sentArrays.size() - writeCount)
                .as("writes for 1,000 commits")
                .isLessThan(500);

        fixture.runMillis(50);
        fixture.first.replicationMicros = 100_000;
        commitOnBusyLoop(1, 2);
        assertThat(reader.received.getSeq()).isEqualTo(3_002);
    }

    @Test
    void stalledReaderQueuesNothingAndCatchesUpPastEvictedEntries() {
        FakeConnection stalled = fixture.openEditor("stalled");
        FakeConnection fast = fixture.openEditor("fast");
        stalled.setWritable(false);
        int messageCount = stalled.sentArrays.size();

        for (int count = 0; count < 200; count++) {
            fixture.first.commitInsert(DOCUMENT, "x".repeat(200_000));
            fixture.first.commitEdit(DOCUMENT, Delta.deleteAt(0, 199_999));
            fixture.runMillis(20);
        }

        assertThat(fast.received.getSeq()).isEqualTo(401);
        assertThat(stalled.sentArrays).hasSize(messageCount);
        assertThat(fixture.getGauge("readers.lagging")).isEqualTo(1);
        assertThat(fixture.getGauge("cache.entry.bytes")).isLessThan(34_000_000);

        stalled.setWritable(true);
        fixture.runMillis(2_000);

        assertThat(selectByType(fixture.first.requests, DocumentRequest.ReadEntries.class))
                .isNotEmpty();
        assertThat(stalled.received.getText()).isEqualTo(fixture.getStoredText());
        assertThat(fixture.getGauge("readers.lagging")).isZero();
    }

    @Test
    void fetchesEntriesThatOwnerSkipped() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.first.commitSilently(DOCUMENT, "a");
        fixture.first.commitSilently(DOCUMENT, "b");
        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Entries(id, 4, List.of()));
        fixture.runMillis(50);

        assertThat(alice.received.getText()).isEqualTo("bahello\n");
    }

    @Test
    void keepsEveryPromisedHeartbeatIntervalAndCarriesChecksum() {
        FakeConnection alice = fixture.openWithChoice(DOCUMENT, 0, GatewayChoice.UNSTATED);
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Checksum(id, 2, 1234));
        fixture.runMillis(10);

        int intervalMillis = 500;
        for (int count = 0; count < 15; count++) {
            int messageCount = alice.sentArrays.size();
            assertThat(fixture.simulation.runUntil(
                            () -> alice.sentArrays.size() > messageCount, Duration.ofMillis(intervalMillis)))
                    .isTrue();
            intervalMillis =
                    alice.received.getLast(ServerMessage.Heartbeat.class).intervalMillis();
        }

        assertThat(alice.received.getLast(ServerMessage.Heartbeat.class))
                .isEqualTo(new ServerMessage.Heartbeat(2, 4_000, true, 1234));
    }

    @Test
    void sendsNoHeartbeatBetweenSlowEditsAndChecksumAfterLongInterval() {
        FakeConnection alice = fixture.openEditor("alice");

        commitInserts(10, 900);
        assertThat(alice.received.getAll(ServerMessage.Heartbeat.class)).hasSize(1);
        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Checksum(id, 11, 1234));
        fixture.runMillis(3_110);

        assertThat(alice.received.getLast(ServerMessage.Heartbeat.class))
                .isEqualTo(new ServerMessage.Heartbeat(11, 4_000, true, 1234));
    }

    @Test
    void shortensIntervalWhileReaderWithRetransmissionBackoffIsPresent() {
        FakeConnection direct = fixture.openEditor("alice");
        FakeConnection proxied = fixture.startOpen(fixture.createEditorToken("bob"));
        proxied.retransmitsPromptly = false;

        fixture.runMillis(3_650);
        proxied.disconnect();
        fixture.runMillis(1_800);

        assertThat(proxied.received.getAll(ServerMessage.Heartbeat.class))
                .map(ServerMessage.Heartbeat::intervalMillis)
                .containsExactly(1_800, 1_800, 1_800);
        assertThat(direct.received.getLast(ServerMessage.Heartbeat.class).intervalMillis())
                .isEqualTo(4_000);
    }

    @Test
    void promisesShortIntervalWhileDocumentIsBusy() {
        FakeConnection alice = fixture.openEditor("alice");

        commitInserts(100, 100);
        fixture.runMillis(410);

        assertThat(alice.received.getAll(ServerMessage.Heartbeat.class))
                .map(ServerMessage.Heartbeat::intervalMillis)
                .containsExactly(4_000, 500, 4_000);
    }

    private void commitInserts(int editCount, int intervalMillis) {
        for (int index = 0; index < editCount; index++) {
            fixture.first.commitInsert(DOCUMENT, "x");
            fixture.runMillis(intervalMillis);
        }
    }

    @Test
    void passesOwnerRefusalsToTheirSenderOnly() {
        FakeConnection alice = fixture.openEditor("alice");
        FakeConnection bob = fixture.openEditor("bob");
        alice.submitInsert(1, 0, "x");
        fixture.runMillis(10);
        long connectionId = selectByType(fixture.first.messages, GatewayMessage.Submit.class)
                .get(0)
                .connectionId();

        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Resend(id, connectionId, 3, 2, 40));
        fixture.first.publish(
                DOCUMENT,
                id -> new OwnerMessage.Rejected(id, connectionId, ErrorCode.INVALID_DELTA, "Bad", "client-1", 1, 2));
        fixture.runMillis(10);

        assertThat(alice.received.messages)
                .endsWith(
                        new ServerMessage.Resend(3, 2, 40),
                        new ServerMessage.Rejected("invalid_delta", "Bad", "client-1", 1, 2));
        assertThat(bob.received.messages).last().isInstanceOf(ServerMessage.Edits.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void deliversEveryEntryOnceUnderRandomStallsGapsAndResets(long seed) {
        var randomized = new GatewayFixture(seed, UserLimits.DEFAULT);
        var random = new SplittableRandom(seed);
        var clients = new ArrayList<>(List.of(randomized.openEditor("first")));
        for (int step = 0; step < 2_000; step++) {
            int choice = random.nextInt(100);
            String text = "x".repeat(random.nextInt(50) == 0 ? 1 + random.nextInt(70_000) : 1) + step;
            if (choice < 60) {
                randomized.first.commitInsert(DOCUMENT, text);
            } else if (choice < 65) {
                randomized.first.commitSilently(DOCUMENT, text);
            } else if (choice < 97) {
                clients.get(random.nextInt(clients.size())).setWritable(random.nextBoolean());
            } else if (choice < 99) {
                clients.add(randomized.startOpen(randomized.createEditorToken("user-" + step)));
            } else {
                randomized.network.resetConnections("gateway", 0.5);
            }
            randomized.runMillis(random.nextInt(8));
        }
        randomized.first.commitInsert(DOCUMENT, "end");
        clients.forEach(client -> client.setWritable(true));
        randomized.runMillis(2_000);

        String expectedText = randomized.getStoredText();
        assertThat(clients).allMatch(client -> client.received.getText().equals(expectedText));
    }

    private void commitOnBusyLoop(int commitCount, int intervalMillis) {
        for (int count = 0; count < commitCount; count++) {
            fixture.exhaustBudget();
            fixture.first.commitInsert(DOCUMENT, "x");
            fixture.runMillis(intervalMillis);
        }
    }

    private List<FakeConnection> openReaders(int readerCount) {
        List<FakeConnection> readers = IntStream.range(0, readerCount)
                .mapToObj(index -> fixture.startOpen(fixture.createEditorToken("user-" + index)))
                .toList();
        fixture.runMillis(100);
        return readers;
    }
}
