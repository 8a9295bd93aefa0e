package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uploads, entries and snapshots that travel in parts, and continue on a later connection. */
class TransferPartsTest {
    private static final String LARGE_TEXT = "x".repeat(50_000);
    private static final byte[] LARGE_DELTA = DeltaCodec.encode(Delta.insertAt(0, LARGE_TEXT));
    private static final int HELD_BYTES = 20_000;

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void refusalOfUploadAnswersLatestAttemptAndPermitsAnotherCopy() {
        FakeConnection client = openClient("alice", "a");
        fixture.first.editDelayNanos = TimeUnit.HOURS.toNanos(1);
        sendPart(client, 7, 0, LARGE_DELTA.length);
        resendUpload(client, 2);
        long connectionId = GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.Submit.class)
                .get(0)
                .connectionId();

        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Resend(id, connectionId, 1, 0, 10));
        fixture.runMillis(50);
        resendUpload(client, 3);

        assertThat(client.received.getAll(ServerMessage.Resend.class))
                .containsExactly(new ServerMessage.Resend(2, 0, 10));
        assertThat(listForwardedAttempts(fixture.first)).containsExactly(1L, 3L);
    }

    @Test
    void uploadIsForwardedAgainToNextOwner() {
        FakeConnection client = openClient("alice", "a");
        fixture.first.editDelayNanos = TimeUnit.HOURS.toNanos(1);
        sendPart(client, 7, 0, LARGE_DELTA.length);

        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(300);
        resendUpload(client, 2);

        assertThat(fixture.getStoredText()).isEqualTo(LARGE_TEXT + "hello\n");
    }

    @Test
    void uploadIsForwardedOnceWhileItsAnswerIsPending() {
        FakeConnection client = openClient("alice", "a");
        fixture.first.editDelayNanos = TimeUnit.SECONDS.toNanos(6);
        sendPart(client, 7, 0, LARGE_DELTA.length);

        for (int attempt = 2; attempt <= 3; attempt++) {
            fixture.runMillis(1_500);
            resendUpload(client, attempt);
        }
        fixture.runMillis(4_000);

        assertThat(listForwardedAttempts(fixture.first)).containsExactly(1L);
        assertThat(client.received.getText()).isEqualTo(LARGE_TEXT + "hello\n");
    }

    @Test
    void openedDoesNotWaitForTheFirstPartOfALargeSnapshot() {
        fixture.first.commitInsert(GatewayFixture.DOCUMENT, LARGE_TEXT);

        FakeConnection client = openClient("alice", "a");

        assertThat(client.sentArrays.get(0))
                .isEqualTo(client.received.getLast(ServerMessage.Opened.class).toBytes());
        assertThat(client.received.getText()).isEqualTo(fixture.getStoredText());
    }

    @Test
    void uploadContinuesOnNewConnectionAndIsSubmittedByItsLastPart() {
        FakeConnection first = openClient("alice", "a");
        sendPart(first, 7, 0, HELD_BYTES);
        first.disconnect();

        FakeConnection second = openClient("alice", "a");
        sendPart(second, 7, 0, 100);
        assertThat(getUploadedBytes(second)).isEqualTo(HELD_BYTES);
        assertThat(fixture.getStoredText()).isEqualTo("hello\n");
        sendPart(second, 7, HELD_BYTES, LARGE_DELTA.length);

        assertThat(fixture.getStoredText()).isEqualTo(LARGE_TEXT + "hello\n");
    }

    @ParameterizedTest
    @CsvSource({"bob, a, 7, 0", "alice, b, 7, 0", "alice, a, 8, 0", "alice, a, 7, 80000"})
    void uploadIsNotContinuedByAnotherUserClientOrIdOrAfterExpiry(
            String user, String clientId, long uploadId, long idleMillis) {
        sendPart(openClient("alice", "a"), 7, 0, HELD_BYTES);
        fixture.runMillis(idleMillis);

        FakeConnection other = openClient(user, clientId);
        sendPart(other, uploadId, HELD_BYTES, LARGE_DELTA.length);

        assertThat(other.received.getErrorCode()).isEqualTo("unavailable");
        assertThat(fixture.getStoredText()).isEqualTo("hello\n");
    }

    @ParameterizedTest
    @CsvSource({"16777217, 0, edit_too_large", "20000, 19999, malformed_request", "100, 0, malformed_request"})
    void refusesInvalidPart(int totalBytes, int offset, String expectedCode) {
        FakeConnection client = openClient("alice", "a");

        client.sendToGateway(
                new ClientMessage.SubmitPart(7, totalBytes, offset, new ClientMessage.Submit(1, 1, 1, new byte[2])));

        assertThat(client.received.getErrorCode()).isEqualTo(expectedCode);
    }

    @Test
    void uploadsAreBoundedForEachUserAndInAllUntilOneStalls() {
        assertThat(startLargestUpload("alice", "a").closed).isFalse();
        assertThat(startLargestUpload("alice", "b").closed).isFalse();
        assertThat(startLargestUpload("alice", "c").received.getErrorCode()).isEqualTo("rate_limited");
        assertThat(startLargestUpload("bob", "a").closed).isFalse();
        assertThat(startLargestUpload("carol", "a").closed).isFalse();
        assertThat(startLargestUpload("dave", "a").received.getErrorCode()).isEqualTo("overloaded");

        fixture.runMillis(10_000);

        assertThat(startLargestUpload("dave", "a").closed).isFalse();
    }

    @Test
    void largeEntryReachesOlderClientWholeAndNewerClientInParts() {
        FakeConnection older = openClient("alice", "a", FeatureLevel.INITIAL, PartialDownload.NONE);
        FakeConnection newer = openClient("bob", "b");

        fixture.first.commitInsert(DOCUMENT, LARGE_TEXT);
        fixture.runMillis(50);

        assertThat(older.received.getAll(ServerMessage.EditsPart.class)).isEmpty();
        assertThat(newer.sentArrays).allMatch(message -> message.length < Limits.PART_BYTES + 100);
        assertThat(newer.received.getText()).isEqualTo(older.received.getText()).isEqualTo(fixture.getStoredText());
    }

    @Test
    void largeEntryContinuesFromTheClientsOffset() {
        FakeConnection first = openClient("alice", "a");
        fixture.first.commitInsert(DOCUMENT, LARGE_TEXT);
        fixture.runMillis(50);
        ServerMessage.Opened opened = first.received.getLast(ServerMessage.Opened.class);
        ServerMessage.EditsPart part =
                first.received.getAll(ServerMessage.EditsPart.class).get(0);
        var partial = new PartialDownload(2, part.totalBytes(), part.part().length, 0, new byte[0]);

        FakeConnection second =
                startOpen("alice", "a", FeatureLevel.HIGHEST, opened.generation(), 1, opened.resumeToken(), partial);
        second.received.page.writeRaw(part.part());
        fixture.runMillis(50);

        assertThat(second.received.entries).usingRecursiveComparison().isEqualTo(first.received.entries);
    }

    @Test
    void partialSnapshotWithSeq0IsIgnored() {
        long generation = fixture.openEditor("alice")
                .received
                .getLast(ServerMessage.Opened.class)
                .generation();
        String historyToken = fixture.createToken("alice", DOCUMENT, Role.EDITOR, true, Duration.ofHours(1));
        FakeConnection logReader = fixture.startOpen(historyToken, generation, 0, new byte[0], false);
        fixture.runMillis(50);
        byte[] resumeToken =
                logReader.received.getLast(ServerMessage.Opened.class).resumeToken();
        var partial = new PartialDownload(0, 100, 10, generation, resumeToken);

        FakeConnection client = startOpen("alice", "a", FeatureLevel.HIGHEST, 0, 0, new byte[0], partial);
        fixture.runMillis(500);

        assertThat(client.received.getAll(ServerMessage.Snapshot.class)).hasSize(1);
    }

    @Test
    void snapshotContinuesAtItsOwnVersionAlthoughTheDocumentHasChanged() {
        FakeConnection first = openLargeSnapshotAndDeleteItsText();
        PartialDownload partial = describeSnapshot(first);
        fixture.first.forcedResponses.add(new DocumentResponse.Content(
                partial.snapshotGeneration(), 2, 0, first.received.snapshot.toByteArray()));

        FakeConnection second = startOpen("alice", "a", FeatureLevel.HIGHEST, 0, 0, new byte[0], partial);
        second.received.snapshot.writeRaw(first.received.snapshot.getBuffer(), 0, HELD_BYTES);
        fixture.runMillis(50);

        assertThat(second.received.getLast(ServerMessage.Opened.class).snapshotOffset())
                .isEqualTo(HELD_BYTES);
        assertThat(fixture.first.requests).contains(new DocumentRequest.ReadContent(2, true));
        assertThat(second.received.getText()).isEqualTo("hello\n");
    }

    @Test
    void anotherUsersTokenRevealsNoPastVersion() {
        PartialDownload partial = describeSnapshot(openLargeSnapshotAndDeleteItsText());

        FakeConnection other = openClient("bob", "b", FeatureLevel.HIGHEST, partial);

        assertThat(other.received.getLast(ServerMessage.Opened.class).snapshotOffset())
                .isZero();
        assertThat(other.received.getAll(ServerMessage.Snapshot.class))
                .map(ServerMessage.Snapshot::seq)
                .containsExactly(3L);
    }

    @Test
    void answersOnlyPingWithIdAlsoBeforeOpen() {
        var connection = new FakeConnection(fixture.core, DOCUMENT, 0);

        connection.sendToGateway(new ClientMessage.Ping());
        connection.sendToGateway(new ClientMessage.Ping(5));

        assertThat(connection.received.messages).containsExactly(new ServerMessage.Pong(5, 0));
    }

    private FakeConnection openLargeSnapshotAndDeleteItsText() {
        fixture.first.commitInsert(DOCUMENT, LARGE_TEXT);
        FakeConnection client = openClient("alice", "a");
        fixture.first.commitEdit(DOCUMENT, Delta.deleteAt(0, LARGE_TEXT.length()));
        // Longer than the gateway caches a snapshot.
        fixture.runMillis(3000);
        return client;
    }

    private static PartialDownload describeSnapshot(FakeConnection client) {
        ServerMessage.Opened opened = client.received.getLast(ServerMessage.Opened.class);
        ServerMessage.Snapshot part = client.received.getLast(ServerMessage.Snapshot.class);
        return new PartialDownload(
                part.seq(), part.totalBytes(), HELD_BYTES, opened.generation(), opened.resumeToken());
    }

    private FakeConnection startLargestUpload(String user, String clientId) {
        FakeConnection client = openClient(user, clientId);
        client.sendToGateway(new ClientMessage.SubmitPart(
                7, Limits.MAX_EDIT_BYTES, 0, new ClientMessage.Submit(1, 1, 1, new byte[Limits.PART_BYTES])));
        return client;
    }

    private void sendPart(FakeConnection client, long uploadId, int offset, int endOffset) {
        var submit = new ClientMessage.Submit(1, 1, 1, Arrays.copyOfRange(LARGE_DELTA, offset, endOffset));
        client.sendToGateway(new ClientMessage.SubmitPart(uploadId, LARGE_DELTA.length, offset, submit));
        fixture.runMillis(50);
    }

    private void resendUpload(FakeConnection client, long attempt) {
        client.sendToGateway(new ClientMessage.SubmitPart(
                7, LARGE_DELTA.length, LARGE_DELTA.length, new ClientMessage.Submit(1, 1, attempt, new byte[0])));
        fixture.runMillis(50);
    }

    private static List<Long> listForwardedAttempts(FakeSequencer owner) {
        return GatewayFixture.selectByType(owner.messages, GatewayMessage.Submit.class).stream()
                .map(GatewayMessage.Submit::attempt)
                .toList();
    }

    private static int getUploadedBytes(FakeConnection client) {
        return client.received.getLast(ServerMessage.Uploaded.class).byteCount();
    }

    private FakeConnection openClient(String user, String clientId) {
        return openClient(user, clientId, FeatureLevel.HIGHEST, PartialDownload.NONE);
    }

    private FakeConnection openClient(String user, String clientId, int level, PartialDownload partial) {
        FakeConnection client = startOpen(user, clientId, level, 0, 0, new byte[0], partial);
        fixture.runMillis(50);
        return client;
    }

    private FakeConnection startOpen(
            String user,
            String clientId,
            int level,
            long generation,
            long seq,
            byte[] resumeToken,
            PartialDownload partial) {
        var client = new FakeConnection(fixture.core, DOCUMENT, seq);
        client.sendToGateway(new ClientMessage.Open(
                1,
                fixture.createEditorToken(user),
                clientId,
                generation,
                seq,
                resumeToken,
                false,
                level,
                1,
                partial,
                0,
                GatewayChoice.UNSTATED));
        return client;
    }
}
