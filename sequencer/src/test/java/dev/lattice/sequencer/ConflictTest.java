package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.sequencer.ConflictFixture.Channel;
import dev.lattice.store.LogRecord;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's part of conflicts: what it logs, announces and answers, also after a failover. */
class ConflictTest {
    @ParameterizedTest
    @EnumSource
    void checksAnEditWhoseOwnerFailedFirst(Channel channel) {
        for (boolean appliesEntries : List.of(false, true)) {
            var fixture = new ConflictFixture(channel, "Pay 250 now");
            fixture.log.appliesEntries = appliesEntries;
            fixture.replaceText("alice", 1, "250", "300");
            fixture.replaceText("bob", 1, "250", "500");
            fixture.log.commitsEntries = false;
            fixture.node.runForMillis(2000);
            fixture.log.failOver(0);
            fixture.log.commitsEntries = true;

            assertThat(getErrorCode(fixture.freezeDocument(3))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
            long conflictId = fixture.getOnlyConflict().id();
            fixture.node.runForMillis(2000);
            fixture.failOver();

            assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now");
            assertThat(fixture.getOnlyConflict().id()).isEqualTo(conflictId);
            assertThat(fixture.listWordings("bob")).containsExactlyInAnyOrder("300", "500");
        }
    }

    @ParameterizedTest
    @EnumSource
    void keepsADismissalThroughAFailover(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);

        fixture.dismissConflict(fixture.getOnlyConflict().id());
        fixture.failOver();

        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @Test
    void keepsADeclaredDismissalThatItsOwnerHadNotChecked() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        var dismissal = new Declaration.Dismissal(fixture.getOnlyConflict().id(), 3, new Declaration.Range(4, 6));

        fixture.saveEdit("carol", 3, Delta.EMPTY, References.fromDismissals(List.of(dismissal)));
        fixture.failOver();

        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @Test
    void reopensAConflictThatWasCutBeforeAFailover() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        Address cut = fixture.replaceText("carol", 3, " 300500", "");
        assertThat(fixture.listConflicts("")).isEmpty();
        fixture.node.runForMillis(15_000);
        fixture.failOver();
        fixture.replaceText("dave", 4, "Pay", "Owe");

        fixture.pasteText("carol", 5, "now[]", cut);

        assertThat(fixture.readMarkedText()).isEqualTo("Owe now <300500>");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNDECLARED_STREAM", "STREAM_AT_LEVEL_4"})
    void checksAnOriginalThatFollowsItsEdit(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.replaceText("bob", 2, "300[]", "500");
        assertThat(fixture.listConflicts("")).isEmpty();
        var original = new Original(
                1, 1, List.of(Original.Edit.fromDelta(false, ConflictFixture.createReplacement(4, 3, "500"))));

        fixture.submitBytes("bob", 3, Delta.EMPTY, original.toBytes(), new byte[0]);
        fixture.node.runForMillis(50);
        fixture.failOver();

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now");
        assertThat(fixture.listWordings("bob")).containsExactlyInAnyOrder("300", "500");
    }

    @ParameterizedTest
    @EnumSource
    void checksAnEditThatIsRebasedThroughStoredHistory(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.node.runForMillis(30_000);
        fixture.failOver();

        fixture.replaceText("bob", 1, "250", "500");

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now");
        assertThat(fixture.listWordings("bob")).containsExactlyInAnyOrder("300", "500");
    }

    @Test
    void listsAConflictThatFollowsALongBacklog() {
        var fixture = new ConflictFixture("Pay 250 now\n");
        fixture.storeMark(7, 0, 3);
        fixture.replaceText("alice", 1, "250", "300");
        for (int count = 0; count < 5000; count++) {
            fixture.saveEdit("carol", fixture.getSeq(), Delta.insertAt(12, " "), References.NONE);
        }
        fixture.replaceText("bob", 1, "250", "500");
        fixture.failOver();

        assertThat(fixture.readMarkedText()).startsWith("<Pay 300500> now");
    }

    @Test
    void announcesEachChangeWithItsRange() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        MarkChanges opened = takeChanges(fixture);
        String id = opened.marks().get(0).id();
        assertThat(opened)
                .isEqualTo(new MarkChanges(
                        3,
                        List.of(new MarkChanges.Mark(
                                id, 4, 10, fixture.getOnlyConflict().users(), true)),
                        List.of()));
        assertThat(opened.marks().get(0).users()).containsExactlyInAnyOrder("alice", "bob");

        // The worker has stopped by then, and the next entry starts another. A conflict that only moves is not
        // announced.
        fixture.node.runForMillis(15_000);
        fixture.replaceText("carol", 3, "[]Pay", "So ");
        fixture.node.runForMillis(1000);
        Address removed = fixture.replaceText("carol", 4, "300500", "700");
        assertThat(takeChanges(fixture)).isEqualTo(new MarkChanges(5, List.of(), List.of(id)));
        fixture.pasteText("carol", 5, "700", removed);
        assertThat(takeChanges(fixture).marks())
                .singleElement()
                .extracting(MarkChanges.Mark::id, MarkChanges.Mark::start)
                .containsExactly(id, 7);

        fixture.dismissConflict(Long.parseLong(id));
        assertThat(takeChanges(fixture).removedIds()).containsExactly(id);
        assertThat(fixture.freezeDocument(6)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @Test
    void announcesTheEndOfAConflictThatWasOnlyListed() {
        var fixture = new ConflictFixture("Pay 250 now");
        fixture.storeMark(1, 0, 3);
        takeChanges(fixture);

        fixture.storeMark(2, 8, 11);
        assertThat(fixture.listConflicts("")).hasSize(2);
        fixture.dismissConflict(2);

        assertThat(takeChanges(fixture)).isEqualTo(new MarkChanges(1, List.of(), List.of("2")));
    }

    @ParameterizedTest
    @EnumSource
    void showsWordingsOnlyToAuthorsAndTheHistoryPermission(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("alice", 1, "2[5]0", "7");
        fixture.replaceText("bob", 1, "250", "500");

        for (int count = 0; count < 2; count++) {
            assertThat(List.of("alice", "bob", "", "carol"))
                    .map(user -> fixture.listWordings(user).contains("270"))
                    .containsExactly(true, true, true, false);
            fixture.node.runForMillis(2000);
            fixture.failOver();
        }
    }

    /** The wording of bob would be "2507". */
    @ParameterizedTest
    @EnumSource
    void showsNoDeletedTextOfABaseThatItsUserMayNotRead(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.readableVersions = ReadableVersions.startAt(2);
        fixture.replaceText("bob", 1, "250[]", "7");

        for (int count = 0; count < 2; count++) {
            assertThat(fixture.listConflicts("bob")).hasSize(1);
            assertThat(fixture.listWordings("bob")).noneMatch(wording -> wording.contains("25"));
            fixture.node.runForMillis(2000);
            fixture.failOver();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rejectsAnInvalidDeclaration(int caseIndex) {
        var fixture = new ConflictFixture("Pay 250 now");
        byte[] declaration = caseIndex == 0
                ? new byte[] {2, 1, 0, 9}
                : Declaration.createPlain(2, 1, null).encode();

        fixture.submitBytes("alice", 1, Delta.insertAt(0, "x"), new byte[0], declaration);

        OwnerMessage.Rejected rejected = fixture.gateway.takeMessage(OwnerMessage.Rejected.class);
        assertThat(rejected.code()).isEqualTo(ErrorCode.MALFORMED_REQUEST);
        assertThat(rejected.message()).contains("declaration");
        assertThat(fixture.readText(0)).isEqualTo("Pay 250 now");
    }

    @ParameterizedTest
    @EnumSource(names = {"DECLARED_STREAM", "UNDECLARED_STREAM", "STREAM_AT_LEVEL_4"})
    void checksNoTypistsInDistantClauses(Channel channel) {
        var fixture = new ConflictFixture(channel, "word ".repeat(200));
        fixture.replaceText("alice", 1, "[]word", "a");
        fixture.replaceText("bob", 2, "[]aword", "b");
        fixture.node.runForMillis(100);
        long storedEntryCount = fixture.node.getMetric("storage.entries.read");

        for (int count = 0; count < 100; count++) {
            long seq = fixture.getSeq();
            fixture.saveEdit("alice", seq, Delta.insertAt(count, "a"), References.NONE);
            fixture.saveEdit("bob", seq, Delta.insertAt(600 + 2 * count, "b"), References.NONE);
        }
        fixture.node.runForMillis(2000);

        assertThat(fixture.node.getMetric("conflict.checks")).isZero();
        assertThat(fixture.node.getMetric("storage.entries.read")).isEqualTo(storedEntryCount);
        // Below feature level 5, a provenance is logged as a version's name.
        assertThat(fixture.log.listRecords())
                .allMatch(record -> record instanceof LogRecord.Numbered
                        || (channel.featureLevel == 4 && record instanceof LogRecord.VersionName));
    }

    @Test
    void checksNoTypistBetweenTheChangesOfAComposedEdit() {
        var fixture = new ConflictFixture("word ".repeat(400));
        Delta composed =
                Delta.builder().retain(100).insert("a").retain(1800).insert("b").build();
        fixture.saveEdit("bob", 1, Delta.insertAt(1000, "c"), References.NONE);
        fixture.saveEdit("alice", 1, composed, References.NONE);
        fixture.saveEdit("carol", 1, Delta.insertAt(1400, "d"), References.NONE);
        fixture.node.runForMillis(2000);
        assertThat(fixture.node.getMetric("conflict.checks")).isZero();

        fixture.saveEdit("dave", 1, Delta.insertAt(1900, "e"), References.NONE);

        assertThat(fixture.readMarkedText()).contains("<beword>");
    }

    @Test
    void defersChecksBehindLoadsUnlessARequestWaits() {
        var fixture = new ConflictFixture("Pay 250 now");
        fixture.replaceText("alice", 1, "now[]", ".");
        fixture.replaceText("bob", 2, "now.[]", " ");
        fixture.node.runForMillis(100);
        fixture.node.disk.setMaxDelay(Duration.ofMillis(200));
        for (int index = 0; index < 5000; index++) {
            fixture.gateway.sendRequest("other-" + index, new DocumentRequest.ReadContent(0));
        }

        fixture.saveEdit("alice", 3, ConflictFixture.createReplacement(4, 3, "300"), References.NONE);
        fixture.saveEdit("bob", 3, ConflictFixture.createReplacement(4, 3, "500"), References.NONE);
        fixture.node.runForMillis(2000);

        assertThat(fixture.node.getMetric("conflict.checks")).isZero();
        assertThat(fixture.listConflicts("")).hasSize(1);
    }

    @Test
    void answersAListWithoutAPauseAfterAPeriodicRound() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        fixture.node.runForMillis(3000);
        long checkCount = fixture.node.getMetric("conflict.checks");
        fixture.saveEdit("carol", 1, Delta.insertAt(5, "1"), References.NONE);
        assertThat(fixture.node.simulation.runUntil(
                        () -> fixture.node.getMetric("conflict.checks") > checkCount, Duration.ofSeconds(1)))
                .isTrue();
        long startNanos = fixture.node.simulation.getNanoTime();

        fixture.getOnlyConflict();

        assertThat(Duration.ofNanos(fixture.node.simulation.getNanoTime() - startNanos))
                .isLessThan(Duration.ofMillis(25));
    }

    @Test
    void logsACheckpointOnceEditsPauseAndNotForAList() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        fixture.node.runForMillis(3000);
        // The checkpoint is due a second after the last edit.
        fixture.saveEdit("carol", 1, Delta.insertAt(5, "1"), References.NONE);
        fixture.node.runForMillis(900);
        fixture.saveEdit("dave", 1, Delta.insertAt(5, "2"), References.NONE);
        fixture.node.runForMillis(30);
        fixture.saveEdit("erin", 1, Delta.insertAt(5, "3"), References.NONE);
        fixture.node.runForMillis(900);
        long checkpointCount = countCheckpoints(fixture);

        fixture.getOnlyConflict();
        assertThat(countCheckpoints(fixture)).isEqualTo(checkpointCount);

        fixture.node.runForMillis(300);
        assertThat(countCheckpoints(fixture)).isEqualTo(checkpointCount + 1);
    }

    @Test
    void readsNoSnapshotForACheckInAnActiveDocument() {
        var fixture = new ConflictFixture("Pay 250 now");
        fixture.saveEdit("carol", 1, Delta.insertAt(11, "."), References.NONE);
        long snapshotCount = fixture.node.getMetric("snapshot.reads");

        fixture.saveEdit("alice", 2, ConflictFixture.createReplacement(4, 3, "300"), References.NONE);
        fixture.saveEdit("bob", 2, ConflictFixture.createReplacement(4, 3, "500"), References.NONE);

        assertThat(fixture.listConflicts("")).hasSize(1);
        assertThat(fixture.node.getMetric("snapshot.reads")).isEqualTo(snapshotCount);
        assertThat(fixture.node.getMetric("conflict.snapshot.reads")).isZero();
    }

    private static long countCheckpoints(ConflictFixture fixture) {
        return fixture.log.listRecords().stream()
                .filter(LogRecord.DisputeCheckpoint.class::isInstance)
                .count();
    }

    private static MarkChanges takeChanges(ConflictFixture fixture) {
        return Objects.requireNonNull(
                fixture.gateway.takeMessage(OwnerMessage.ConflictsChanged.class).changes());
    }
}
