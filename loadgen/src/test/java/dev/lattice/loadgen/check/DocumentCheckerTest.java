package dev.lattice.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DocumentCheckerTest {
    private final EditingSession session = new EditingSession(1, 1000);

    @Test
    void acceptsCorrectHistories() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(new EditingSession(seed, 3000).findFailedChecks())
                    .as("seed=%d", seed)
                    .isEmpty();
        }
    }

    @Test
    void failsWhenLogLosesAnAcknowledgedEdit() {
        session.log.remove(500);

        assertThat(session.findFailedChecks()).contains(Check.DURABILITY, Check.ORDER);
    }

    @Test
    void failsWhenLogLosesItsLastEditAndNoReaderSawIt() {
        session.log.remove(session.log.size() - 1);
        session.clients.clear();

        assertThat(session.findFailedChecks()).containsExactly(Check.DURABILITY, Check.TEXT);
    }

    @Test
    void failsWhenLogDuplicatesAnEditThatEveryReaderAlsoSawTwice() {
        session.log.add(session.log.get(500));
        session.clients.clear();
        session.addClient(session.log, session.document.toDelta());

        assertThat(session.findFailedChecks()).containsExactly(Check.DURABILITY, Check.ORDER, Check.TEXT);
    }

    @Test
    void failsWhenLogReordersTwoEdits() {
        int index = 500;
        while (doEditsCommute(index, index + 1)) {
            index++;
        }
        Collections.swap(session.log, index, index + 1);

        assertThat(session.findFailedChecks()).containsExactly(Check.DURABILITY, Check.ORDER, Check.TEXT);
    }

    @Test
    void failsWhenOneClientMissesAnEdit() {
        assertClientStreamFails(entries -> entries.remove(500), Check.ORDER);
    }

    @Test
    void failsWhenOneClientAppliesAnEditTwice() {
        assertClientStreamFails(entries -> entries.set(501, entries.get(500)), Check.ORDER);
    }

    @Test
    void failsWhenOneClientAppliesEditsInAnotherOrder() {
        assertClientStreamFails(entries -> Collections.swap(entries, 500, 501), Check.ORDER);
    }

    @Test
    void failsWhenOneClientNeverReceivesTheLastEdit() {
        assertClientStreamFails(entries -> entries.remove(entries.size() - 1), Check.COPIES);
    }

    @Test
    void failsWhenSdkClientMissesAnEdit() {
        for (int skippedSeq : List.of(0, 500)) {
            var stream = new StreamRecord(1);
            for (int seq = 2; seq <= session.log.size(); seq++) {
                if (seq != skippedSeq) {
                    stream.addAuthor(seq, session.log.get(seq - 1).user());
                }
            }
            session.clients.add(new ClientHistory("sdk", List.of(stream), true, OptionalLong.empty()));

            assertThat(session.findFailedChecks()).isEqualTo(skippedSeq == 0 ? Set.of() : Set.of(Check.ORDER));
        }
    }

    @Test
    void acceptsEntriesThatNobodyTypedOnlyIfTheyAreEmpty() {
        for (Delta untyped : List.of(Delta.EMPTY, Delta.insertAt(0, "#"))) {
            var history = new EditingSession(1, 0);
            TypingRecord typist = history.typists.get(0);
            for (Delta delta : List.of(untyped, Delta.insertAt(0, "a"))) {
                history.document.applyAccepted(delta);
                history.log.add(new Entry(typist.getUser(), "", history.log.size(), 0, DeltaCodec.encode(delta)));
            }
            typist.addSavedEdit(new TypingRecord.Edit(new long[1], "a", "", 1), 3);
            var stream = new StreamRecord(1);
            stream.addAuthor(3, typist.getUser());
            history.clients.clear();
            history.clients.add(new ClientHistory(typist.getUser(), List.of(stream), true, OptionalLong.empty()));

            assertThat(history.findFailedChecks().isEmpty()).isEqualTo(untyped.isEmpty());
        }
    }

    @Test
    void acceptsRepairUnderTypistsNameOnlyIfItDeletesASecondCopy() {
        for (Delta repair : List.of(Delta.deleteAt(0, 1), Delta.deleteAt(0, 2), Delta.insertAt(0, "#"))) {
            var history = new EditingSession(1, 0);
            Delta copies = Delta.insertAt(0, "55");
            List.of(copies, repair).forEach(history.document::applyAccepted);
            history.log.add(new Entry("script", "choice", 1, 0, DeltaCodec.encode(copies)));
            history.log.add(new Entry(history.typists.get(0).getUser(), "repair:1", 1, 0, DeltaCodec.encode(repair)));
            history.clients.clear();

            assertThat(history.findFailedChecks())
                    .isEqualTo(repair.equals(Delta.deleteAt(0, 1)) ? Set.of() : Set.of(Check.TEXT));
        }
    }

    @Test
    void failsWhenCopyDiffersOnlyInFormatting() {
        Document copy = session.document.createSnapshot();
        copy.apply(Delta.builder().retain(1, Attributes.of("strike", true)).build());
        session.addClient(session.log, copy.toDelta());

        assertThat(session.findFailedChecks()).containsExactly(Check.COPIES);
    }

    @Test
    void failsWhenEveryCopyAgreesOnTextWithOneCharacterLost() {
        assertSharedContentFails(Delta.deleteAt(session.document.getText().indexOf(' '), 1));
    }

    @Test
    void failsWhenEveryCopyAgreesOnTextWithOneCharacterDuplicated() {
        assertSharedContentFails(Delta.insertAt(session.document.getText().indexOf(' '), " "));
    }

    @Test
    void failsWhenMarkerIsSplitThoughAllCharactersArePresent() {
        assertSharedContentFails(Delta.builder()
                .insert("⟦")
                .retain(session.document.getText().indexOf('⟦'))
                .delete(1)
                .build());
    }

    @Test
    void failsWhenLoggedEditInsertsOtherText() {
        Entry entry = session.log.get(500);
        session.log.set(
                500,
                new Entry(
                        entry.user(),
                        entry.clientId(),
                        entry.clientSeq(),
                        0,
                        DeltaCodec.encode(Delta.insertAt(0, "#"))));
        session.clients.clear();

        assertThat(session.findFailedChecks()).containsExactly(Check.TEXT);
    }

    @Test
    void acceptsEditsFromOutsideTheRun() {
        Delta edit = Delta.insertAt(0, "From a browser");
        session.document.apply(edit);
        session.log.add(new Entry("alice", "browser", 1, 0, DeltaCodec.encode(edit)));

        assertThat(session.findFailedChecks()).isEmpty();
    }

    @Test
    void checksTextAcrossGenerators() {
        var violations = new Violations();
        DocumentDigest first = session.checkTypists(session.typists.subList(0, 1), violations);
        DocumentDigest second = session.checkTypists(session.typists.subList(1, 3), violations);

        DocumentDigest.checkAgreement(List.of(first, second), violations);
        assertThat(violations.getFailures()).isEmpty();

        DocumentDigest.checkAgreement(List.of(second), violations);
        assertThat(violations.getFailures()).containsOnlyKeys(Check.TEXT);
    }

    @Test
    void failsWhenGeneratorsReadDifferentLogs() {
        DocumentDigest first = session.checkTypists(session.typists.subList(0, 1), new Violations());
        Collections.swap(session.log, 500, 501);
        DocumentDigest second = session.checkTypists(session.typists.subList(1, 3), new Violations());
        var violations = new Violations();

        DocumentDigest.checkAgreement(List.of(first, second), violations);

        assertThat(violations.getFailures()).containsOnlyKeys(Check.ORDER);
    }

    private void assertClientStreamFails(Consumer<List<Entry>> corruptStream, Check expectedCheck) {
        var entries = new ArrayList<>(session.log);
        corruptStream.accept(entries);
        session.addClient(entries, session.document.toDelta());

        assertThat(session.findFailedChecks()).contains(expectedCheck);
    }

    private void assertSharedContentFails(Delta corruption) {
        session.document.applyAccepted(corruption);
        session.clients.clear();
        session.addClient(session.log, session.document.toDelta());

        assertThat(session.findFailedChecks()).containsExactly(Check.TEXT);
    }

    /** Such as two equal letters, or two backspaces, whose order does not show in the text. */
    private boolean doEditsCommute(int firstIndex, int secondIndex) {
        Delta first = DeltaCodec.decode(session.log.get(firstIndex).delta());
        Delta second = DeltaCodec.decode(session.log.get(secondIndex).delta());
        Delta content = Delta.insertAt(0, "0123456789".repeat(1000));
        return content.compose(first)
                .compose(second)
                .equals(content.compose(second).compose(first));
    }
}
