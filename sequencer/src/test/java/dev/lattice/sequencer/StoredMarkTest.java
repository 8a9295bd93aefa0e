package dev.lattice.sequencer;

import static dev.lattice.sequencer.ConflictFixture.DOCUMENT_ID;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.sequencer.ConflictFixture.Channel;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Marks that a client or an earlier release has stored. */
class StoredMarkTest {
    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "REQUEST_AT_LEVEL_4"})
    void keepsADismissedMarkDismissed(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.storeMark(7, 5, 6);
        fixture.failOver();
        assertThat(fixture.listConflicts("carol"))
                .containsExactly(new Conflict(7, 1, 4, 7, List.of("alice", "bob"), List.of()));

        fixture.dismissConflict(7);
        fixture.dismissConflict(8);
        fixture.failOver();
        fixture.storeMark(7, 5, 6);
        fixture.storeMark(8, 5, 6);

        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "REQUEST_AT_LEVEL_4"})
    void keepsAMarkThroughTheRestoreOfOtherText(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now, and deliver later");
        fixture.replaceText("alice", 1, "later", "soon");
        fixture.storeMark(7, 4, 7);

        fixture.restoreVersion("carol", 1, 2);

        assertThat(fixture.listConflicts("carol"))
                .containsExactly(new Conflict(7, 3, 4, 7, List.of("alice", "bob"), List.of()));
    }

    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "REQUEST_AT_LEVEL_4"})
    void ignoresARepeatedMarkThatHadJoinedADismissedOne(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.storeMark(7, 4, 7);
        fixture.storeMark(8, 4, 11);
        fixture.dismissConflict(fixture.getOnlyConflict().id());
        fixture.failOver();

        fixture.storeMark(7, 4, 7);
        fixture.storeMark(8, 4, 11);

        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void keepsALaterCollisionThroughALateDismissal(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.replaceText("alice", 3, "3[0]0500", "7");
        fixture.replaceText("bob", 3, "3[0]0500", "9");
        fixture.failOver();

        fixture.dismissConflict(conflictId);
        fixture.call(
                new DocumentRequest.ResolveConflict(fixture.getOnlyConflict().id(), false, 3));
        fixture.failOver();

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <3790500> now");
        fixture.dismissConflict(fixture.getOnlyConflict().id());
        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "REQUEST_AT_LEVEL_4"})
    void keepsALaterMarkOfTheWholeDocumentThroughALateDismissal(Channel channel) {
        var fixture = new ConflictFixture(channel, "Pay 250 now");
        fixture.storeMark(7, 4, 7);
        fixture.replaceText("carol", 1, "Pay", "Owe");
        fixture.storeMark(8, 0, 30);

        fixture.dismissConflict(7);

        assertThat(fixture.readMarkedText()).startsWith("<Owe 250 now");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5000})
    void movesAMarkOfAnEarlierVersion(int entryCount) {
        var fixture = new ConflictFixture("Pay 250 now");
        for (int count = 0; count < entryCount; count++) {
            fixture.saveEdit("carol", fixture.getSeq(), Delta.insertAt(0, " "), References.NONE);
        }

        fixture.call(ConflictFixture.createMarkRequest(7, 1, 4, 7));

        assertThat(fixture.readMarkedText().strip()).isEqualTo("Pay <250> now");
    }

    @Test
    void refusesWordingsFromClients() {
        var fixture = new ConflictFixture("Pay 250 now");

        assertThat(getErrorCode(fixture.call(new DocumentRequest.StoreConflict(createConflict(1, 4, 7)))))
                .isEqualTo(ErrorCode.FORBIDDEN);
    }

    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "REQUEST_AT_LEVEL_4"})
    void opensTheMarksOfEarlierReleases(Channel channel) {
        var fixture = new ConflictFixture(channel, "a 11 b 22 c 33 d 44 e 55 f");
        fixture.replaceText("carol", 1, "[]a", "So ");
        replicateMarks(
                fixture,
                new StoredMark(createConflict(1, 2, 4), false, true, new byte[0]),
                new StoredMark(createConflict(2, 7, 9), false, true, encodeDetails(1, false)),
                new StoredMark(createConflict(3, 12, 14), false, true, encodeDetails(2, true)),
                new StoredMark(createConflict(4, 17, 19), true, true, new byte[2]),
                new StoredMark(createConflict(5, 22, 24), false, false, new byte[2]));

        for (int count = 0; count < 2; count++) {
            assertThat(fixture.readMarkedText()).isEqualTo("So a <11> b <22> c <33> d <44> e 55 f");
            assertThat(fixture.listConflicts("")).extracting(Conflict::id).containsExactly(1L, 2L, 3L, 4L);
            assertThat(fixture.listConflicts(""))
                    .map(conflict -> conflict.wordings().size())
                    .containsExactly(2, 2, 0, 2);
            assertThat(fixture.listConflicts("bob"))
                    .map(conflict -> conflict.wordings().size())
                    .containsExactly(2, 0, 0, 0);
            assertThat(fixture.listConflicts("alice"))
                    .map(conflict -> conflict.wordings().size())
                    .containsExactly(2, 2, 0, 0);
            fixture.node.runForMillis(2000);
            fixture.failOver();
        }

        fixture.dismissConflict(1);
        fixture.replaceText("carol", 2, "22", "300");
        fixture.failOver();
        assertThat(fixture.readMarkedText()).isEqualTo("So a 11 b 300 c <33> d <44> e 55 f");
    }

    @ParameterizedTest
    @EnumSource(names = {"STREAM_AT_LEVEL_4", "REQUEST_AT_LEVEL_4"})
    void logsOnlyRecordsOfLevel4UntilTheLevelIsRaised(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        long conflictId = fixture.getOnlyConflict().id();
        fixture.node.runForMillis(2000);
        assertThat(fixture.log.listRecords())
                .noneMatch(record -> record instanceof LogRecord.DisputeCheckpoint
                        || (record instanceof LogRecord.Edit edit
                                && !edit.provenance().isEmpty()))
                .contains(new LogRecord.CheckCompletion(DOCUMENT_ID, 3))
                .hasAtLeastOneElementOfType(LogRecord.ConflictReport.class);

        fixture.node.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        fixture.channel = Channel.DECLARED_STREAM;
        Address cut = fixture.replaceText("carol", 3, " 300500", "");
        fixture.failOver();
        fixture.pasteText("carol", 4, "now[]", cut);

        assertThat(fixture.readMarkedText()).isEqualTo("Pay now <300500>");
        fixture.dismissConflict(conflictId);
        fixture.failOver();
        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @Test
    void appliesWhatAnOwnerOfRelease040HasChangedAfterTheCheckpoint() {
        var fixture = new ConflictFixture(Channel.REQUEST_AT_LEVEL_4, "a 11 b 22 c 33 d 44");
        fixture.storeMark(7, 2, 4);
        fixture.storeMark(8, 7, 9);
        fixture.storeMark(9, 17, 19);
        fixture.replaceText("carol", 1, " 44", "");
        fixture.node.runForMillis(2000);

        fixture.log.stopServing();
        fixture.log.replicateRecord(new LogRecord.ConflictResolution(DOCUMENT_ID, 7));
        fixture.log.replicateRecord(new LogRecord.ConflictReport(
                DOCUMENT_ID, new StoredMark(createConflict(3, 12, 14), false, true, new byte[0])));
        var paste = new Entry("carol", "paste", 1, 0, DeltaCodec.encode(Delta.insertAt(1, " 44")));
        fixture.log.replicateRecord(new LogRecord.Edit(DOCUMENT_ID, 3, paste.toBytes()));
        fixture.log.startServing();

        for (int count = 0; count < 2; count++) {
            assertThat(fixture.readMarkedText()).isEqualTo("a <44> 11 b <22> c <33> d");
            fixture.node.runForMillis(2000);
            fixture.failOver();
        }
    }

    @ParameterizedTest
    @CsvSource({"REQUEST, true", "REQUEST, false", "REQUEST_AT_LEVEL_4, true", "REQUEST_AT_LEVEL_4, false"})
    void reopensAMarkThatRelease040HasEndedByADeletion(Channel channel, boolean hasCut) {
        var fixture = new ConflictFixture(channel, "a 22 b 22 c");
        fixture.replaceText("carol", 1, hasCut ? " 22 b 22" : "b[ 22]", "");
        var details = new ByteWriter().writeBoolean(false).writeBoolean(true).writeString("22");
        details.writeRaw(new byte[] {2, 0, 0, 2}).writeBoolean(hasCut);
        if (hasCut) {
            details.writeString("carol").writeVarint(1).writeBoolean(true);
            details.writeString("22").writeVarint(2).writeString(" 22 b ").writeString("");
            details.writeRaw(new byte[] {1, 2, 2, 8, 0});
        }
        details.writeRaw(new byte[] {1, 1, 1, 0, 0, 0, 0});
        var ended = new Conflict(5, 2, 1, 1, List.of("alice", "bob"), List.of());
        replicateMarks(fixture, new StoredMark(ended, false, false, details.toByteArray()));
        assertThat(fixture.listConflicts("")).isEmpty();
        fixture.node.runForMillis(2000);
        fixture.failOver();

        fixture.replaceText("carol", 2, "c[]", hasCut ? " 22 b 22" : " 22");

        assertThat(fixture.readMarkedText()).isEqualTo(hasCut ? "a c 22 b <22>" : "a 22 b c <22>");
    }

    /** The checkpoint of the first conflict makes the next owner repeat a check that the owner of release 0.4.0 has completed. */
    @Test
    @ExpectedToFail(value = "The log keeps no range of a dismissed mark", withExceptions = AssertionError.class)
    void findsNoConflictAgainThatAnOwnerOfAnEarlierReleaseHasMarkedAndDismissed() {
        var fixture = new ConflictFixture(Channel.STREAM_AT_LEVEL_4, "Pay 250 now, and deliver 100 units");
        fixture.replaceText("alice", 1, "250", "300");
        fixture.replaceText("bob", 1, "250", "500");
        fixture.node.runForMillis(3000);
        fixture.replaceText("alice", 3, "100", "700");
        fixture.replaceText("bob", 3, "100", "900");
        fixture.log.failOver(0);
        fixture.log.stopServing();
        var mark = new Conflict(99, 5, 28, 34, List.of("alice", "bob"), List.of());
        fixture.log.replicateRecord(new LogRecord.ConflictReport(DOCUMENT_ID, StoredMark.fromConflict(mark, 0)));
        fixture.log.replicateRecord(new LogRecord.CheckCompletion(DOCUMENT_ID, 5));
        fixture.log.replicateRecord(new LogRecord.ConflictResolution(DOCUMENT_ID, 99));
        fixture.log.startServing();

        assertThat(fixture.readMarkedText()).isEqualTo("Pay <300500> now, and deliver 700900 units");
    }

    private static void replicateMarks(ConflictFixture fixture, StoredMark... marks) {
        fixture.log.stopServing();
        Stream.of(marks).forEach(mark -> fixture.log.replicateRecord(new LogRecord.ConflictReport(DOCUMENT_ID, mark)));
        fixture.log.startServing();
    }

    /** Returns the fields after {@code isOpen} in a mark of release 0.4.0. */
    private static byte[] encodeDetails(int readerCount, boolean isProvisional) {
        return new ByteWriter()
                .writeBoolean(true)
                .writeString("22")
                .writeBoolean(false)
                .writeVarint(readerCount)
                .writeBoolean(isProvisional)
                .writeBoolean(false)
                .writeRaw(new byte[] {1, 0, 1, 1, 0, 0, 0, 0, 0})
                .toByteArray();
    }

    private static Conflict createConflict(long id, int start, int end) {
        var wordings = List.of(
                new Conflict.Wording("alice", DeltaCodec.encode(Delta.insertAt(0, "300"))),
                new Conflict.Wording("bob", DeltaCodec.encode(Delta.insertAt(0, "500"))));
        return new Conflict(id, 1, start, end, List.of("alice", "bob"), wordings);
    }
}
