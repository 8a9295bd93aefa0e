package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LegalHoldTest {
    private static final String DOCUMENT_ID = "contract";
    private static final DocumentRequest HOLD = new DocumentRequest.SetHold("counsel", true);
    private static final DocumentRequest LIFT = new DocumentRequest.SetHold("judge", false);
    private static final DocumentRequest DELETE = new DocumentRequest.Delete();

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "text\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDeletionUntilItIsLifted(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        LegalHold hold = callHold(HOLD);
        gateway.call(DOCUMENT_ID, FakeGateway.createEdit("client", 1, 1, Delta.insertAt(0, "x")));
        gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("signer", 2));
        fixture.runForMillis(2_000);
        fixture.log.failOver(0);
        var deletion = new DocumentRequest.Delete("user", 2);

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, deletion))).isEqualTo(ErrorCode.DOCUMENT_HELD);
        assertThat(callHold(new DocumentRequest.SetHold("other", true))).isEqualTo(hold);
        assertThat(callHold(new DocumentRequest.ReadHold()))
                .isEqualTo(new LegalHold(1, true, "counsel", hold.timeMillis()));
        assertThat(callHold(LIFT).isActive()).isFalse();
        assertThat(gateway.call(DOCUMENT_ID, deletion)).isEqualTo(new DocumentResponse.Committed(0));
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, HOLD))).isEqualTo(ErrorCode.DOCUMENT_DELETED);
    }

    @Test
    void uncommittedHoldPreventsDeletion() {
        fixture.log.commitsEntries = false;
        gateway.sendRequest(DOCUMENT_ID, HOLD);
        fixture.runForMillis(100);
        long deletionId = gateway.sendRequest(DOCUMENT_ID, DELETE);
        fixture.runForMillis(100);

        assertThat(gateway.hasResponse(deletionId)).isFalse();
        fixture.log.commitsEntries = true;
        assertThat(getErrorCode(gateway.awaitResponse(deletionId))).isEqualTo(ErrorCode.DOCUMENT_HELD);
    }

    @Test
    void lateAttemptDoesNotLiftLaterHold() {
        var lift = new DocumentRequest.Keyed(new RequestKey(1, 2), LIFT.toBytes());
        callHold(lift);
        callHold(HOLD);

        assertThat(callHold(lift).isActive()).isFalse();
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, DELETE))).isEqualTo(ErrorCode.DOCUMENT_HELD);
    }

    private LegalHold callHold(DocumentRequest request) {
        return ((DocumentResponse.Hold) gateway.call(DOCUMENT_ID, request)).hold();
    }
}
