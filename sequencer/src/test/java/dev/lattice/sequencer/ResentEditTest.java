package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request under a saved {@code clientId} and {@code clientSeq} succeeds only if it is the saved edit. */
class ResentEditTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "0123456789\n");
    }

    @Test
    void refusesEqualOperationsOnVersionThatContainsSavedEdit() {
        Delta deletion = Delta.deleteAt(0, 2);
        assertThat(submitEdit("job", 1, 1, deletion)).isEqualTo(new Committed(2));

        assertThat(getErrorCode(submitEdit("job", 1, 2, deletion))).isEqualTo(ErrorCode.CLIENT_SEQ_REUSED);
        assertThat(getErrorCode(submitEdit("job", 1, 99, deletion))).isEqualTo(ErrorCode.CLIENT_SEQ_REUSED);
        assertThat(submitEdit("job", 1, 1, deletion)).isEqualTo(new Committed(2));
    }

    @Test
    void refusesOtherDeletionThatLooksPipelined() {
        submitEdit("job", 1, 1, Delta.insertAt(0, "a"));
        submitEdit("job", 2, 2, Delta.deleteAt(5, 2));

        assertThat(getErrorCode(submitEdit("job", 2, 1, Delta.deleteAt(1, 2)))).isEqualTo(ErrorCode.CLIENT_SEQ_REUSED);
    }

    @Test
    void confirmsOnlyThePipelinedDeletionThatWasSaved() {
        submitEdit(
                "other", 1, 1, Delta.builder().insert("abc").retain(2).delete(1).build());
        gateway.subscribe(DOCUMENT_ID);
        gateway.submitEdit("typist", 1, 1, Delta.insertAt(1, "x"));
        gateway.submitEdit("typist", 2, 1, Delta.deleteAt(6, 2));
        fixture.runForMillis(1_000);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("abc0x134789\n");

        for (int index = 0; index < 10; index++) {
            DocumentResponse response = submitEdit("typist", 2, 1, Delta.deleteAt(index, 2));
            if (index == 6) {
                assertThat(response).isEqualTo(new Committed(4));
            } else {
                assertThat(getErrorCode(response)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
            }
        }
    }

    @Test
    void reportsUnknownOutcomeIfComparisonIsTooCostly() {
        int entryCount = 5_400;
        for (int seq = 1; seq <= entryCount; seq++) {
            submitEdit("other", seq, seq, Delta.EMPTY);
        }
        submitEdit("job", 1, entryCount + 1, Delta.insertAt(0, "first"));
        DeltaBuilder wideEdit = Delta.builder();
        for (int count = 0; count < 99_000; count++) {
            wideEdit.retain(1).insert("b");
        }

        assertThat(getErrorCode(submitEdit("job", 1, 1, wideEdit.build()))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    private DocumentResponse submitEdit(String clientId, long clientSeq, long baseSeq, Delta delta) {
        return gateway.call(DOCUMENT_ID, createEdit(clientId, clientSeq, baseSeq, delta));
    }
}
