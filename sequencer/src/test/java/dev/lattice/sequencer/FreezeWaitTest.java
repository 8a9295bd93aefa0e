package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients edit while a freeze of the latest version waits. */
class FreezeWaitTest {
    private static final String TEXT = "Pay 250 now or never\nNotes\n";
    private static final byte[] ANNOUNCEMENT = new Original(1, 0, List.of()).toBytes();

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private String documentId = "";
    private int documentCount;

    @Test
    void savesEveryEditAtOnceAndTimesOutWhileClientsKeepChangingAdjacentWords() {
        createDocument(FeatureLevel.HIGHEST);
        gateway.submitEdit("a", 1, 1, Delta.insertAt(0, "a "));
        gateway.submitEdit("b", 1, 1, Delta.insertAt(0, "b "));
        fixture.runForMillis(100);
        long freezeId = requestFreeze();
        for (int index = 0; index < 20; index++) {
            fixture.runForMillis(950);
            gateway.submitEdit("c" + index, 1, 3 + index, Delta.insertAt(0, "c "));
            fixture.runForMillis(50);
            assertThat(gateway.listStreamedEntries()).hasSize(3 + index);
        }

        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(gateway.awaitResponse(requestFreeze())).isInstanceOf(DocumentResponse.Frozen.class);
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

    /** At level 3, neither the client nor the gateway announces the mark. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "4, false", "4, true"})
    void waitsForTheMarkOfAnUndo(int featureLevel, boolean changesOwner) {
        createDocument(featureLevel);
        gateway.submitEdit("a", 1, 1, replaceText(4, 3, "400"));
        fixture.runForMillis(20_000);
        gateway.submitEdit("b", 1, 2, Delta.insertAt(7, "250"), featureLevel == 3 ? new byte[0] : ANNOUNCEMENT);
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

    private void createDocument(int featureLevel) {
        fixture.clusterLevel.raiseTo(featureLevel);
        documentId = "contract-" + ++documentCount;
        gateway.createDocument(documentId, TEXT);
        gateway.subscribe(documentId);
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
