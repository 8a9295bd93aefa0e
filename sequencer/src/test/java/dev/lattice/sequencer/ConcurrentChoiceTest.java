package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that are concurrent with the choice of a wording. Version 3 is "Pay 300500 now", with an open conflict. */
class ConcurrentChoiceTest {
    private static final String DOCUMENT_ID = "contract";
    private static final Attributes BOLD = Attributes.of("bold", true);

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private int requestCount;

    @BeforeEach
    void createConflict() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, "Pay 250 now\n");
        postEdit("alice", 1, replaceText(4, 3, "300"), 1);
        postEdit("bob", 1, replaceText(4, 3, "500"), 1);
        assertThat(listConflicts()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, false", "3, 1, false", "5, 1, false", "2, 9999, false", "3, 9999, false", "2, 1, true"})
    void savesAWordingThatSeveralRequestsChooseOnce(int userCount, long firstReadableSeq, boolean failsOver) {
        for (int user = 0; user < userCount; user++) {
            postEdit("user" + user, 3, replaceText(4, 6, "300"), firstReadableSeq);
        }
        if (failsOver) {
            fixture.log.failOver(0);
        }

        assertThat(listConflicts()).isEmpty();
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay 300 now\n");
    }

    @Test
    void marksEqualReplacementsOutsideAConflict() {
        postEdit("carol", 3, replaceText(11, 3, "soon"), 1);
        postEdit("dave", 3, replaceText(11, 3, "soon"), 1);

        assertThat(listConflicts()).hasSize(2);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay 300500 soonsoon\n");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsAConcurrentFormat(boolean isFormatFirst, boolean isStreamed) {
        gateway.subscribe(DOCUMENT_ID);
        Delta format = Delta.builder().retain(4).retain(6, BOLD).build();
        Delta choice = replaceText(4, 6, "500");
        postEdit("carol", 3, isFormatFirst ? format : choice, 1);
        if (isStreamed) {
            gateway.submitEdit("stream", 1, 3, isFormatFirst ? choice : format);
        } else {
            postEdit("dave", 3, isFormatFirst ? choice : format, 1);
        }

        assertThat(readBoldText()).isEqualTo("500");
        assertThat(listConflicts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"7, 14, 500, '500 now'", "4, 7, 500, ''", "0, 8, 500, Pay 5", "4, 10, 'all\nof it', allof it"})
    void formatsOnlyWhatTheFormattedCharactersBecame(int start, int end, String wording, String expected) {
        gateway.subscribe(DOCUMENT_ID);
        postEdit(
                "carol",
                3,
                Delta.builder().retain(start).retain(end - start, BOLD).build(),
                1);
        postEdit("dave", 3, replaceText(4, 6, wording), 1);

        assertThat(readBoldText()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1, false, 1", "3, true, 1", "4, false, 0", "9999, true, 0"})
    void reopensAConflictOnlyForAUserWhoMayReadIt(long firstReadableSeq, boolean appliesEntries, int expectedCount) {
        fixture.log.appliesEntries = appliesEntries;
        postEdit("alice", 3, replaceText(4, 6, "300"), 1);
        postEdit("guest", 4, replaceText(4, 3, "300500"), firstReadableSeq);
        fixture.log.failOver(0);

        assertThat(listConflicts()).hasSize(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offersTheLastCopyOnlyAfterAConcurrentDeletion(boolean isConcurrent) {
        String clause = "The Seller is not liable for any delay in delivery.\n";
        int length = clause.length();
        postEdit("alice", 3, replaceText(0, 14, clause + "A\nB\nC"), 1);
        postEdit(
                "alice",
                4,
                Delta.builder().delete(length).retain(2).insert(clause).build(),
                1);
        postEdit(
                "bob",
                4,
                Delta.builder().delete(length).retain(4).insert(clause).build(),
                1);
        assertThat(listConflicts()).hasSize(2);

        postEdit("alice", 6, replaceText(4 + length, length, ""), 1);
        postEdit("bob", isConcurrent ? 6 : 7, replaceText(2, length, ""), 1);

        assertThat(listConflicts()).hasSize(isConcurrent ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "5, 0"})
    void marksTextThatBothDeletedOnlyForAUserWhoMayReadIt(long firstReadableSeq, int expectedCount) {
        String clause = "The Seller is not liable for any delay in delivery.\n";
        postEdit("alice", 3, replaceText(0, 14, clause + "A"), 1);
        postEdit("alice", 4, replaceText(0, clause.length(), ""), 1);
        postEdit("bob", 4, replaceText(0, clause.length(), ""), 1);
        postEdit("guest", 6, Delta.insertAt(0, clause), firstReadableSeq);

        assertThat(listConflicts()).hasSize(expectedCount);
    }

    private String readBoldText() {
        fixture.runForMillis(2000);
        Delta content = Delta.insertAt(0, "Pay 300500 now\n");
        for (Entry entry : gateway.listStreamedEntries()) {
            content = content.compose(DeltaCodec.decode(entry.delta()));
        }
        return content.getComponents().stream()
                .filter(run -> run.attributes().equals(BOLD))
                .map(run -> run.text())
                .reduce("", String::concat);
    }

    private static Delta replaceText(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }

    private void postEdit(String user, long baseSeq, Delta edit, long firstReadableSeq) {
        var originals = new Originals(Originals.encodeEdit(1, baseSeq, edit), firstReadableSeq);
        var request = new DocumentRequest.SubmitEdit(
                user, "c" + ++requestCount, 1, baseSeq, DeltaCodec.encode(edit), originals);
        assertThat(gateway.call(DOCUMENT_ID, request)).isInstanceOf(DocumentResponse.Committed.class);
    }

    private List<Conflict> listConflicts() {
        return ((DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts("")))
                .conflicts();
    }
}
