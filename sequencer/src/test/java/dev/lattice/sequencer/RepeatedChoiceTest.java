package dev.lattice.sequencer;

import static dev.lattice.sequencer.ConflictFixture.DOCUMENT_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.ConflictFixture.Channel;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal choices and equal restorations give their text once. */
class RepeatedChoiceTest {
    private static final Delta CHOICE = ConflictFixture.createReplacement(4, 6, "300");

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void savesAWordingThatTwoRequestsChooseOnce(boolean namesConflict, boolean hasFailover) {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.call(fixture.createRequest("carol", 3, CHOICE, namesConflict ? conflictId : 0));
        fixture.replaceText("erin", 4, "[]Pay", "So ");
        if (hasFailover) {
            fixture.node.runForMillis(2000);
            fixture.failOver();
        }
        DocumentRequest lateChoice = fixture.createRequest("dave", 3, CHOICE, namesConflict ? conflictId : 0);

        assertThat(fixture.call(lateChoice)).isEqualTo(new DocumentResponse.Committed(6));
        assertThat(fixture.readMarkedText()).isEqualTo("So Pay 300 now");

        fixture.failOver();
        assertThat(fixture.call(lateChoice)).isEqualTo(new DocumentResponse.Committed(6));
        assertThat(fixture.readMarkedText()).isEqualTo("So Pay 300 now");
        assertThat(fixture.freezeDocument(7)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @Test
    void removesTheSecondCopyIfTheOwnerFailsBeforeItsRepair() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.call(fixture.createRequest("carol", 3, CHOICE, conflictId));
        fixture.call(fixture.createRequest("dave", 3, CHOICE, conflictId));
        fixture.log.commitsEntries = false;
        fixture.node.runForMillis(3000);
        fixture.log.failOver(0);
        fixture.log.commitsEntries = true;

        assertThat(fixture.freezeDocument(0)).isInstanceOf(DocumentResponse.Frozen.class);
        assertThat(fixture.readMarkedText()).isEqualTo("Pay 300 now");
    }

    @Test
    void resumesARepairWhenTheDocumentIsRead() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.call(fixture.createRequest("carol", 3, CHOICE, conflictId));
        fixture.call(fixture.createRequest("dave", 3, CHOICE, conflictId));
        fixture.log.failOver(0);

        assertThat(fixture.readText(5)).isEqualTo("Pay 300300 now");
        fixture.node.runForMillis(100);

        assertThat(fixture.readText(0)).isEqualTo("Pay 300 now");
    }

    @Test
    void savesAWordingOfADismissedConflictOnce() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.dismissConflict(conflictId);

        fixture.call(fixture.createRequest("carol", 3, CHOICE, conflictId));
        fixture.call(fixture.createRequest("dave", 3, CHOICE, conflictId));

        assertThat(fixture.readMarkedText()).isEqualTo("Pay 300 now");
    }

    @Test
    void savesAWordingOfAStoredEmptyMarkOnce() {
        var fixture = new ConflictFixture(Channel.REQUEST, "Pay  now");
        var wordings = List.of(new Conflict.Wording("alice", DeltaCodec.encode(Delta.insertAt(0, "250"))));
        var mark = StoredMark.fromConflict(new Conflict(7, 1, 4, 4, List.of("alice", "bob"), wordings), 2);
        fixture.log.stopServing();
        fixture.log.replicateRecord(new LogRecord.ConflictReport(DOCUMENT_ID, mark));
        fixture.log.startServing();

        fixture.call(fixture.createRequest("carol", 1, Delta.insertAt(4, "250"), 7));
        fixture.call(fixture.createRequest("dave", 1, Delta.insertAt(4, "250"), 7));

        assertThat(fixture.readMarkedText()).isEqualTo("Pay 250 now");
    }

    @ParameterizedTest
    @CsvSource({"500, 300", "3000, 300", "30, 300"})
    void marksChoicesThatDiffer(String firstText, String secondText) {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();

        fixture.call(fixture.createRequest("carol", 3, ConflictFixture.createReplacement(4, 6, firstText), conflictId));
        fixture.call(fixture.createRequest("dave", 3, ConflictFixture.createReplacement(4, 6, secondText), conflictId));

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <" + firstText + secondText + "> now");
    }

    @Test
    void marksChoicesThatDifferOnlyInFormat() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();
        Delta struckChoice = Delta.builder()
                .retain(4)
                .insert("300", Attributes.of("strike", true))
                .delete(6)
                .build();

        fixture.call(fixture.createRequest("carol", 3, CHOICE, conflictId));
        fixture.call(fixture.createRequest("dave", 3, struckChoice, conflictId));

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300300> now");
    }

    @Test
    void keepsTheSecondCopyIfTheFirstIsDeleted() {
        var fixture = ConflictFixture.createWithConflict(Channel.REQUEST);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.call(fixture.createRequest("carol", 3, CHOICE, conflictId));
        fixture.replaceText("carol", 4, "300", "");

        fixture.call(fixture.createRequest("dave", 3, CHOICE, conflictId));

        assertThat(fixture.readMarkedText()).contains("300");
    }

    /** The deletion of the first copy races the repair of the second. */
    @Test
    void marksAPassageOfWhichBothCopiesAreDeleted() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.call(fixture.createRequest("carol", 3, CHOICE, conflictId));
        fixture.call(fixture.createRequest("dave", 3, CHOICE, conflictId));
        assertThat(fixture.readMarkedText()).isEqualTo("Pay 300 now");

        fixture.replaceText("erin", 5, "[300]300", "");

        assertThat(fixture.listConflicts("")).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksAChoiceThatInsertsWhileAnotherUserFormatsThePassage(boolean formatsFirst) {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        DocumentRequest choice = fixture.createRequest(
                "carol", 3, CHOICE, fixture.getOnlyConflict().id());
        if (formatsFirst) {
            fixture.formatText("dave", 3, "Pay 300500 now", "strike");
            fixture.call(choice);
        } else {
            fixture.call(choice);
            fixture.formatText("dave", 3, "Pay 300500 now", "strike");
        }

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300> now");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void restoresTextOnceThatAnUndoRestoresToo(boolean restoresFirst, boolean hasFailover) {
        var fixture = new ConflictFixture("Pay 250 now");
        Address removed = fixture.replaceText("alice", 1, "250 ", "");
        if (restoresFirst) {
            fixture.restoreVersion("bob", 1, 2);
        }
        fixture.pasteText("alice", 2, "[]now", removed);
        if (hasFailover) {
            fixture.failOver();
        }

        assertThat(fixture.restoreVersion("bob", 1, 2)).isInstanceOf(DocumentResponse.Committed.class);
        assertThat(fixture.readMarkedText()).isEqualTo("Pay 250 now");
    }
}
