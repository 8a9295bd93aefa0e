package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dismissal ends only what the conflict was when its sender got the ID. */
class LateDismissalTest {
    private static final String DOCUMENT_ID = "contract";
    private static final long CONFLICT_ID = 7;
    private static final DocumentRequest RETRACTION = new DocumentRequest.ResolveConflict(CONFLICT_ID, true);

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private long seq = 1;

    @ParameterizedTest
    @CsvSource({"4, 79, 3", "4, 79, 4", "4, '', 4", "4, 9, 4", "200, 79, 4", "2000, 79, 4"})
    void keepsALaterConflictInThePassage(int zeroCount, String text, int level) {
        createMarkedNumber(level, "12" + "0".repeat(zeroCount));
        replaceText(5, 1, text);
        listConflicts();
        fixture.log.failOver(0);
        storeMark(8, 4, 7);
        fixture.log.failOver(0);

        dismissConflict(CONFLICT_ID);
        dismissConflict(8);

        assertOneConflictUntilDismissed();
    }

    @Test
    void keepsAMarkOfTheWholeDocument() {
        createMarkedNumber(FeatureLevel.HIGHEST, "12500");
        replaceText(0, 3, "Owe");
        storeMark(8, 0, 30);

        dismissConflict(CONFLICT_ID);

        assertOneConflictUntilDismissed();
    }

    @Test
    void keepsADistantConflictThatJoinedAtTheQuota() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, "ab ".repeat(500) + "\n");
        for (int index = 0; index < 400; index++) {
            storeMark(index + 1, 3 * index, 3 * index + 2);
        }
        storeMark(401, 1230, 1232);

        dismissConflict(400);

        assertThat(listConflicts())
                .hasSize(400)
                .last()
                .extracting(Conflict::end)
                .isEqualTo(1232);
    }

    @Test
    void keepsAConflictThatWasMovedIntoThePassage() {
        createMarkedNumber(FeatureLevel.HIGHEST, "12500 and 300500 or");
        dismissConflict(CONFLICT_ID);
        storeMark(8, 4, 13);
        storeMark(9, 14, 20);
        replaceText(14, 9, "");
        replaceText(10, 0, "300500 or");
        assertThat(listConflicts()).hasSize(1);

        dismissConflict(8);

        assertOneConflictUntilDismissed();
    }

    @Test
    void endsAConflictThatOnlyItsOtherUserHasReportedSince() {
        createMarkedNumber(FeatureLevel.HIGHEST, "12500");
        replaceText(0, 3, "Owe");
        storeMark(8, 4, 9);

        dismissConflict(CONFLICT_ID);

        assertThat(listConflicts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void keepsAConflictThatReopenedBeforeItsRetractionArrived(int level) {
        createMarkedNumber(level, "400250");
        replaceText(7, 3, "");
        replaceText(7, 0, "250");
        listConflicts();
        fixture.log.failOver(0);

        gateway.call(DOCUMENT_ID, RETRACTION);

        assertOneConflictUntilDismissed();
    }

    @Test
    void ignoresALateAttemptOfARetraction() {
        createMarkedNumber(FeatureLevel.HIGHEST, "400250");
        var request = new DocumentRequest.Keyed(new RequestKey(1, 2), RETRACTION.toBytes());
        replaceText(7, 3, "");
        gateway.call(DOCUMENT_ID, request);
        assertThat(listConflicts()).isEmpty();
        replaceText(7, 0, "250");
        replaceText(5, 1, "1");
        fixture.log.failOver(0);

        assertThat(gateway.call(DOCUMENT_ID, request)).isEqualTo(new DocumentResponse.Committed(0));

        assertOneConflictUntilDismissed();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void retractsAConflictAgainThatAnUndoHasReopenedAndReported(int zeroCount) {
        String restoredText = "25" + "0".repeat(zeroCount);
        createMarkedNumber(FeatureLevel.HIGHEST, "400" + restoredText);
        for (int cycle = 0; cycle < 3; cycle++) {
            replaceText(7, restoredText.length(), "");
            gateway.call(DOCUMENT_ID, RETRACTION);
            assertThat(listConflicts()).isEmpty();
            replaceText(7, 0, restoredText);
            storeMark(8 + cycle, 4, 7 + restoredText.length());
            assertThat(listConflicts()).extracting(Conflict::id).containsExactly(CONFLICT_ID);
        }
    }

    @Test
    void retractsAConflictWhoseSecondReportFollowsTheRedo() {
        createMarkedNumber(FeatureLevel.HIGHEST, "400250");
        long reportedSeq = seq + 1;
        replaceText(0, 3, "Owe");
        replaceText(7, 0, " or ");
        var report = new Conflict(8, reportedSeq, 4, 10, List.of("alice", "bob"), List.of());
        // Only the report of a user who has edited follows its text.
        gateway.acceptsParts = true;
        gateway.user = "user";
        gateway.call(DOCUMENT_ID, new DocumentRequest.StoreConflict(report));

        gateway.call(DOCUMENT_ID, RETRACTION);

        assertThat(listConflicts()).isEmpty();
    }

    /** The check of the fused word waits for further keys, and those of the number wait behind it. */
    @ParameterizedTest
    @CsvSource({"false, 24, 30, 1", "true, 24, 30, 2", "false, 31, 34, 2"})
    void dropsOnlyTheDelayedMarkOfTheDismissedConflict(
            boolean hasLaterCollision, int start, int end, int expectedCount) {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, "The Lessor has to pay 250 USD now\n");
        gateway.subscribe(DOCUMENT_ID);
        submitCollision(Delta.insertAt(10, "s"), Delta.insertAt(10, "s"));
        submitCollision(createReplacement(24, 3, "300"), createReplacement(24, 3, "500"));
        storeMark(CONFLICT_ID, start, end);
        if (hasLaterCollision) {
            submitCollision(createReplacement(25, 1, "7"), createReplacement(25, 1, "9"));
        }

        dismissConflict(CONFLICT_ID);

        assertThat(listConflicts()).hasSize(expectedCount);
    }

    private void submitCollision(Delta first, Delta second) {
        gateway.submitEdit("a" + seq, 1, seq, first, new byte[0]);
        gateway.submitEdit("b" + seq, 1, seq, second, new byte[0]);
        seq += 2;
        fixture.runForMillis(100);
    }

    private static Delta createReplacement(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }

    private void assertOneConflictUntilDismissed() {
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", seq))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
        fixture.log.failOver(0);
        assertThat(listConflicts()).hasSize(1);
        dismissConflict(listConflicts().get(0).id());
        assertThat(listConflicts()).isEmpty();
    }

    private void createMarkedNumber(int level, String number) {
        fixture.clusterLevel.raiseTo(level);
        gateway.createDocument(DOCUMENT_ID, "Pay " + number + " now, and the rest in May.\n");
        storeMark(CONFLICT_ID, 4, 4 + number.length());
    }

    private void replaceText(int index, int length, String text) {
        Delta edit = createReplacement(index, length, text);
        assertThat(gateway.call(DOCUMENT_ID, FakeGateway.createEdit("c", seq, seq, edit)))
                .isEqualTo(new DocumentResponse.Committed(++seq));
    }

    private void storeMark(long conflictId, int start, int end) {
        var conflict = new Conflict(conflictId, seq, start, end, List.of("alice", "bob"), List.of());
        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.StoreConflict(conflict)))
                .isInstanceOf(DocumentResponse.Committed.class);
    }

    private void dismissConflict(long conflictId) {
        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(conflictId)))
                .isInstanceOf(DocumentResponse.Committed.class);
    }

    private List<Conflict> listConflicts() {
        return ((DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts("")))
                .conflicts();
    }
}
