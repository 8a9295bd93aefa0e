package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.OwnerMessage.Rejected;
import dev.lattice.protocol.link.OwnerMessage.Resend;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StreamEditTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void openDocument() {
        gateway.createDocument(DOCUMENT_ID, "ab😀\n");
        gateway.subscribe(DOCUMENT_ID);
    }

    @Test
    void transformsPipelinedEditThroughBridge() {
        submitAndWait("other", 1, 1, Delta.insertAt(1, "O"));
        submitAndWait("typist", 1, 1, Delta.insertAt(0, "123"));
        submitAndWait("typist", 2, 1, Delta.insertAt(2, "X"));
        submitAndWait("typist", 3, 1, Delta.insertAt(6, "Y"));

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("12X3aObY😀\n");
    }

    @Test
    void transformsEntryByEntry() {
        submitAndWait("other", 1, 1, Delta.insertAt(1, "X"));
        submitAndWait("other", 2, 2, Delta.deleteAt(0, 1));
        submitAndWait("typist", 1, 1, Delta.insertAt(0, "C"));

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("CXb😀\n");
    }

    @Test
    void logsEditThatTransformsToNothing() {
        submitAndWait("other", 1, 1, Delta.deleteAt(0, 1));
        submitAndWait("typist", 1, 1, Delta.deleteAt(0, 1));

        Entry entry = gateway.listStreamedEntries().get(1);
        assertThat(entry.clientId()).isEqualTo("typist");
        assertThat(DeltaCodec.decode(entry.delta())).isEqualTo(Delta.EMPTY);
    }

    @Test
    void asksForResendWhenTakeoverDiscardedBridge() {
        submitAndWait("other", 1, 1, Delta.insertAt(1, "O"));
        submitAndWait("typist", 1, 1, Delta.insertAt(0, "123"));
        failOver(0);

        gateway.submitEdit("typist", 2, 1, Delta.insertAt(2, "X"));

        assertThat(gateway.takeMessage(Resend.class))
                .extracting(Resend::attempt, Resend::minBaseSeq)
                .containsExactly(7L, 3L);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("123aOb😀\n");
    }

    @Test
    void asksForResendWhenBridgeStartsAfterBaseSeq() {
        submitAndWait("other", 1, 1, Delta.insertAt(0, "O"));
        submitAndWait("typist", 1, 2, Delta.insertAt(1, "1"));

        gateway.submitEdit("typist", 2, 1, Delta.insertAt(1, "2"));

        assertThat(gateway.takeMessage(Resend.class).minBaseSeq()).isEqualTo(3);
    }

    @Test
    void revealsNoUncommittedNumber() {
        fixture.log.hasQuorum = false;
        submitAndWait("typist", 1, 1, Delta.insertAt(0, "1"));
        gateway.submitEdit("typist", 3, 1, Delta.insertAt(2, "3"));

        assertThat(gateway.takeMessage(Resend.class).minBaseSeq()).isEqualTo(1);
        assertThat(fixture.log.getUncommittedCount()).isEqualTo(1);
        assertThat(gateway.listStreamedEntries()).isEmpty();
    }

    @Test
    void ignoresDuplicateAfterFailoverWhetherAppliedOrNot() {
        submitAndWait("stored", 1, 1, Delta.insertAt(0, "S"));
        fixture.runForMillis(1000);
        fixture.log.appliesEntries = false;
        fixture.log.hasQuorum = false;
        submitAndWait("inherited", 1, 2, Delta.insertAt(0, "I"));
        submitAndWait("lost", 1, 2, Delta.insertAt(0, "L"));
        failOver(1);
        gateway.messages.clear();

        submitAndWait("stored", 1, 1, Delta.insertAt(0, "S"));
        submitAndWait("inherited", 1, 2, Delta.insertAt(0, "I"));
        submitAndWait("lost", 1, 3, Delta.insertAt(1, "L"));

        assertThat(gateway.listStreamedEntries()).extracting(Entry::clientId).containsExactly("lost");
        assertThat(gateway.listMessages(Resend.class)).isEmpty();
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("ILSab😀\n");
    }

    @Test
    void remembersIdleClientsUntilTheirRowsAreStoredAndThenReadsThemAgain() {
        int clientCount = 200;
        fixture.log.appliesEntries = false;
        for (int round = 0; round < 3; round++) {
            for (int index = 0; index < clientCount; index++) {
                gateway.submitEdit("client-" + index, 1, 1 + Math.min(round, 1) * clientCount, Delta.insertAt(0, "x"));
            }
            fixture.log.appliesEntries = round > 0;
            fixture.runForMillis(20_000);
        }

        assertThat(gateway.listStreamedEntries()).hasSize(clientCount);
        assertThat(fixture.getMetric("active.bytes")).isBetween(1L, 40_000L);
    }

    @Test
    void separatesEqualClientIdsOfTwoUsers() {
        submitAndWait("shared", 1, 1, Delta.insertAt(0, "1"));
        var request = new DocumentRequest.SubmitEdit(
                "another user", "shared", 1, 2, DeltaCodec.encode(Delta.insertAt(0, "2")));

        assertThat(gateway.call(DOCUMENT_ID, request)).isEqualTo(new DocumentResponse.Committed(3));
    }

    @Test
    void reportsRejectionOnlyOnceClosureHasCommitted() {
        fixture.log.hasQuorum = false;
        submitAndWait("typist", 1, 1, Delta.insertAt(0, "1"));
        submitAndWait("typist", 2, 1, Delta.insertAt(99, "2"));
        submitAndWait("typist", 3, 1, Delta.insertAt(0, "3"));
        assertThat(gateway.listMessages(Rejected.class)).isEmpty();

        fixture.log.hasQuorum = true;

        assertThat(gateway.takeMessage(Rejected.class))
                .extracting(Rejected::code, Rejected::clientId, Rejected::lastClientSeq, Rejected::lastSeq)
                .containsExactly(ErrorCode.INVALID_DELTA, "typist", 1L, 2L);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("1ab😀\n");
    }

    @Test
    void keepsClientClosedAfterFailoverWhenDelayedDuplicateHasBecomeValid() {
        Delta edit = Delta.insertAt(9, "X");
        submitAndWait("typist", 1, 2, edit);
        assertThat(gateway.takeMessage(Rejected.class).code()).isEqualTo(ErrorCode.FUTURE_SEQ);
        submitAndWait("other", 1, 1, Delta.insertAt(0, "0123456789"));

        for (int failoverCount = 0; failoverCount < 2; failoverCount++) {
            failOver(0);
            gateway.submitEdit("typist", 1, 2, edit);
            assertThat(gateway.takeMessage(Rejected.class).code()).isEqualTo(ErrorCode.FUTURE_SEQ);
            fixture.runForMillis(1000);
        }
        assertThat(gateway.readContent(DOCUMENT_ID, 0).seq()).isEqualTo(2);
    }

    @Test
    void keepsClientOpenAfterOverload() {
        fixture.log.admitsEntries = false;
        gateway.submitEdit("typist", 1, 1, Delta.insertAt(0, "1"));
        assertThat(gateway.takeMessage(Resend.class).retryAfterMillis()).isPositive();

        fixture.log.admitsEntries = true;
        submitAndWait("typist", 1, 1, Delta.insertAt(0, "1"));

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("1ab😀\n");
    }

    static Stream<Arguments> listInvalidEdits() {
        byte[] validDelta = DeltaCodec.encode(Delta.insertAt(0, "X"));
        return Stream.of(
                Arguments.of(
                        1,
                        1,
                        HexFormat.of().parseHex("020a0958"),
                        ErrorCode.INVALID_DELTA), // A delete before its insert.
                Arguments.of(1, 1, HexFormat.of().parseHex("ffff"), ErrorCode.INVALID_DELTA),
                Arguments.of(1, 1, new byte[0], ErrorCode.INVALID_DELTA),
                Arguments.of(1, 1, DeltaCodec.encode(Delta.insertAt(3, "X")), ErrorCode.INVALID_DELTA),
                Arguments.of(1, 1, DeltaCodec.encode(Delta.insertAt(6, "X")), ErrorCode.INVALID_DELTA),
                Arguments.of(1, 1, DeltaCodec.encode(Delta.insertAt(1_000_000_000, "X")), ErrorCode.INVALID_DELTA),
                Arguments.of(1, 1, DeltaCodec.encode(Delta.deleteAt(4, 1)), ErrorCode.SCHEMA_VIOLATION),
                Arguments.of(1, 1, DeltaCodec.encode(Delta.insertAt(0, "\r")), ErrorCode.SCHEMA_VIOLATION),
                Arguments.of(1, 1, new byte[Limits.MAX_EDIT_BYTES + 1], ErrorCode.EDIT_TOO_LARGE),
                Arguments.of(1, Long.MAX_VALUE, validDelta, ErrorCode.FUTURE_SEQ),
                Arguments.of(1, 0, validDelta, ErrorCode.MALFORMED_REQUEST),
                Arguments.of(0, 1, validDelta, ErrorCode.MALFORMED_REQUEST));
    }

    @ParameterizedTest(name = "{index}: {3}")
    @MethodSource("listInvalidEdits")
    void rejectsInvalidEditAndChangesNothing(long clientSeq, long baseSeq, byte[] delta, ErrorCode expectedCode) {
        submitAndWait("other", 1, 1, Delta.insertAt(0, "1"));

        gateway.submitBytes("typist", clientSeq, baseSeq, delta);

        assertThat(gateway.takeMessage(Rejected.class).code()).isEqualTo(expectedCode);
        submitAndWait("other", 2, 2, Delta.insertAt(1, "2"));
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("12ab😀\n");
        assertThat(gateway.listStreamedEntries()).hasSize(2);
    }

    private void submitAndWait(String clientId, long clientSeq, long baseSeq, Delta delta) {
        gateway.submitEdit(clientId, clientSeq, baseSeq, delta);
        fixture.runForMillis(30);
    }

    private void failOver(int survivingCount) {
        fixture.log.failOver(survivingCount);
        assertThat(gateway.takeMessage(OwnerMessage.SubscriptionEnded.class).code())
                .isEqualTo(ErrorCode.NOT_OWNER);
        gateway.subscribe(DOCUMENT_ID);
    }
}
