package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static dev.lattice.gateway.GatewayFixture.selectByType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenAndResumeTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void resumesAfterEachKeyIsRotatedInTurn() {
        FakeConnection connection = fixture.openEditor("alice");
        for (GatewayFixture restarted : List.of(restartWithKeys(0, 1), restartWithKeys(2, 1), restartWithKeys(2, 3))) {
            connection = resumeFromFirstVersion(restarted, connection);
            assertThat(connection.received.getSeq()).isEqualTo(2);
        }

        assertThat(resumeFromFirstVersion(restartWithKeys(4, 5), connection)
                        .received
                        .getErrorCode())
                .isEqualTo("history_forbidden");
    }

    @Test
    void openConnectionGetsResumeTokenForEachClusterKey() {
        FakeConnection connection = fixture.openEditor("alice");
        long generation =
                connection.received.getLast(ServerMessage.Opened.class).generation();
        fixture.first.commitInsert(DOCUMENT, "x");
        for (int version : List.of(1, 1, 2)) {
            fixture.first.broadcastMessage(new OwnerMessage.ResumeKey(version, createSecret(version)));
            fixture.runMillis(50);
        }

        List<ServerMessage.ResumeToken> renewals = connection.received.getAll(ServerMessage.ResumeToken.class);
        assertThat(renewals).hasSize(2);
        GatewayFixture restarted = restartWithKeys(9, 2);
        FakeConnection resumed = restarted.startOpen(
                restarted.createEditorToken("alice"),
                generation,
                1,
                renewals.get(1).resumeToken(),
                false);
        restarted.runMillis(50);
        assertThat(resumed.received.getSeq()).isEqualTo(2);
    }

    @Test
    void resumesWithTokenOfEarlierSecretThatIsNowTheClusterKey() {
        var previous = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), 4, createSecret(1));

        FakeConnection resumed = resumeFromFirstVersion(restartWithKeys(2, 1), previous.openEditor("alice"));

        assertThat(resumed.received.getSeq()).isEqualTo(2);
    }

    @Test
    void refusesTokenWhoseKeysHaveAllBeenReplaced() {
        var previous = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), 4, createSecret(1));

        FakeConnection resumed = resumeFromFirstVersion(restartWithKeys(2, 3), previous.openEditor("alice"));

        assertThat(resumed.received.getErrorCode()).isEqualTo("history_forbidden");
    }

    @Test
    void resumeIsRetriedUntilTheGatewayHasTheClustersKey() {
        FakeConnection previous = restartWithKeys(1, 2).openEditor("alice");

        FakeConnection resumed = resumeFromFirstVersion(fixture, previous);

        assertThat(resumed.received.getErrorCode()).isEqualTo("unavailable");
    }

    private static GatewayFixture restartWithKeys(int secretNumber, int clusterKeyVersion) {
        var restarted = new GatewayFixture(
                1,
                UserLimits.DEFAULT,
                new GatewayIdentity("gateway"),
                FeatureLevel.HIGHEST,
                createSecret(secretNumber));
        // A sequencer can report an earlier key late.
        for (int version : List.of(clusterKeyVersion, clusterKeyVersion - 1)) {
            restarted.first.broadcastMessage(new OwnerMessage.ResumeKey(version, createSecret(version)));
        }
        restarted.first.commitInsert(DOCUMENT, "x");
        restarted.runMillis(50);
        return restarted;
    }

    private static byte[] createSecret(int number) {
        return Arrays.copyOf(new byte[] {(byte) number}, 32);
    }

    private static FakeConnection resumeFromFirstVersion(GatewayFixture gateway, FakeConnection previous) {
        ServerMessage.Opened opened = previous.received.getLast(ServerMessage.Opened.class);
        FakeConnection resumed = gateway.startOpen(
                gateway.createEditorToken("alice"), opened.generation(), 1, opened.resumeToken(), false);
        gateway.runMillis(50);
        return resumed;
    }

    @Test
    void leavesNoGapBetweenSnapshotAndStreamWhileOthersType() {
        fixture.first.commitInsert(DOCUMENT, "x".repeat(500_000));
        var clients = new ArrayList<FakeConnection>();
        for (int index = 0; index < 40; index++) {
            clients.add(fixture.startOpen(fixture.createEditorToken("user-" + index)));
            for (int count = 0; count < 3; count++) {
                fixture.first.commitInsert(DOCUMENT, "y");
                fixture.simulation.runFor(Duration.ofNanos(300_000));
            }
        }
        fixture.runMillis(200);

        assertThat(clients)
                .allSatisfy(client -> assertThat(client.received.getText()).isEqualTo(fixture.getStoredText()));
    }

    @Test
    void loadsOneSnapshotForClientsThatOpenTogether() {
        List<FakeConnection> clients = IntStream.range(0, 100)
                .mapToObj(index -> fixture.startOpen(fixture.createEditorToken("user-" + index)))
                .toList();
        fixture.runMillis(100);

        assertThat(clients)
                .allSatisfy(client -> assertThat(client.received.getText()).isEqualTo("hello\n"));
        assertThat(fixture.first.requests).containsExactly(new DocumentRequest.ReadContent(0, true));
    }

    @Test
    void doesNotRevealDeletedTextThroughCachedSnapshot() {
        fixture.openEditor("author");
        fixture.first.commitEdit(DOCUMENT, Delta.deleteAt(0, 5));
        fixture.runMillis(20);

        FakeConnection newcomer = fixture.openEditor("newcomer");

        assertThat(newcomer.received.getLast(ServerMessage.Snapshot.class).seq())
                .isEqualTo(2);
    }

    @Test
    void resumesManyClientsWithOneFetchAndNoSnapshot() {
        FakeConnection previous = fixture.openEditor("alice");
        previous.disconnect();
        fixture.runMillis(6_000);
        IntStream.range(0, 500).forEach(index -> fixture.first.commitInsert(DOCUMENT, "x"));
        fixture.first.requests.clear();

        String token = fixture.createEditorToken("alice");
        List<FakeConnection> clients = IntStream.range(0, 200)
                .mapToObj(index -> fixture.startResume(token, previous))
                .toList();
        fixture.runMillis(100);

        assertThat(fixture.first.requests).containsExactly(new DocumentRequest.ReadEntries(1, 500));
        assertThat(clients)
                .allSatisfy(client -> assertThat(client.received.entries)
                        .containsExactlyElementsOf(fixture.store.getEntries(DOCUMENT, 1)));
    }

    @Test
    void resumesFromCachedTailWithoutAnyRequest() {
        FakeConnection previous = fixture.openEditor("alice");
        previous.disconnect();
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(1_000);
        fixture.first.requests.clear();

        FakeConnection resumed = fixture.startResume(fixture.createEditorToken("alice"), previous);
        fixture.runMillis(50);

        assertThat(resumed.received.getSeq()).isEqualTo(2);
        assertThat(fixture.first.requests).isEmpty();
    }

    @Test
    void refusesResumeFromBeforeIssuedPointWithoutHistoryPermission() {
        fixture.first.commitInsert(DOCUMENT, "x");
        ServerMessage.Opened opened = fixture.openEditor("alice").received.getLast(ServerMessage.Opened.class);
        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.runMillis(20);
        byte[] alteredToken = opened.resumeToken().clone();
        alteredToken[7] = 0;
        String aliceToken = fixture.createEditorToken("alice");

        List<FakeConnection> refused = List.of(
                fixture.startOpen(aliceToken, opened.generation(), 1, opened.resumeToken(), false),
                fixture.startOpen(aliceToken, opened.generation(), 0, new byte[0], false),
                fixture.startOpen(aliceToken, opened.generation(), 0, alteredToken, false),
                fixture.startOpen(
                        fixture.createEditorToken("bob"), opened.generation(), 2, opened.resumeToken(), false));
        FakeConnection historian = fixture.startOpen(
                fixture.createToken("carol", "*", Role.VIEWER, true, Duration.ofHours(1)),
                opened.generation(),
                0,
                new byte[0],
                false);
        fixture.runMillis(50);

        assertThat(refused).allSatisfy(client -> {
            assertThat(client.received.getErrorCode()).isEqualTo("history_forbidden");
            assertThat(client.received.entries).isEmpty();
        });
        assertThat(historian.received.entries).hasSize(3);
    }

    @Test
    void acceptsResumePointThatHasNotReachedThisGatewayYet() {
        ServerMessage.Opened opened = fixture.openEditor("alice").received.getLast(ServerMessage.Opened.class);
        fixture.first.commitSilently(DOCUMENT, "x");
        String token = fixture.createEditorToken("alice");

        FakeConnection ahead = fixture.startOpen(token, opened.generation(), 2, opened.resumeToken(), false);
        FakeConnection pastEnd = fixture.startOpen(token, opened.generation(), 3, opened.resumeToken(), false);
        fixture.runMillis(50);
        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.runMillis(50);

        assertThat(ahead.received.entries).containsExactlyElementsOf(fixture.store.getEntries(DOCUMENT, 2));
        assertThat(pastEnd.received.getErrorCode()).isEqualTo("future_seq");
    }

    @Test
    void sendsSnapshotOnlyToDistantClientThatAcceptsOne() {
        ServerMessage.Opened opened = fixture.openEditor("alice").received.getLast(ServerMessage.Opened.class);
        IntStream.range(0, 100_001).forEach(index -> fixture.first.commitSilently(DOCUMENT, "x"));
        fixture.first.commitInsert(DOCUMENT, "y");
        fixture.runMillis(20);
        String token = fixture.createEditorToken("alice");

        FakeConnection accepting = fixture.startOpen(token, opened.generation(), 1, opened.resumeToken(), true);
        FakeConnection declining = fixture.startOpen(token, opened.generation(), 1, opened.resumeToken(), false);
        fixture.runMillis(1_000);

        assertThat(accepting.received.getText()).isEqualTo(fixture.getStoredText());
        assertThat(accepting.received.entries).isEmpty();
        assertThat(declining.received.entries.size()).isEqualTo(100_002);
    }

    @Test
    void reportsGenerationMismatchOnOpenConnectionAndOnResume() {
        FakeConnection client = fixture.openEditor("alice");
        fixture.store.createDocument(DOCUMENT, Delta.insertAt(0, "restored\n"));
        fixture.first.announceOwner(2, "s1");
        fixture.runMillis(50);

        FakeConnection resumed = fixture.startResume(fixture.createEditorToken("alice"), client);
        fixture.runMillis(50);

        assertThat(client.received.getErrorCode()).isEqualTo("generation_mismatch");
        assertThat(resumed.received.getErrorCode()).isEqualTo("generation_mismatch");
        assertThat(fixture.openEditor("alice").received.getText()).isEqualTo("restored\n");
    }

    @Test
    void reportsFailedLoadAsErrorAndNotAsEmptyDocument() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.INTERNAL_ERROR, "Storage failed", 0));

        FakeConnection client = fixture.openEditor("alice");

        assertThat(client.received.messages)
                .containsExactly(new ServerMessage.Failure("internal_error", "Storage failed", true, 0));
    }

    @Test
    void joinsOnlyContentPartsOfLastTransmission() {
        fixture.first.splitsContents = true;
        fixture.first.forcedEndings.add(new DocumentResponse.Failure(ErrorCode.NOT_OWNER, "Deposed", 0));

        FakeConnection client = fixture.startOpen(fixture.createEditorToken("alice"));
        fixture.runMillis(500);

        assertThat(fixture.first.requests).hasSize(2);
        assertThat(client.received.getText()).isEqualTo("hello\n");
    }

    @Test
    void waitsOutOverloadedOwner() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.OVERLOADED, "Busy", 200));

        FakeConnection client = fixture.openEditor("alice");
        fixture.runMillis(300);

        assertThat(client.received.getText()).isEqualTo("hello\n");
    }

    @Test
    void doesNotReportMissingDocumentFromAnswerThatPredatesClient() {
        fixture.store.logs.clear();
        String token = fixture.createEditorToken("alice");
        FakeConnection early = fixture.startOpen(token);
        fixture.simulation.runUntil(
                () -> !selectByType(fixture.first.messages, GatewayMessage.Subscribe.class)
                        .isEmpty(),
                Duration.ofSeconds(1));
        fixture.store.createDocument(DOCUMENT, Delta.insertAt(0, "new\n"));

        FakeConnection late = fixture.open(token);

        assertThat(early.received.getErrorCode()).isEqualTo("document_not_found");
        assertThat(late.received.getText()).isEqualTo("new\n");
    }

    @Test
    void releasesEverythingAfterLastClientLeaves() {
        List<FakeConnection> clients =
                List.of(fixture.openEditor("alice"), fixture.open("wrong token"), fixture.openEditor("bob"));
        fixture.first.commitInsert(DOCUMENT, "x");
        clients.get(0).setWritable(false);
        fixture.runMillis(50);
        clients.forEach(FakeConnection::disconnect);
        fixture.runMillis(6_000);

        assertThat(fixture.first.getSubscriberCount()).isZero();
        assertThat(List.of("connections", "documents", "readers.lagging", "cache.entry.bytes", "cache.snapshot.bytes"))
                .allSatisfy(name -> assertThat(fixture.getGauge(name)).as(name).isZero());
    }
}
