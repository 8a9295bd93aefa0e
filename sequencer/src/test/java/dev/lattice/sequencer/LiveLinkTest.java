package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.OwnerMessage.Entries;
import dev.lattice.protocol.link.OwnerMessage.ShardMap;
import dev.lattice.protocol.link.ShardRoute;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LiveLinkTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private final FakeGateway reader = new FakeGateway(fixture.simulation, fixture.network, "reader");

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "ab\n");
    }

    @Test
    void resumesWithoutSnapshotOrActivation() {
        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x")));
        fixture.runForMillis(1000);
        fixture.log.failOver(0);
        long snapshotReadCount = fixture.getMetric("snapshot.reads");

        assertThat(reader.subscribe(DOCUMENT_ID).headSeq()).isEqualTo(2);
        assertThat(((DocumentResponse.Entries) reader.call(DOCUMENT_ID, new DocumentRequest.ReadEntries(1, 10)))
                        .entries())
                .hasSize(1);

        assertThat(fixture.getMetric("snapshot.reads"))
                .isEqualTo(snapshotReadCount)
                .isPositive();
        assertThat(fixture.getMetric("active.documents")).isZero();
    }

    @Test
    void resumesSubscriptionWithMissedEntriesAndWithoutQuorumRoundTrip() {
        fixture.log.appliesEntries = false;
        long generation = gateway.subscribe(DOCUMENT_ID).generation();
        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x")));
        fixture.log.failOver(0);
        fixture.log.hasQuorum = false;

        reader.sendMessage(new GatewayMessage.Subscribe(1, DOCUMENT_ID, generation, 1, true, false));

        assertThat(reader.takeMessage(OwnerMessage.Subscribed.class).headSeq()).isEqualTo(2);
        assertThat(reader.listStreamedEntries()).hasSize(1);
        assertThat(fixture.getMetric("active.documents")).isOne();
    }

    @Test
    void sendsNoEntriesToSubscriptionOfAnotherGeneration() {
        fixture.log.appliesEntries = false;
        long generation = gateway.subscribe(DOCUMENT_ID).generation();
        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x")));

        reader.sendMessage(new GatewayMessage.Subscribe(1, DOCUMENT_ID, generation + 1, 1, false, false));

        assertThat(reader.takeMessage(OwnerMessage.Subscribed.class).generation())
                .isEqualTo(generation);
        assertThat(reader.listStreamedEntries()).isEmpty();
    }

    @Test
    void answersSubscriptionAheadOfIdleOnes() {
        fixture.runForMillis(1000);
        assertThat(fixture.getMetric("open.documents")).isZero();
        for (int id = 1; id <= 2_000; id++) {
            reader.sendMessage(new GatewayMessage.Subscribe(id, "idle-" + id, 1, 1, false, true));
        }

        reader.sendMessage(new GatewayMessage.Subscribe(2_001, DOCUMENT_ID));

        reader.takeMessage(OwnerMessage.Subscribed.class);
        assertThat(reader.listMessages(OwnerMessage.SubscriptionEnded.class)).hasSizeLessThan(1_000);
    }

    @Test
    void answersSubscriptionAheadOfIdleOneForSameDocument() {
        fixture.runForMillis(1000);
        for (int id = 1; id <= 2_000; id++) {
            reader.sendMessage(new GatewayMessage.Subscribe(id, "idle-" + id, 1, 1, false, true));
        }
        reader.sendMessage(new GatewayMessage.Subscribe(2_001, DOCUMENT_ID, 1, 1, false, true));

        reader.sendMessage(new GatewayMessage.Subscribe(2_002, DOCUMENT_ID));

        reader.takeMessage(OwnerMessage.Subscribed.class);
        assertThat(reader.listMessages(OwnerMessage.SubscriptionEnded.class)).hasSizeLessThan(1_000);
    }

    @Test
    void savesEditAheadOfSubscriptionsOfReconnectStorm() {
        fixture.runForMillis(1000);
        fixture.log.failOver(0);
        for (int id = 1; id <= 10_000; id++) {
            reader.sendMessage(new GatewayMessage.Subscribe(id, "resumed-" + id));
        }
        reader.sendMessage(new GatewayMessage.Subscribe(10_001, DOCUMENT_ID));
        reader.takeMessage(OwnerMessage.SubscriptionEnded.class);

        assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x"))))
                .isNotInstanceOf(DocumentResponse.Failure.class);
        assertThat(reader.listMessages(OwnerMessage.SubscriptionEnded.class)).hasSizeLessThan(5_000);
    }

    @Test
    void reportsDocumentWhoseCommitThePreviousOwnerMayNotHaveDelivered() {
        fixture.log.appliesEntries = false;
        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x")));
        fixture.runForMillis(10);
        reader.messages.clear();

        fixture.log.failOver(0);

        assertThat(reader.takeMessage(OwnerMessage.DocumentChanged.class).documentId())
                .isEqualTo(DOCUMENT_ID);
    }

    @Test
    void reportsEachDocumentOnceAtStartOfEpoch() {
        fixture.log.failOver(0);
        fixture.runForMillis(10);
        reader.messages.clear();

        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x")));
        gateway.call(DOCUMENT_ID, createEdit("typist", 2, 2, Delta.insertAt(0, "x")));
        fixture.runForMillis(OwnerMessage.DocumentChanged.PERIOD_MILLIS);
        gateway.createDocument("later", "ab\n");
        fixture.runForMillis(10);

        assertThat(reader.listMessages(OwnerMessage.DocumentChanged.class))
                .containsExactly(new OwnerMessage.DocumentChanged(DOCUMENT_ID));
    }

    @Test
    void refusesSubscriptionToAbsentDocument() {
        reader.requestSubscription("absent");

        assertThat(reader.takeMessage(OwnerMessage.SubscriptionEnded.class).code())
                .isEqualTo(ErrorCode.DOCUMENT_NOT_FOUND);
    }

    @Test
    void sendsChecksumOnceAfterTypingPauses() {
        reader.subscribe(DOCUMENT_ID);
        for (int clientSeq = 1; clientSeq <= 5; clientSeq++) {
            gateway.call(DOCUMENT_ID, createEdit("typist", clientSeq, clientSeq, Delta.insertAt(0, "x")));
            fixture.runForMillis(300);
        }
        fixture.runForMillis(2000);

        assertThat(reader.listMessages(OwnerMessage.Checksum.class))
                .containsExactly(new OwnerMessage.Checksum(
                        1, 6, Document.fromText("xxxxxab\n").getChecksum()));
    }

    @Test
    void queuesNothingForStalledGatewayAndThenSkipsItsCursorAhead() {
        fixture.network.setSendBufferBytes(200);
        reader.subscribe(DOCUMENT_ID);
        gateway.subscribe(DOCUMENT_ID);
        reader.process.pause();
        for (int clientSeq = 1; clientSeq <= 200; clientSeq++) {
            gateway.call(DOCUMENT_ID, createEdit("typist", clientSeq, clientSeq, Delta.insertAt(0, "x")));
        }
        fixture.runForMillis(1000);
        assertThat(gateway.listStreamedEntries()).hasSize(200);

        reader.process.resume();

        assertThat(reader.takeMessage(OwnerMessage.Checksum.class).seq()).isEqualTo(201);
        assertThat(reader.listStreamedEntries()).hasSizeLessThan(10);
        assertThat(reader.listMessages(Entries.class)).last().isEqualTo(new Entries(1, 202, List.of()));
    }

    @Test
    void continuesCursorFromMemoryAfterShortStall() {
        fixture.network.setSendBufferBytes(200);
        fixture.log.appliesEntries = false;
        reader.subscribe(DOCUMENT_ID);
        reader.process.pause();
        for (int clientSeq = 1; clientSeq <= 50; clientSeq++) {
            gateway.call(DOCUMENT_ID, createEdit("typist", clientSeq, clientSeq, Delta.insertAt(0, "x")));
        }

        reader.process.resume();
        fixture.runForMillis(100);

        assertThat(reader.listStreamedEntries())
                .extracting(Entry::clientSeq)
                .hasSize(50)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsLargeEntryOffLiveLink() {
        reader.subscribe(DOCUMENT_ID);

        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x".repeat(2_000_000))));

        assertThat(reader.takeMessage(Entries.class)).isEqualTo(new Entries(1, 3, List.of()));
    }

    @Test
    void sendsNothingAfterUnsubscribe() {
        reader.subscribe(DOCUMENT_ID);
        reader.sendMessage(new GatewayMessage.Unsubscribe(1));
        reader.sendMessage(new GatewayMessage.Unsubscribe(reader.requestSubscription(DOCUMENT_ID)));
        fixture.runForMillis(50);

        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x")));
        fixture.runForMillis(50);

        assertThat(reader.listStreamedEntries()).isEmpty();
    }

    @Test
    void announcesQuorumLossAndNewOwner() {
        assertThat(reader.takeMessage(ShardMap.class).routes())
                .containsExactly(new ShardRoute(0, 1, SequencerFixture.NODE_ID, true));

        fixture.log.hasQuorum = false;
        assertThat(reader.takeMessage(ShardMap.class).routes())
                .containsExactly(new ShardRoute(0, 1, SequencerFixture.NODE_ID, false));

        fixture.coordinator.putRecord(MetadataTable.NODES, "second", new NodeRecord("second", "host:1", "zone", 1, -1));
        assertThat(reader.takeMessage(ShardMap.class).nodes()).containsExactly(new NodeAddress("second", "host:1"));

        fixture.coordinator.putRecord(
                MetadataTable.SHARDS, "0", new ShardRecord(0, 2, "second", List.of("second"), List.of(), 0));
        assertThat(reader.takeMessage(ShardMap.class).routes()).containsExactly(new ShardRoute(0, 2, "second", false));
    }

    @Test
    void announcesDrainedSequencerUntilItIsActivated() {
        assertThat(reader.takeMessage(ShardMap.class).retiredNodeIds()).isEmpty();

        fixture.coordinator.putRecord(MetadataTable.INTENTS, "old", new NodeIntent("old", NodeIntent.Action.DRAIN));
        assertThat(reader.takeMessage(ShardMap.class).retiredNodeIds()).containsExactly("old");

        fixture.coordinator.putRecord(MetadataTable.INTENTS, "old", new NodeIntent("old", NodeIntent.Action.ACTIVE));
        assertThat(reader.takeMessage(ShardMap.class).retiredNodeIds()).isEmpty();
    }

    @Test
    void degradesSequencerOnlyWhenMostGatewaysReportIt() {
        reader.outlierSequencers = Map.of("second", 150L);
        fixture.runForMillis(3_000);
        assertThat(fixture.log.degradedNodeIds).isEmpty();

        gateway.outlierSequencers = Map.of("second", 150L);
        fixture.runForMillis(1_500);
        assertThat(fixture.log.degradedNodeIds).containsExactly("second");
        assertThat(gateway.listMessages(OwnerMessage.ProbeReply.class))
                .containsOnly(new OwnerMessage.ProbeReply(7_000));
    }

    @Test
    void closesSilentLinkAndTellsOtherGateways() {
        reader.process.pause();
        fixture.runForMillis(16_000);

        assertThat(gateway.listMessages(OwnerMessage.Gateways.class))
                .anyMatch(change -> change.added().contains(new GatewayIdentity("reader")))
                .endsWith(new OwnerMessage.Gateways(List.of(), List.of("reader")));
        assertThat(gateway.listMessages(OwnerMessage.Probe.class)).hasSizeBetween(120, 132);
        reader.process.resume();
        fixture.runForMillis(50);
        assertThat(reader.liveLinkClosed).isTrue();
    }

    @Test
    void reportsLoadAndShutdownToCoordinators() {
        fixture.coordinator.putRecord(
                MetadataTable.NODES,
                SequencerFixture.NODE_ID,
                new NodeRecord(SequencerFixture.NODE_ID, "host:1", "zone", 5, -1));
        for (int clientSeq = 1; clientSeq <= 20; clientSeq++) {
            gateway.call(DOCUMENT_ID, createEdit("typist", clientSeq, clientSeq, Delta.insertAt(0, "x")));
        }
        fixture.runForMillis(2200);
        assertThat(getStatus())
                .extracting(
                        NodeStatus::incarnation,
                        NodeStatus::servingShards,
                        NodeStatus::shardEditsPerSecond,
                        NodeStatus::documentEditsPerSecond)
                .containsExactly(5L, List.of(0), Map.of(0, 10), Map.of(DOCUMENT_ID, 10));
        assertThat(fixture.node.isReady()).isTrue();

        fixture.node.stop(() -> {});
        fixture.runForMillis(200);

        assertThat(getStatus().stopping()).isTrue();
        assertThat(fixture.node.isReady()).isFalse();
        assertThat(fixture.node.findUnreadyReason()).contains("it is stopping");
    }

    @Test
    void reportsNoShardAsServingWithoutQuorum() {
        fixture.log.hasQuorum = false;
        fixture.runForMillis(2200);

        assertThat(getStatus().servingShards()).isEmpty();
    }

    private NodeStatus getStatus() {
        return Objects.requireNonNull(
                        fixture.coordinator.getRecords(MetadataTable.STATUSES).get(SequencerFixture.NODE_ID))
                .value();
    }
}
