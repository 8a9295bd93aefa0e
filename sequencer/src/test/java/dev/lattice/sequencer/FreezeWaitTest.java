package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients edit while a freeze of the latest version waits. */
class FreezeWaitTest {
    private static final String TEXT = "Pay 250 now or never\nNotes\n";
    private static final byte[] ANNOUNCEMENT = new Original(1, 0, List.of()).toBytes();

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private String documentId = "";
    private int documentCount;

    /** Each client lacks the previous entry, so each may report a conflict. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void savesEveryEditAtOnceAndTimesOutWhileClientsKeepChangingAdjacentWordsConcurrently(int featureLevel) {
        createDocument(featureLevel);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a "));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(0, "b "));
        fixture.runForMillis(100);
        long freezeId = requestFreeze();
        for (int index = 0; index < 20; index++) {
            fixture.runForMillis(950);
            gateway.submitEdit("c" + index, 1, 2 + index, Delta.insertAt(0, (char) ('c' + index) + " "));
            fixture.runForMillis(50);
            assertThat(gateway.listStreamedEntries()).hasSize(3 + index);
        }

        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(gateway.awaitResponse(requestFreeze())).isInstanceOf(DocumentResponse.Frozen.class);
    }

    /** The announcement delays the freeze, and its client then marks another word or nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freezesAnAcceptedConflictUnlessAnotherIsMarked(boolean hasLateMark) {
        createDocument(4);
        storeMark(1, 4, 7);
        gateway.submitEdit("b", 1, 1, Delta.insertAt(12, "y "));
        gateway.submitEdit("a", 1, 1, Delta.insertAt(TEXT.length() - 1, "x"), ANNOUNCEMENT);
        fixture.runForMillis(100);
        long freezeId = requestFreezeAccepting(1);
        fixture.runForMillis(1000);
        assertThat(gateway.hasResponse(freezeId)).isFalse();

        if (hasLateMark) {
            var mark = new Conflict(2, 3, 23, 29, List.of("user"), List.of());
            gateway.call(documentId, new DocumentRequest.StoreConflict(mark));
            assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
        } else {
            assertThat(gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
        }
    }

    @Test
    void refusesAnAcceptedConflictThatALaterOneHasJoined() {
        createDocument(4);
        storeMark(1, 4, 7);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(11, "x"));
        fixture.runForMillis(100);
        var mark = new Conflict(2, 2, 4, 12, List.of("other"), List.of());
        gateway.call(documentId, new DocumentRequest.StoreConflict(mark));

        assertThat(getErrorCode(gateway.awaitResponse(requestFreezeAccepting(1))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void freezesAnAcceptedConflictWhileAClientTypesElsewhere() {
        createDocument(4);
        storeMark(1, 4, 7);
        long freezeId = requestFreezeAccepting(1);
        for (int index = 0; index < 50 && !gateway.hasResponse(freezeId); index++) {
            gateway.submitEdit("a", index + 1, index + 1, Delta.insertAt(TEXT.length() - 1 + index, "x"));
            fixture.runForMillis(100);
        }

        assertThat(gateway.hasResponse(freezeId)).isTrue();
        assertThat(gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    /** In each turn, a client types {@code keys} before "now", with "<" for Backspace. */
    @ParameterizedTest
    @CsvSource({
        "3, 'word ', 3000, true",
        "4, 'word ', 3000, true",
        "4, 'word ', 600, true",
        "4, 'worf<d ', 3000, true",
        "4, x, 3000, true",
        "4, x, 2000, false",
        "4, 'worf<d ', 1000, true",
        "4, 'x<word ', 1000, true",
        "4, ' worf<d', 1000, true",
        "4, 'xy<', 1000, false"
    })
    void freezesWhileTwoClientsTakeTurnsUnlessOneMayReportTheOthersChange(
            int featureLevel, String keys, int pauseMillis, boolean expectsFreeze) {
        createDocument(featureLevel);
        long[] clientSeqs = new long[2];
        long seq = 1;
        int index = TEXT.indexOf("now");
        long freezeId = 0;
        for (int turn = 0; freezeId == 0 || !gateway.hasResponse(freezeId); turn++) {
            for (int keyIndex = 0; keyIndex < keys.length(); keyIndex++) {
                char key = keys.charAt(keyIndex);
                Delta edit = key == '<' ? replaceText(--index, 1, "") : Delta.insertAt(index++, "" + key);
                gateway.submitEdit("c" + turn % 2, ++clientSeqs[turn % 2], seq++, edit);
                fixture.runForMillis(100);
            }
            freezeId = turn == 1 ? requestFreeze() : freezeId;
            fixture.runForMillis(pauseMillis);
        }

        assertThat(gateway.awaitResponse(freezeId))
                .isInstanceOf(expectsFreeze ? DocumentResponse.Frozen.class : DocumentResponse.Failure.class);
    }

    /** Entries 2 and 3 delay the freeze by 4 s. Its next entries are sequential, and their client marks them after that. */
    @ParameterizedTest
    @ValueSource(strings = {"continued word", "replaced selection", "queued edit", "late edit"})
    void waitsForTheMarkOfASequentialEdit(String cause) {
        createDocument(3);
        gateway.submitEdit("c", 1, 1, Delta.insertAt(TEXT.length() - 1, " c"));
        gateway.submitEdit("d", 1, 1, Delta.insertAt(TEXT.length() - 1, " d"));
        fixture.runForMillis(100);
        long freezeId = requestFreeze();
        fixture.runForMillis(cause.equals("queued edit") ? 3000 : 1300);
        Delta firstEdit = switch (cause) {
            case "continued word" -> Delta.insertAt(8, "no ");
            case "queued edit" -> Delta.insertAt(TEXT.indexOf("never") + 2, "v");
            default -> Delta.EMPTY;
        };
        gateway.submitEdit("a", 1, 3, firstEdit);
        fixture.runForMillis(cause.equals("queued edit") ? 200 : 1000);
        gateway.submitEdit("b", 1, 4, replaceText(8, cause.equals("replaced selection") ? 4 : 0, "not "));
        fixture.runForMillis(500);
        Delta secondEdit = switch (cause) {
            case "continued word" -> Delta.insertAt(14, "t");
            case "late edit" -> Delta.insertAt(8, "not ");
            default -> Delta.insertAt(12, "not ");
        };
        gateway.submitEdit("a", 2, cause.equals("late edit") ? 4 : 5, secondEdit);
        fixture.runForMillis(3000);

        storeMark(6, 8, 15);

        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void freezesWhileATypistPressesBackspaceThroughAGatewayWithoutAnnouncements() {
        createDocument(3);
        downgradeGateway();
        gateway.submitEdit("b", 1, 1, Delta.insertAt(TEXT.length() - 1, "x"));
        fixture.runForMillis(11_000);
        gateway.submitEdit("a", 1, 2, replaceText(5, 1, ""));
        fixture.runForMillis(100);

        assertFreezesAtOnce();
    }

    @Test
    @ExpectedToFail(value = "The first key of a run may be an undo", withExceptions = AssertionError.class)
    void freezesWhileClientsWithoutAnnouncementsKeepStartingRuns() {
        createDocument(3);
        downgradeGateway();
        long freezeId = 0;
        for (int turn = 0; turn < 8; turn++) {
            gateway.submitEdit("c" + turn % 2, 1 + turn / 2, 1 + turn, Delta.insertAt(0, "word "));
            freezeId = turn == 1 ? requestFreeze() : freezeId;
            fixture.runForMillis(3000);
        }

        assertThat(gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @Test
    void waitsForNoAnnouncementOfTheOnlyAuthor() {
        createDocument(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a"), ANNOUNCEMENT);
        gateway.submitEdit("a", 2, 1, Delta.insertAt(0, "a"), ANNOUNCEMENT);
        fixture.runForMillis(100);

        assertFreezesAtOnce();
    }

    @Test
    void assumesNoUndoAtLevel3IfTheGatewayAddsAnnouncements() {
        createDocument(3);
        gateway.submitEdit("b", 1, 1, Delta.insertAt(TEXT.length() - 1, "x"));
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a"));
        fixture.runForMillis(100);

        assertFreezesAtOnce();
    }

    @Test
    void savesAnEditWhileTheScanOfAFreezeIsStalled() {
        createDocument(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a"));
        gateway.submitEdit("a", 2, 1, Delta.insertAt(1, "a"));
        fixture.runForMillis(100);
        fixture.disk.setStalled(true);
        long freezeId = requestFreeze();
        fixture.runForMillis(100);

        gateway.submitEdit("a", 3, 3, Delta.insertAt(2, "a"));
        fixture.runForMillis(50);

        assertThat(gateway.listStreamedEntries()).hasSize(3);
        fixture.disk.setStalled(false);
        assertThat(((DocumentResponse.Frozen) gateway.awaitResponse(freezeId)).seq())
                .isEqualTo(4);
    }

    @Test
    void waitsForTheOriginalOfTheFirstOfTwoAnnouncingClients() {
        createDocument(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "300"));
        fixture.runForMillis(20_000);
        gateway.submitEdit("b", 1, 2, Delta.insertAt(7, "500"), ANNOUNCEMENT);
        fixture.runForMillis(50);
        gateway.submitEdit("c", 1, 3, Delta.insertAt(TEXT.length(), "x"), ANNOUNCEMENT);
        fixture.runForMillis(50);
        long freezeId = requestFreeze();
        fixture.runForMillis(500);

        gateway.submitEdit("b", 2, 4, Delta.EMPTY, Originals.encodeEdit(1, 1, replaceText(4, 3, "500")));

        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    /** Neither the client nor the gateway of release 0.3.0 announces the mark. */
    @ParameterizedTest
    @CsvSource({
        "3, false, false",
        "3, false, true",
        "3, true, false",
        "3, true, true",
        "4, true, false",
        "4, true, true"
    })
    void waitsForTheMarkOfAnUndo(int featureLevel, boolean isAnnounced, boolean changesOwner) {
        createDocument(featureLevel);
        if (!isAnnounced) {
            downgradeGateway();
        }
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "400"));
        fixture.runForMillis(20_000);
        gateway.submitEdit("b", 1, 2, Delta.insertAt(7, "250"), isAnnounced ? ANNOUNCEMENT : new byte[0]);
        fixture.runForMillis(50);
        if (changesOwner) {
            fixture.log.failOver(0);
        }
        long freezeId = requestFreeze();
        fixture.runForMillis(3000);

        storeMark(3, 4, 10);

        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void neitherChecksAnAnnouncementNorWaitsForAnExpiredOne() {
        createDocument(FeatureLevel.HIGHEST);
        gateway.submitEdit("b", 1, 1, Delta.insertAt(TEXT.length() - 1, "x"));
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a"), ANNOUNCEMENT);
        gateway.submitEdit("a", 2, 1, Delta.insertAt(0, "a"), ANNOUNCEMENT);
        fixture.runForMillis(11_000);

        long freezeId = requestFreeze();
        fixture.runForMillis(100);

        assertThat(gateway.hasResponse(freezeId)).isTrue();
        assertThat(fixture.getMetric("conflict.checks")).isZero();
    }

    /** Each trial sends the edit at another time during the reads of the freeze. */
    @ParameterizedTest
    @ValueSource(strings = {"collision", "announcement", "original", "keystroke", "paste"})
    void freezesNoConflictThatArisesDuringItsReads(String cause) {
        Set<Boolean> outcomes = new HashSet<>();
        for (int delayMillis = 0; delayMillis < 400; delayMillis += 5) {
            fixture.disk.setMaxDelay(Duration.ofMillis(1));
            createDocument(FeatureLevel.HIGHEST);
            Runnable submitEdit = prepareConflict(cause);
            gateway.messages.clear();
            fixture.disk.setMaxDelay(Duration.ofMillis(40));
            long freezeId = requestFreeze();
            fixture.runForMillis(delayMillis);

            submitEdit.run();
            fixture.runForMillis(1000);

            boolean isSaved = gateway.listMessages(OwnerMessage.Rejected.class).isEmpty();
            boolean isFrozen =
                    gateway.hasResponse(freezeId) && gateway.awaitResponse(freezeId) instanceof DocumentResponse.Frozen;
            assertThat(isFrozen).as("delayMillis=%d", delayMillis).isNotEqualTo(isSaved);
            outcomes.add(isSaved);
        }
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    /** Logs entries 2 to 4, of which only 4 is recent. Returns the submission of an edit that needs a report or reopens a mark. */
    private Runnable prepareConflict(String cause) {
        if (cause.equals("keystroke") || cause.equals("paste")) {
            storeMark(1, 4, 7);
        }
        Delta firstEdit = switch (cause) {
            case "keystroke" -> replaceText(4, 3, "25");
            case "paste" -> Delta.builder().delete(12).build();
            default -> Delta.insertAt(TEXT.length() - 1, ":");
        };
        gateway.submitEdit("b", 1, 1, firstEdit, new byte[0]);
        fixture.runForMillis(100);
        gateway.submitEdit("a", 1, 2, cause.equals("original") ? replaceText(4, 3, "300") : Delta.EMPTY);
        fixture.runForMillis(7000);
        gateway.submitEdit("a", 2, 3, Delta.insertAt(14, "x"));
        fixture.runForMillis(500);
        return switch (cause) {
            case "collision" -> () -> gateway.submitEdit("b", 2, 4, Delta.insertAt(15, "y"));
            case "announcement" -> () -> gateway.submitEdit("b", 2, 4, Delta.insertAt(0, "y"), ANNOUNCEMENT);
            case "original" ->
                () -> gateway.submitEdit(
                        "b", 2, 4, Delta.insertAt(7, "500"), Originals.encodeEdit(2, 2, replaceText(4, 3, "500")));
            case "keystroke" -> () -> gateway.submitEdit("b", 2, 4, Delta.insertAt(6, "0"), new byte[0]);
            default -> () -> gateway.submitEdit("b", 2, 4, Delta.insertAt(3, "Pay 250 now "), new byte[0]);
        };
    }

    private long requestFreezeAccepting(long conflictId) {
        return gateway.sendRequest(documentId, new DocumentRequest.Freeze("admin", 0, true, "", List.of(conflictId)));
    }

    private void createDocument(int featureLevel) {
        fixture.clusterLevel.raiseTo(featureLevel);
        documentId = "contract-" + ++documentCount;
        gateway.createDocument(documentId, TEXT);
        gateway.subscribe(documentId);
    }

    private void downgradeGateway() {
        var identity = new GatewayIdentity("gateway", "", "", new NodeRelease("0.3.0", 3), "");
        gateway.sendMessage(new GatewayMessage.Hello(identity, List.of()));
    }

    private void assertFreezesAtOnce() {
        long freezeId = requestFreeze();
        fixture.runForMillis(100);
        assertThat(gateway.hasResponse(freezeId)).isTrue();
        assertThat(gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    private long requestFreeze() {
        return gateway.sendRequest(documentId, new DocumentRequest.Freeze("admin", 0));
    }

    private void storeMark(long seq, int start, int end) {
        var mark = new Conflict(1, seq, start, end, List.of("user"), List.of());
        gateway.call(documentId, new DocumentRequest.StoreConflict(mark));
    }

    private static Delta replaceText(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }
}
