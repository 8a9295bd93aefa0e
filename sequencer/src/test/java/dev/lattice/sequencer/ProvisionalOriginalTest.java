package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Announcement;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream's edits are logged, and their client reports no original before the freeze. */
class ProvisionalOriginalTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "Pay 250 now\n");
        gateway.subscribe(DOCUMENT_ID);
    }

    @Test
    void marksAnAmountThatBothReplace() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "300"));
        gateway.submitEdit("b", 1, 1, replaceText(4, 3, "5"));
        gateway.submitEdit("b", 2, 1, Delta.insertAt(5, "00"));

        assertRefusesFreeze(4, 10);
    }

    /** After a minute, the edit is rebased through stored history. */
    @ParameterizedTest
    @ValueSource(ints = {2100, 60_000})
    void marksALateEditOfAnotherDigit(int delayMillis) {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 1, "3"));
        fixture.runForMillis(delayMillis);
        gateway.submitEdit("b", 1, 1, replaceText(6, 1, "5"));

        assertRefusesFreeze(4, 7);
    }

    @Test
    void checksNoTimelyTyping() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(4, "a"));
        fixture.runForMillis(1500);
        gateway.submitEdit("b", 1, 1, Delta.insertAt(4, "b"));
        fixture.runForMillis(1000);

        assertThat(fixture.getMetric("conflict.checks")).isZero();
    }

    @Test
    void checksNoLateTypingFarFromOtherEdits() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(4, "word ".repeat(20)));
        fixture.runForMillis(100);
        gateway.submitEdit("a", 2, 2, Delta.insertAt(0, "a"));
        fixture.runForMillis(2100);
        gateway.submitEdit("b", 1, 2, Delta.insertAt(100, "b"));
        gateway.submitEdit("b", 2, 2, Delta.insertAt(101, "b"));
        fixture.runForMillis(1000);
        assertThat(fixture.getMetric("conflict.checks")).isZero();

        gateway.submitEdit("b", 3, 2, Delta.insertAt(10, "b"));
        fixture.runForMillis(1000);
        assertThat(fixture.getMetric("conflict.checks")).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void logsNoOriginalBelowLevel4(int delayMillis) {
        fixture.clusterLevel.raiseTo(3);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "300"));
        fixture.runForMillis(delayMillis);
        gateway.submitEdit("b", 1, 1, replaceText(4, 3, "500"));
        fixture.runForMillis(1000);

        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 3)))
                .isInstanceOf(DocumentResponse.Frozen.class);
    }

    @Test
    void marksTheFirstEditOfABatchAndOffersWordingsAfterItsLast() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "300"));
        fixture.runForMillis(100);
        byte[] original = new Original(
                        1,
                        1,
                        Stream.of(replaceText(4, 3, "5"), Delta.insertAt(5, "00"))
                                .map(edit -> Original.Edit.fromDelta(false, edit))
                                .toList())
                .toBytes();

        gateway.submitEdit("b", 1, 2, Delta.insertAt(7, "5"), Originals.appendProvisional(new byte[0], original));
        assertRefusesFreeze(4, 8);

        gateway.submitEdit("b", 2, 3, Delta.insertAt(8, "00"), original);
        fixture.runForMillis(100);
        assertThat(listConflicts())
                .singleElement()
                .satisfies(conflict -> assertThat(conflict.wordings()).hasSize(2));
    }

    @Test
    void waitsForTheOriginalOfATimelyInsertBeforeAFreeze() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        Delta insert = Delta.insertAt(7, "0");
        gateway.submitEdit("a", 1, 1, insert);
        gateway.submitEdit("b", 1, 1, insert);
        fixture.runForMillis(100);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(3000);

        gateway.submitEdit("b", 2, 3, Delta.EMPTY, Originals.encodeEdit(1, 1, insert));

        assertThat(FakeGateway.getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void marksTimelyDigitsOfAClientThatIsLost() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(7, "0"));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(7, "0"));

        assertRefusesFreeze(4, 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 60_000})
    void waitsForTheCarrierOfAReconnectedLevel3ClientBeforeAFreeze(int offlineMillis) {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "300"));
        fixture.runForMillis(offlineMillis);
        byte[] original = new Original(
                        1,
                        1,
                        Stream.of(replaceText(4, 3, "500"), Delta.insertAt(0, "So "))
                                .map(edit -> Original.Edit.fromDelta(false, edit))
                                .toList())
                .toBytes();
        gateway.submitEdit(
                "b",
                1,
                2,
                Delta.insertAt(7, "500"),
                Announcement.addTo(Originals.NONE).encoded());
        fixture.runForMillis(100);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(500);

        gateway.submitEdit("b", 2, 3, Delta.insertAt(0, "So "), original);

        assertThat(FakeGateway.getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void freezesNoUncheckedCollisionThatFollowsTheRequest() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        // Entries 2 and 3 do not conflict, but start the wait of 4 s.
        gateway.submitEdit("a", 1, 1, Delta.insertAt(8, "USD "));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(11, "."));
        fixture.runForMillis(100);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(3000);
        Delta insert = Delta.insertAt(7, "0");
        gateway.submitEdit("a", 2, 3, insert);
        gateway.submitEdit("b", 2, 3, insert);
        fixture.runForMillis(1500);

        gateway.submitEdit("b", 3, 5, Delta.EMPTY, Originals.encodeEdit(3, 2, insert));

        assertThat(gateway.awaitResponse(freezeId))
                .satisfiesAnyOf(
                        response ->
                                assertThat(FakeGateway.getErrorCode(response)).isEqualTo(ErrorCode.OPEN_CONFLICTS),
                        response -> assertThat(response)
                                .isInstanceOfSatisfying(
                                        DocumentResponse.Frozen.class,
                                        frozen -> assertThat(frozen.seq()).isLessThan(5)));
    }

    @Test
    void delaysAFreezeAfterADeletionBetweenTwoKeystrokes() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "3"));
        fixture.runForMillis(200);
        gateway.submitEdit("b", 1, 2, Delta.builder().delete(6).build());
        fixture.runForMillis(200);
        gateway.submitEdit("a", 2, 3, Delta.insertAt(0, "00"));
        fixture.runForMillis(100);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(2500);

        // The SDK would mark "00now" at this time, so the document must still accept writes.
        gateway.submitEdit("a", 3, 4, Delta.insertAt(2, " "));

        assertThat(gateway.awaitResponse(freezeId))
                .isInstanceOfSatisfying(
                        DocumentResponse.Frozen.class,
                        frozen -> assertThat(frozen.seq()).isEqualTo(5));
    }

    @Test
    void marksTimelyDigitsOfAClientThatContinuesWithoutAReport() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "300"));
        gateway.submitEdit("b", 1, 1, replaceText(4, 3, "500"));
        gateway.submitEdit("b", 2, 1, Delta.insertAt(11, "."));

        assertRefusesFreeze(4, 10);
    }

    @Test
    void marksTimelyDeletionsOfDifferentDigits() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.builder().retain(4).delete(1).build());
        gateway.submitEdit("b", 1, 1, Delta.builder().retain(6).delete(1).build(), new byte[0]);

        assertRefusesFreeze(4, 5);
    }

    @Test
    void marksNoTimelyDigitNextToAnotherTypistsWord() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("b", 1, 1, Delta.insertAt(7, "0"));
        gateway.submitEdit("a", 1, 1, Delta.insertAt(7, " US"));
        fixture.runForMillis(100);

        assertThat(listConflicts()).isEmpty();
        assertThat(fixture.getMetric("conflict.checks")).isOne();
    }

    @Test
    void waitsForAReportAfterAChangeOfOwner() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(8, "k"));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(11, "n"));
        fixture.runForMillis(100);
        fixture.log.failOver(0);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(3000);

        var mark = new Conflict(1, 3, 8, 13, List.of("a", "b"), List.of());
        gateway.call(DOCUMENT_ID, new DocumentRequest.StoreConflict(mark));

        assertThat(FakeGateway.getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void freezesAmongTypistsInAdjacentLinesWithoutAWaitOrACheck() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        int typistCount = 100;
        gateway.submitEdit("0", 1, 1, Delta.insertAt(0, "ab\n".repeat(typistCount)));
        fixture.runForMillis(100);
        for (int line = 1; line < typistCount; line++) {
            gateway.submitEdit("" + line, 1, 2, Delta.insertAt(3 * line + 1, "x"));
        }
        fixture.runForMillis(100);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(100);

        gateway.submitEdit("0", 2, 2, Delta.insertAt(0, "x"));

        assertThat(gateway.awaitResponse(freezeId))
                .isInstanceOfSatisfying(
                        DocumentResponse.Frozen.class,
                        frozen -> assertThat(frozen.seq()).isEqualTo(typistCount + 1));
        assertThat(fixture.getMetric("conflict.checks")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"(a) ", "6. "})
    void marksNoNumbersThatTwoTypistsBeginAtOneIndex(String label) {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("c", 1, 1, Delta.insertAt(0, label));
        fixture.runForMillis(100);
        gateway.submitEdit("a", 1, 2, Delta.insertAt(0, "1"));
        gateway.submitEdit("b", 1, 2, Delta.insertAt(0, "7"));
        fixture.runForMillis(2000);
        gateway.submitEdit("a", 2, 4, Delta.insertAt(1, ". "));
        gateway.submitEdit("b", 2, 4, Delta.insertAt(2, ". "));

        assertThat(listConflicts()).isEmpty();
    }

    @Test
    void freezesAlthoughOtherClientsKeepChangingAdjacentWords() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a "));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(0, "b "));
        fixture.runForMillis(100);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        for (int index = 0; index < 20; index++) {
            fixture.runForMillis(1000);
            gateway.submitEdit("c" + index, 1, 3 + index, Delta.insertAt(0, "c "));
        }

        assertThat(gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @Test
    void marksNoListItemsThatTwoTypistsAddBeforeANumber() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(4, "1"));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(4, "7"));
        fixture.runForMillis(200);
        gateway.submitEdit("a", 2, 3, Delta.insertAt(5, ", "));
        gateway.submitEdit("b", 2, 3, Delta.insertAt(6, ", "));
        fixture.runForMillis(1000);

        assertThat(listConflicts()).isEmpty();
    }

    private void assertRefusesFreeze(int start, int end) {
        fixture.runForMillis(100);
        assertThat(FakeGateway.getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
        assertThat(listConflicts())
                .extracting(conflict -> List.of(
                        conflict.start(), conflict.end(), conflict.wordings().size()))
                .containsExactly(List.of(start, end, 0));
    }

    private List<Conflict> listConflicts() {
        return ((DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts("")))
                .conflicts();
    }

    private static Delta replaceText(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }
}
