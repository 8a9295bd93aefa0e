package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createCreation;
import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentRequest.Delete;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.protocol.link.OwnerMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionTest {
    private static final String DOCUMENT_ID = "contract";
    private static final DocumentRequest EDIT = createEdit("a", 1, 1, Delta.insertAt(0, "secret".repeat(5000)));

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "secret\n");
        gateway.call(DOCUMENT_ID, EDIT);
        gateway.call(DOCUMENT_ID, new DocumentRequest.NameVersion(2, "secret"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRequestSeesOrRecreatesDeletedDocument(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        assertThat(gateway.call(DOCUMENT_ID, new Delete())).isEqualTo(new Committed(0));
        fixture.runForMillis(2000);
        int recordCount = fixture.log.getRecordCount();

        for (int failoverCount = 0; failoverCount < 2; failoverCount++) {
            assertThat(List.of(
                            createCreation("secret\n"),
                            EDIT,
                            new DocumentRequest.ReadContent(0),
                            new DocumentRequest.ReadContent(1),
                            new DocumentRequest.ReadEntries(0, 10),
                            new DocumentRequest.ReadRedline(1, 2),
                            new DocumentRequest.NameVersion(1, "name"),
                            new DocumentRequest.Freeze("user", 2)))
                    .extracting(request -> getErrorCode(gateway.call(DOCUMENT_ID, request)))
                    .containsOnly(ErrorCode.DOCUMENT_DELETED);
            gateway.requestSubscription(DOCUMENT_ID);
            assertThat(gateway.takeMessage(OwnerMessage.SubscriptionEnded.class).code())
                    .isEqualTo(ErrorCode.DOCUMENT_DELETED);
            assertThat(gateway.call(DOCUMENT_ID, new Delete())).isEqualTo(new Committed(0));
            fixture.log.failOver(0);
        }
        assertThat(fixture.log.getRecordCount()).isEqualTo(recordCount);
    }

    @Test
    void deletesFrozenDocumentOnlyIfRequestNamesItsFreeze() {
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new Delete("user", 2))))
                .isEqualTo(ErrorCode.SEQ_MISMATCH);
        gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("user", 2));
        fixture.log.failOver(0);

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new Delete("user", 0))))
                .isEqualTo(ErrorCode.DOCUMENT_FROZEN);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new Delete("user", 1))))
                .isEqualTo(ErrorCode.SEQ_MISMATCH);
        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.ReadFreeze()))
                .isInstanceOf(DocumentResponse.Frozen.class);

        assertThat(gateway.call(DOCUMENT_ID, new Delete("user", 2))).isEqualTo(new Committed(0));
        assertThat(gateway.call(DOCUMENT_ID, new Delete("user", 2))).isEqualTo(new Committed(0));
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.ReadFreeze())))
                .isEqualTo(ErrorCode.DOCUMENT_DELETED);
    }

    @Test
    void refusesDeletionBehindUncommittedFreeze() {
        fixture.log.commitsEntries = false;
        long freezeRequestId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("user", 2));
        fixture.runForMillis(100);
        long deletionRequestId = gateway.sendRequest(DOCUMENT_ID, new Delete());
        fixture.runForMillis(100);
        fixture.log.commitsEntries = true;

        assertThat(gateway.awaitResponse(freezeRequestId)).isInstanceOf(DocumentResponse.Frozen.class);
        assertThat(getErrorCode(gateway.awaitResponse(deletionRequestId))).isEqualTo(ErrorCode.DOCUMENT_FROZEN);
    }

    @Test
    void endsSubscriptionsAndLeavesOnlyTombstone() {
        gateway.createDocument(DOCUMENT_ID + "-2", "kept\n");
        gateway.subscribe(DOCUMENT_ID);
        fixture.runForMillis(2000);
        assertThat(listStoredValues()).hasSizeGreaterThan(4);

        gateway.call(DOCUMENT_ID, new Delete());
        fixture.runForMillis(2000);

        assertThat(gateway.takeMessage(OwnerMessage.SubscriptionEnded.class).code())
                .isEqualTo(ErrorCode.DOCUMENT_DELETED);
        assertThat(listStoredValues()).singleElement().asString().doesNotContain("secret");
        assertThat(fixture.getMetric("active.documents")).isZero();
        assertThat(fixture.getMetric("open.documents")).isZero();
        assertThat(gateway.readText(DOCUMENT_ID + "-2")).isEqualTo("kept\n");
    }

    @Test
    void appendsNothingBehindUncommittedDeletionAndSurvivesItsLoss() {
        fixture.log.commitsEntries = false;
        long deletionRequestId = gateway.sendRequest(DOCUMENT_ID, new Delete());
        fixture.runForMillis(100);
        var laterEdit = createEdit("a", 2, 2, Delta.insertAt(0, "x"));
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, laterEdit)).isRetryable())
                .isTrue();
        assertThat(fixture.log.getUncommittedCount()).isEqualTo(1);

        fixture.log.failOver(0);
        fixture.log.commitsEntries = true;

        assertThat(getErrorCode(gateway.awaitResponse(deletionRequestId))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(gateway.call(DOCUMENT_ID, laterEdit)).isEqualTo(new Committed(3));
    }

    @Test
    void freezeThatCommitsTogetherWithDeletionReportsTheDeletion() {
        List<DocumentResponse> responses = new ArrayList<>();
        // The log commits the two records together in about half of the rounds.
        for (int round = 0; round < 20; round++) {
            String documentId = "race-" + round;
            gateway.createDocument(documentId, "\n");
            fixture.log.commitsEntries = false;
            long freezeRequestId = gateway.sendRequest(documentId, new DocumentRequest.Freeze("user", 1));
            fixture.runForMillis(100);
            gateway.sendRequest(documentId, new Delete("user", 1));
            fixture.runForMillis(100);
            fixture.log.commitsEntries = true;
            responses.add(gateway.awaitResponse(freezeRequestId));
        }

        assertThat(responses)
                .filteredOn(response -> !(response instanceof DocumentResponse.Frozen))
                .extracting(FakeGateway::getErrorCode)
                .containsOnly(ErrorCode.DOCUMENT_DELETED);
    }

    @Test
    void answersEveryRequestThatRacesWithDeletion() {
        for (int round = 0; round < 40; round++) {
            String documentId = "race-" + round;
            gateway.createDocument(documentId, "\n");
            List<Long> requestIds = new ArrayList<>(List.of(gateway.sendRequest(documentId, new Delete())));
            for (int step = 0; step < 10; step++) {
                requestIds.add(gateway.sendRequest(documentId, createEdit("c" + step, 1, 1, Delta.insertAt(0, "x"))));
                requestIds.add(gateway.sendRequest(documentId, new DocumentRequest.ReadRedline(1, 0)));
                fixture.runForMillis(round % 3);
            }

            assertThat(requestIds.stream()
                            .map(gateway::awaitResponse)
                            .filter(DocumentResponse.Failure.class::isInstance)
                            .map(FakeGateway::getErrorCode))
                    .isSubsetOf(ErrorCode.DOCUMENT_DELETED, ErrorCode.OVERLOADED);
        }
        fixture.runForMillis(2000);
        assertThat(fixture.getMetric("active.documents")).isEqualTo(1);
        assertThat(fixture.getMetric("waiting.bytes")).isZero();
    }

    @Test
    void refusesToDeleteAbsentDocument() {
        assertThat(getErrorCode(gateway.call("absent", new Delete()))).isEqualTo(ErrorCode.DOCUMENT_NOT_FOUND);
    }

    private List<String> listStoredValues() {
        List<String> values = new ArrayList<>();
        fixture.disk.getStore().scanRange(new byte[] {0}, new byte[] {-1}, stored -> {
            if (new String(stored.key(), StandardCharsets.ISO_8859_1).contains(DOCUMENT_ID + "\0")) {
                values.add(new String(stored.value(), StandardCharsets.ISO_8859_1));
            }
            return true;
        });
        return values;
    }
}
