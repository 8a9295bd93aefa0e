package dev.lattice.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.ClientKey;
import dev.lattice.store.LogRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that the checks fail when they should. */
class DocumentHistoryTest {
    private static final String DOCUMENT_ID = "contract";
    private static final ClientKey CLIENT = new ClientKey("alice", "laptop");

    private final DocumentHistory history = new DocumentHistory(DOCUMENT_ID, () -> 0);

    @BeforeEach
    void createDocumentAndSubmitEdit() {
        history.recordCommit(1, new LogRecord.Creation(DOCUMENT_ID, 1, encodeEntry(0, Delta.insertAt(0, "甲丙\n"))));
        history.recordSubmission(new EditId(CLIENT, 1), new EditIntent("乙", "", "甲乙丙"), 0);
    }

    @Test
    void acceptsRepeatedCommitsOfOneEntry() {
        commitEdit(2, Delta.insertAt(1, "乙"));
        commitEdit(2, Delta.insertAt(1, "乙"));
        history.checkAcknowledgement(new EditId(CLIENT, 1), 2);
        history.checkIntents();

        assertThat(history.getContent(history.getRevealedSeq()).getText()).isEqualTo("甲乙丙\n");
    }

    @Test
    void detectsTwoEntriesWithOneNumber() {
        commitEdit(2, Delta.insertAt(1, "乙"));

        assertThatThrownBy(() -> commitEdit(2, Delta.insertAt(0, "乙"))).hasMessageContaining("two different entries");
    }

    @Test
    void detectsAnEditThatIsAppliedTwice() {
        commitEdit(2, Delta.insertAt(1, "乙"));

        assertThatThrownBy(() -> commitEdit(3, Delta.insertAt(1, "乙"))).hasMessageContaining("lastClientSeq=1");
    }

    @Test
    void detectsANumberThatIsRevealedBeforeItsCommit() {
        assertThatThrownBy(() -> history.checkEntry(2, encodeEntry(1, Delta.insertAt(1, "乙"))))
                .hasMessageContaining("committedSeq=1");
    }

    @Test
    void detectsARejectionThatIsReportedBeforeItsCommit() {
        assertThatThrownBy(() -> history.checkRejection(CLIENT, 0)).hasMessageContaining("closed=false");
    }

    @Test
    void detectsAnInsertionAtTheWrongIndex() {
        commitEdit(2, Delta.insertAt(0, "乙"));

        assertThatThrownBy(history::checkIntents).hasMessageContaining("out of order");
    }

    @Test
    void detectsALostInsertion() {
        commitEdit(2, Delta.EMPTY);

        assertThatThrownBy(history::checkIntents).hasMessageContaining("is lost");
    }

    private void commitEdit(long seq, Delta delta) {
        history.recordCommit(seq, new LogRecord.Edit(DOCUMENT_ID, seq, encodeEntry(1, delta)));
    }

    private static byte[] encodeEntry(long clientSeq, Delta delta) {
        return new Entry(CLIENT.user(), CLIENT.clientId(), clientSeq, 0, DeltaCodec.encode(delta)).toBytes();
    }
}
