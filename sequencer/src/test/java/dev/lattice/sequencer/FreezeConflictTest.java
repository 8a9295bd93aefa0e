package dev.lattice.sequencer;

import static dev.lattice.sequencer.ConflictFixture.DOCUMENT_ID;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.ConflictFixture.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A freeze seals no conflict that its caller has not accepted, and waits for nothing but the check. */
class FreezeConflictTest {
    @ParameterizedTest
    @EnumSource
    void freezesOnlyAfterAResolutionOrOnRequest(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        assertThat(getErrorCode(fixture.freezeDocument(0))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
        assertThat(fixture.call(new DocumentRequest.Freeze("admin", 3, false)))
                .isInstanceOf(DocumentResponse.Frozen.class);
        assertThat(getErrorCode(fixture.storeMark(7, 0, 3))).isEqualTo(ErrorCode.FORBIDDEN);

        fixture = ConflictFixture.createWithConflict(channel);
        fixture.replaceText("carol", 3, "300500", "500");
        assertThat(fixture.freezeDocument(4)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @ParameterizedTest
    @EnumSource
    void freezesAnAcceptedConflictUnlessALaterCollisionHasJoinedIt(Channel channel) {
        var fixture = ConflictFixture.createWithConflict(channel);
        long firstId = fixture.getOnlyConflict().id();
        fixture.replaceText("carol", 3, "3[0]0500", "7");
        fixture.replaceText("dave", 3, "3[0]0500", "9");
        assertThat(getErrorCode(fixture.call(createAcceptingFreeze(firstId)))).isEqualTo(ErrorCode.OPEN_CONFLICTS);

        long secondId = fixture.getOnlyConflict().id();
        fixture.replaceText("carol", 5, "now[]", ".");

        assertThat(fixture.call(createAcceptingFreeze(secondId))).isInstanceOf(DocumentResponse.Frozen.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAFreezeOfAVersionThatWasFrozenWithItsConflict(boolean failsOver) {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        var acceptingFreeze = createAcceptingFreeze(fixture.getOnlyConflict().id());
        DocumentResponse frozen = fixture.call(acceptingFreeze);
        if (failsOver) {
            fixture.failOver();
        }

        assertThat(getErrorCode(fixture.freezeDocument(3))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
        assertThat(fixture.call(acceptingFreeze)).isEqualTo(frozen).isInstanceOf(DocumentResponse.Frozen.class);
    }

    /** The mark waits for the first round, or for the interval after a round. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 30"})
    void refusesAFreezeThatFollowsAQueuedMark(boolean followsRound, int delayMillis) {
        var fixture = new ConflictFixture("Pay 250 now");
        if (followsRound) {
            fixture.dismissConflict(1);
        }
        long markId = fixture.gateway.sendRequest(DOCUMENT_ID, ConflictFixture.createMarkRequest(7, 1, 4, 7));
        fixture.node.runForMillis(delayMillis);

        DocumentResponse freeze = fixture.freezeDocument(1);

        assertThat(fixture.gateway.awaitResponse(markId)).isInstanceOf(DocumentResponse.Committed.class);
        assertThat(getErrorCode(freeze)).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void refusesAFreezeDuringWhoseRoundAMarkArrives() {
        var fixture = new ConflictFixture("Pay 250 now");
        fixture.storeMark(1, 4, 7);
        fixture.dismissConflict(1);
        fixture.node.runForMillis(1000);
        fixture.node.disk.setMaxDelay(Duration.ofMillis(50));
        long freezeId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 1));

        assertThat(fixture.storeMark(7, 4, 7)).isInstanceOf(DocumentResponse.Committed.class);
        assertThat(getErrorCode(fixture.gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void refusesAFreezeOfTheLatestVersionThatFollowsAnUncommittedUndo() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        Address removed = fixture.replaceText("carol", 3, "300500", "700");
        fixture.node.runForMillis(2000);
        fixture.log.commitsEntries = false;
        fixture.sendEdit(
                "carol",
                4,
                ConflictFixture.createReplacement(4, 3, "300500"),
                References.fromSources(List.of(new Declaration.Source(0, false, removed))));
        fixture.node.runForMillis(50);
        long freezeId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.node.runForMillis(50);
        fixture.log.commitsEntries = true;

        assertThat(getErrorCode(fixture.gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void refusesRequestsWhoseCheckStallsAndDoesNotFreezeLater() {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        fixture.replaceText("carol", 3, "300500", "700");
        fixture.log.commitsEntries = false;
        fixture.node.runForMillis(2000);
        long freezeId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        long listId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.ListConflicts(""));
        fixture.node.runForMillis(12_000);

        assertThat(List.of(freezeId, listId))
                .map(id -> getErrorCode(fixture.gateway.awaitResponse(id)))
                .containsOnly(ErrorCode.OVERLOADED);
        fixture.log.commitsEntries = true;
        fixture.node.runForMillis(1000);
        fixture.replaceText("carol", 4, "700", "800");
        assertThat(fixture.readMarkedText()).isEqualTo("Pay 800 now");
    }

    /** An edit arrives in every millisecond, so no round ends at the last entry unless edits are held. */
    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void freezesTheLatestVersionOfABusyDocument(int diskDelayMillis) {
        var fixture = ConflictFixture.createWithConflict(Channel.DECLARED_STREAM);
        fixture.replaceText("carol", 3, "300500", "700");
        fixture.node.disk.setMaxDelay(Duration.ofMillis(diskDelayMillis));

        long freezeId = 0;
        for (int millis = 0; millis < 600 + 6 * diskDelayMillis && !fixture.gateway.hasResponse(freezeId); millis++) {
            fixture.submitBytes("typist", fixture.getSeq(), Delta.insertAt(11, " "), new byte[0], new byte[0]);
            fixture.node.runForMillis(1);
            freezeId = millis == 500
                    ? fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0))
                    : freezeId;
        }

        assertThat(fixture.gateway.hasResponse(freezeId)).isTrue();
        assertThat(fixture.gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    /** The collision arrives at each moment of the freeze. Either it is rejected, or the freeze is refused and every held edit is saved. */
    @ParameterizedTest
    @EnumSource(names = {"DECLARED_STREAM", "STREAM_AT_LEVEL_4"})
    void freezesNoConflictThatArisesDuringItsRounds(Channel channel) {
        List<Boolean> outcomes = new ArrayList<>();
        for (int delayMillis = 0; delayMillis < 100; delayMillis += 2) {
            var fixture = new ConflictFixture(delayMillis, channel, "Pay 250 now");
            fixture.dismissConflict(1);
            fixture.replaceText("alice", 1, "250", "300");
            fixture.node.disk.setMaxDelay(Duration.ofMillis(20));
            long freezeId = fixture.gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
            for (int millis = 0; millis < 100; millis++) {
                if (millis == delayMillis) {
                    fixture.sendEdit("bob", 1, ConflictFixture.createReplacement(4, 3, "500"), References.NONE);
                }
                fixture.sendEdit("typist-" + millis, 2, Delta.EMPTY, References.NONE);
                fixture.node.runForMillis(1);
            }
            boolean isFrozen = fixture.gateway.awaitResponse(freezeId) instanceof DocumentResponse.Frozen;
            fixture.node.runForMillis(500);

            assertThat(fixture.readMarkedText()).isEqualTo(isFrozen ? "Pay 300 now" : "Pay <300500> now");
            assertThat(isFrozen || fixture.getSeq() == 103).isTrue();
            outcomes.add(isFrozen);
        }
        assertThat(outcomes).contains(true, false);
    }

    private static DocumentRequest createAcceptingFreeze(long conflictId) {
        return new DocumentRequest.Freeze("admin", 0, true, "", List.of(conflictId), false);
    }
}
