package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createCreation;
import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentRequest.ReadContent;
import dev.lattice.protocol.link.DocumentRequest.ReadEntries;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "ab\n");
    }

    @Test
    void createsDocumentOnceAndAnswersBothCreatorsAfterCommit() {
        fixture.log.hasQuorum = false;
        long firstRequestId = gateway.sendRequest("new", createCreation("first\n"));
        fixture.runForMillis(50);
        long secondRequestId = gateway.sendRequest("new", createCreation("second\n"));
        fixture.runForMillis(50);
        assertThat(gateway.hasResponse(firstRequestId) || gateway.hasResponse(secondRequestId))
                .isFalse();

        fixture.log.hasQuorum = true;

        assertThat(gateway.awaitResponse(firstRequestId)).isEqualTo(new Committed(1));
        assertThat(getErrorCode(gateway.awaitResponse(secondRequestId))).isEqualTo(ErrorCode.DOCUMENT_EXISTS);
        assertThat(gateway.readText("new")).isEqualTo("first\n");
        assertThat(fixture.getMetric("active.documents")).isZero();
    }

    @Test
    void answersRepeatedCreationLikeOriginalAfterFailover() {
        byte[] content = DeltaCodec.encode(Delta.insertAt(0, "first\n"));
        var creation = new DocumentRequest.Create("alice", content, 7);
        assertThat(gateway.call("new", creation)).isEqualTo(new Committed(1));
        fixture.log.failOver(0);

        assertThat(gateway.call("new", creation)).isEqualTo(new Committed(1));
        assertThat(List.of(
                        new DocumentRequest.Create("alice", content, 8),
                        new DocumentRequest.Create("bob", content, 7),
                        new DocumentRequest.Create("alice", DeltaCodec.encode(Delta.insertAt(0, "other\n")), 7)))
                .extracting(other -> getErrorCode(gateway.call("new", other)))
                .containsOnly(ErrorCode.DOCUMENT_EXISTS);
    }

    @Test
    void readsStoreDuringConfirmationButAnswersAfterIt() {
        fixture.log.hasQuorum = false;
        long requestId = gateway.sendRequest(DOCUMENT_ID, new ReadContent(0));
        fixture.runForMillis(100);

        assertThat(fixture.getMetric("snapshot.reads")).isEqualTo(1);
        assertThat(gateway.hasResponse(requestId)).isFalse();
        fixture.log.hasQuorum = true;
        assertThat(gateway.awaitResponse(requestId)).isInstanceOf(DocumentResponse.Content.class);
    }

    @Test
    void refusesInvalidCreation() {
        assertThat(getErrorCode(gateway.call("new", createCreation("no newline"))))
                .isEqualTo(ErrorCode.SCHEMA_VIOLATION);
        assertThat(getErrorCode(gateway.call("a\0b", createCreation("\n")))).isEqualTo(ErrorCode.MALFORMED_REQUEST);
        assertThat(getErrorCode(gateway.call("new", new ReadContent(0)))).isEqualTo(ErrorCode.DOCUMENT_NOT_FOUND);
        assertThat(fixture.log.getRecordCount()).isEqualTo(1);
    }

    @Test
    void keepsGenerationAcrossFailoverAndVariesItByDocument() {
        gateway.createDocument("other", "\n");
        long generation = gateway.readContent(DOCUMENT_ID, 0).generation();
        fixture.runForMillis(1000);
        fixture.log.failOver(0);

        assertThat(generation)
                .isBetween(1L, (1L << 53) - 1)
                .isNotEqualTo(gateway.readContent("other", 0).generation());
        assertThat(gateway.subscribe(DOCUMENT_ID).generation()).isEqualTo(generation);
    }

    @Test
    void answersNoReadWithoutQuorum() {
        appendEdits(1);
        fixture.log.hasQuorum = false;
        List<Long> requestIds = List.of(
                gateway.sendRequest(DOCUMENT_ID, new ReadContent(0)),
                gateway.sendRequest(DOCUMENT_ID, new ReadContent(3)),
                gateway.sendRequest(DOCUMENT_ID, new ReadEntries(0, 1)),
                gateway.sendRequest(DOCUMENT_ID, new ReadEntries(2, 10)),
                gateway.sendRequest(DOCUMENT_ID, createEdit("typist", 5, 2, Delta.insertAt(0, "X"))),
                gateway.sendRequest("absent", new ReadContent(0)));
        gateway.requestSubscription(DOCUMENT_ID);
        fixture.runForMillis(500);
        assertThat(requestIds).noneMatch(gateway::hasResponse);
        assertThat(gateway.listMessages(OwnerMessage.Subscribed.class)).isEmpty();

        fixture.log.failOver(0);

        assertThat(requestIds)
                .allMatch(requestId -> getErrorCode(gateway.awaitResponse(requestId)) == ErrorCode.NOT_OWNER);
    }

    @Test
    void withholdsUncommittedContentFromConfirmedRead() {
        fixture.log.commitsEntries = false;
        gateway.sendRequest(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "X")));
        fixture.runForMillis(50);
        long requestId = gateway.sendRequest(DOCUMENT_ID, new ReadContent(0));
        fixture.runForMillis(50);

        fixture.log.failOver(0);

        assertThat(getErrorCode(gateway.awaitResponse(requestId))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("ab\n");
    }

    @Test
    void reportsUnknownOutcomeForEditAndDuplicateWhenOwnershipEnds() {
        fixture.log.hasQuorum = false;
        DocumentRequest edit = createEdit("typist", 1, 1, Delta.insertAt(0, "X"));
        List<Long> requestIds = List.of(gateway.sendRequest(DOCUMENT_ID, edit), gateway.sendRequest(DOCUMENT_ID, edit));
        fixture.runForMillis(50);

        fixture.log.failOver(1);

        assertThat(requestIds)
                .allMatch(requestId -> getErrorCode(gateway.awaitResponse(requestId)) == ErrorCode.UNAVAILABLE);
        assertThat(gateway.call(DOCUMENT_ID, edit)).isEqualTo(new Committed(2));
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Xab\n");
    }

    @Test
    void answersOldDuplicateWithOriginalSeqEvenAfterClosure() {
        appendEdits(40);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, createEdit("typist", 41, 41, Delta.insertAt(999, "X")))))
                .isEqualTo(ErrorCode.INVALID_DELTA);
        fixture.log.failOver(0);

        assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", 7, 7, Delta.insertAt(0, "x"))))
                .isEqualTo(new Committed(8));
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, createEdit("typist", 7, 30, Delta.insertAt(0, "x")))))
                .isEqualTo(ErrorCode.CLIENT_SEQ_REUSED);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, createEdit("typist", 41, 41, Delta.insertAt(0, "X")))))
                .isEqualTo(ErrorCode.CLIENT_CLOSED);
    }

    @Test
    void refusesOtherDeltaUnderSavedClientSeqButAnswersTransformedResend() {
        appendEdits(3);
        DocumentRequest edit = createEdit("importer", 1, 1, Delta.insertAt(1, "L"));
        assertThat(gateway.call(DOCUMENT_ID, edit)).isEqualTo(new Committed(5));

        assertThat(List.of(
                        createEdit("importer", 1, 1, Delta.insertAt(1, "M")),
                        createEdit("importer", 1, 1, Delta.insertAt(2, "L")),
                        createEdit("importer", 1, 5, Delta.deleteAt(0, 1)),
                        createEdit("typist", 2, 2, Delta.insertAt(0, "y"))))
                .extracting(other -> getErrorCode(gateway.call(DOCUMENT_ID, other)))
                .containsOnly(ErrorCode.CLIENT_SEQ_REUSED);
        assertThat(List.of(edit, createEdit("importer", 1, 3, Delta.insertAt(3, "L"))))
                .extracting(resend -> gateway.call(DOCUMENT_ID, resend))
                .containsOnly(new Committed(5));
        assertThat(gateway.call(DOCUMENT_ID, createEdit("importer", 2, 5, Delta.insertAt(0, "M"))))
                .isEqualTo(new Committed(6));
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("MxxxaLb\n");
    }

    @Test
    void answersResendOfStreamEditThatWasAContinuationOrPipelined() {
        assertThat(gateway.call(DOCUMENT_ID, createEdit("other", 1, 1, Delta.insertAt(1, "O"))))
                .isEqualTo(new Committed(2));
        int subscriptionId = gateway.subscribe(DOCUMENT_ID).subscriptionId();
        byte[] continuation = DeltaCodec.encode(Delta.insertAt(1, "C"));
        gateway.sendMessage(new GatewayMessage.Submit(
                subscriptionId, 1, "user", "typist", 1, 1, 7, continuation, true, Originals.NONE));
        gateway.sendMessage(new GatewayMessage.Submit(
                subscriptionId,
                1,
                "user",
                "typist",
                2,
                1,
                7,
                DeltaCodec.encode(Delta.insertAt(2, "P")),
                true,
                Originals.NONE));
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(1, "C"))))
                .isEqualTo(new Committed(3));
        assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", 2, 1, Delta.insertAt(2, "P"))))
                .isEqualTo(new Committed(4));
        assertThat(List.of(
                        createEdit("typist", 1, 1, Delta.insertAt(0, "C")),
                        createEdit("typist", 2, 1, Delta.insertAt(2, "Q"))))
                .extracting(other -> getErrorCode(gateway.call(DOCUMENT_ID, other)))
                .containsOnly(ErrorCode.CLIENT_SEQ_REUSED);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("aCPOb\n");
    }

    @Test
    void refusesGapAndStaleBaseWithoutClosingClient() {
        appendEdits(1);

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, createEdit("typist", 3, 2, Delta.EMPTY))))
                .isEqualTo(ErrorCode.CLIENT_SEQ_GAP);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, createEdit("typist", 2, 1, Delta.EMPTY))))
                .isEqualTo(ErrorCode.STALE_BASE_SEQ);
        assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", 2, 2, Delta.EMPTY)))
                .isEqualTo(new Committed(3));
    }

    @Test
    void transformsVeryOldEditThroughStoredHistory() {
        appendEdits(600);
        fixture.log.failOver(0);

        assertThat(gateway.call(DOCUMENT_ID, createEdit("late", 1, 1, Delta.insertAt(1, "L"))))
                .isEqualTo(new Committed(602));
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, createEdit("invalid", 1, 1, Delta.insertAt(0, "\r")))))
                .isEqualTo(ErrorCode.SCHEMA_VIOLATION);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("x".repeat(600) + "aLb\n");
    }

    @Test
    void readsPastVersionsAndPagesAcrossStoreAndOverlay() {
        appendEdits(10);
        fixture.runForMillis(1000);
        fixture.log.appliesEntries = false;
        gateway.call(DOCUMENT_ID, createEdit("typist", 11, 11, Delta.insertAt(0, "y")));

        var page = (DocumentResponse.Entries) gateway.call(DOCUMENT_ID, new ReadEntries(9, 100));

        assertThat(page.firstSeq()).isEqualTo(10);
        assertThat(page.entries())
                .extracting(bytes -> Entry.readFrom(new ByteReader(bytes)).clientSeq())
                .containsExactly(9L, 10L, 11L);
        assertThat(((DocumentResponse.Entries) gateway.call(DOCUMENT_ID, new ReadEntries(12, 100))).entries())
                .isEmpty();
        assertThat(DeltaCodec.decode(gateway.readContent(DOCUMENT_ID, 4).content())
                        .getInsertedText())
                .isEqualTo("xxxab\n");
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new ReadContent(13)))).isEqualTo(ErrorCode.FUTURE_SEQ);
    }

    @Test
    void limitsPageSizeButReturnsOneLargeEntry() {
        gateway.call(DOCUMENT_ID, createEdit("typist", 1, 1, Delta.insertAt(0, "x".repeat(2_000_000))));
        gateway.call(DOCUMENT_ID, createEdit("typist", 2, 2, Delta.insertAt(0, "y")));

        for (long afterSeq = 0; afterSeq < 3; afterSeq++) {
            assertThat(((DocumentResponse.Entries) gateway.call(DOCUMENT_ID, new ReadEntries(afterSeq, 100))).entries())
                    .hasSize(1);
        }
    }

    @Test
    void reportsPlacement() {
        List<String> replicas = List.of(SequencerFixture.NODE_ID, "second", "third");
        fixture.coordinator.putRecord(
                MetadataTable.SHARDS, "0", new ShardRecord(0, 1, SequencerFixture.NODE_ID, replicas, List.of(), 0));
        fixture.runForMillis(2000);

        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.ReadPlacement()))
                .isEqualTo(new DocumentResponse.Placement(0, 1, SequencerFixture.NODE_ID, replicas));
    }

    private void appendEdits(int count) {
        for (int clientSeq = 1; clientSeq <= count; clientSeq++) {
            assertThat(gateway.call(DOCUMENT_ID, createEdit("typist", clientSeq, clientSeq, Delta.insertAt(0, "x"))))
                    .isEqualTo(new Committed(clientSeq + 1));
        }
    }
}
