package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentRequest.Freeze;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreezeTest {
    private static final String DOCUMENT_ID = "contract";
    private static final Delta EDIT = Delta.insertAt(0, "x");

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "ab\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freezesOnlyAtCurrentSeqAndStaysFrozenAcrossFailover(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        call(createEdit("a", 1, 1, EDIT));
        assertThat(getErrorCode(call(new Freeze("alice", 1)))).isEqualTo(ErrorCode.SEQ_MISMATCH);
        assertThat(getErrorCode(call(new Freeze("alice", 3)))).isEqualTo(ErrorCode.SEQ_MISMATCH);
        assertThat(getErrorCode(call(new DocumentRequest.ReadFreeze()))).isEqualTo(ErrorCode.NOT_FOUND);

        var freeze = (DocumentResponse.Frozen) call(new Freeze("alice", 2));
        fixture.runForMillis(2000);
        fixture.log.failOver(0);

        assertThat(freeze.user()).isEqualTo("alice");
        assertThat(call(new Freeze("bob", 2))).isEqualTo(freeze);
        assertThat(call(new DocumentRequest.ReadFreeze())).isEqualTo(freeze);
        assertThat(call(createEdit("a", 1, 1, EDIT)))
                .as("a resend of a saved edit")
                .isEqualTo(new Committed(2));
        assertThat(getErrorCode(call(createEdit("a", 2, 2, EDIT)))).isEqualTo(ErrorCode.DOCUMENT_FROZEN);
        assertThat(getErrorCode(call(createEdit("a", 2, 2, EDIT)))).isEqualTo(ErrorCode.DOCUMENT_FROZEN);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("xab\n");
    }

    @Test
    void freezesLatestVersionBehindUncommittedEdit() {
        fixture.log.commitsEntries = false;
        gateway.sendRequest(DOCUMENT_ID, createEdit("a", 1, 1, EDIT));
        fixture.runForMillis(50);
        long requestId = gateway.sendRequest(DOCUMENT_ID, new Freeze("alice", 0));
        fixture.runForMillis(50);
        fixture.log.commitsEntries = true;

        assertThat(((DocumentResponse.Frozen) gateway.awaitResponse(requestId)).seq())
                .isEqualTo(2);
        assertThat(getErrorCode(call(createEdit("a", 2, 2, EDIT)))).isEqualTo(ErrorCode.DOCUMENT_FROZEN);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("xab\n");
    }

    @Test
    void refusesFreezeBehindUncommittedEditOnceThatCommits() {
        fixture.log.commitsEntries = false;
        gateway.sendRequest(DOCUMENT_ID, createEdit("a", 1, 1, EDIT));
        fixture.runForMillis(100);
        long freezeRequestId = gateway.sendRequest(DOCUMENT_ID, new Freeze("alice", 1));
        fixture.runForMillis(100);
        assertThat(gateway.hasResponse(freezeRequestId)).isFalse();

        fixture.log.commitsEntries = true;

        assertThat(getErrorCode(gateway.awaitResponse(freezeRequestId))).isEqualTo(ErrorCode.SEQ_MISMATCH);
    }

    @Test
    void revealsNothingOfFreezeThatFailoverLoses() {
        gateway.subscribe(DOCUMENT_ID);
        fixture.log.commitsEntries = false;
        long freezeRequestId = gateway.sendRequest(DOCUMENT_ID, new Freeze("alice", 1));
        fixture.runForMillis(100);
        long editRequestId = gateway.sendRequest(DOCUMENT_ID, createEdit("a", 1, 1, EDIT));
        fixture.runForMillis(100);

        fixture.log.failOver(0);
        fixture.log.commitsEntries = true;

        assertThat(getErrorCode(gateway.awaitResponse(freezeRequestId))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(getErrorCode(gateway.awaitResponse(editRequestId))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(gateway.listMessages(OwnerMessage.Frozen.class)).isEmpty();
        assertThat(call(createEdit("a", 1, 1, EDIT))).isEqualTo(new Committed(2));
    }

    @Test
    void tellsPresentAndLaterSubscribersAndRejectsTheirEdits() {
        int firstId = gateway.subscribe(DOCUMENT_ID).subscriptionId();
        call(new Freeze("alice", 1));
        int secondId = gateway.subscribe(DOCUMENT_ID).subscriptionId();

        gateway.submitEdit("a", 1, 1, EDIT);

        assertThat(gateway.takeMessage(OwnerMessage.Rejected.class).code()).isEqualTo(ErrorCode.DOCUMENT_FROZEN);
        assertThat(gateway.listMessages(OwnerMessage.Frozen.class))
                .containsExactly(new OwnerMessage.Frozen(firstId), new OwnerMessage.Frozen(secondId));
    }

    @Test
    void exactlyOneOfFreezeAndConcurrentBackgroundEditSucceeds() {
        Delta costlyEdit = Delta.insertAt(0, "x".repeat(60_000));
        Set<Boolean> outcomes = new HashSet<>();
        for (int round = 0; round < 60; round++) {
            String documentId = "race-" + round;
            gateway.createDocument(documentId, "\n");
            gateway.call(documentId, createEdit("a", 1, 1, EDIT));
            long freezeRequestId = gateway.sendRequest(documentId, new Freeze("alice", 2));
            fixture.simulation.runFor(Duration.ofNanos(round * 50_000L));
            long editRequestId = gateway.sendRequest(documentId, createEdit("a", 2, 2, costlyEdit));

            boolean isFrozen = gateway.awaitResponse(freezeRequestId) instanceof DocumentResponse.Frozen;

            assertThat(gateway.awaitResponse(editRequestId) instanceof Committed)
                    .isNotEqualTo(isFrozen);
            outcomes.add(isFrozen);
        }
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    private DocumentResponse call(DocumentRequest request) {
        return gateway.call(DOCUMENT_ID, request);
    }
}
