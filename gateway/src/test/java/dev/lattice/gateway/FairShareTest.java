package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.budget.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture's budget gives one user room for four large documents. */
class FairShareTest {
    private static final int LARGE_BYTES = 10 << 20;

    private final GatewayFixture fixture = new GatewayFixture();
    private final HttpApi api = new HttpApi(
            fixture.core,
            new ConversionQueues.Permits()
                    .createQueues(fixture.gatewayProcess, fixture.gatewayProcess.createExecutor()));
    private final List<Integer> statuses = new ArrayList<>();

    @BeforeEach
    void createDocuments() {
        Delta content = Delta.insertAt(0, "x".repeat(LARGE_BYTES) + "\n");
        IntStream.range(0, 7).forEach(index -> fixture.store.createDocument("large-" + index, content));
    }

    @Test
    void chargesLargeEntryToStalledReaderWithoutParts() {
        var reader = new FakeConnection(fixture.core, GatewayFixture.DOCUMENT, 0);
        reader.sendToGateway(new ClientMessage.Open(
                1,
                createToken("old"),
                "client",
                0,
                0,
                new byte[0],
                false,
                1,
                1,
                PartialDownload.NONE,
                0,
                GatewayChoice.UNSTATED));
        fixture.runMillis(3_000);
        reader.stallsAfterSend = true;

        fixture.first.commitInsert(GatewayFixture.DOCUMENT, "x".repeat(200_000));
        fixture.runMillis(100);

        assertThat(reader.received.getSeq()).isEqualTo(2);
        assertThat(fixture.budget.getUsedBytes()).isGreaterThan(200_000);
        reader.setWritable(true);
        assertThat(fixture.budget.getUsedBytes()).isZero();
    }

    @Test
    void chargesQueuedControlMessagesToStalledReader() {
        FakeConnection reader = fixture.openEditor("alice");
        fixture.runMillis(3_000);
        reader.setWritable(false);
        List<String> users = Collections.nCopies(400, "u".repeat(250));

        for (int count = 0; count < 10; count++) {
            fixture.first.publish(GatewayFixture.DOCUMENT, id -> new OwnerMessage.ConflictsChanged(id, users, null));
        }
        fixture.runMillis(100);

        assertThat(fixture.budget.getUsedBytes()).isGreaterThan(1_000_000);
        reader.disconnect();
        assertThat(fixture.budget.getUsedBytes()).isZero();
    }

    @Test
    void refusesStalledReadersBeyondShareAndOpensLargeDocumentForOtherUser() {
        List<FakeConnection> readers = IntStream.range(0, 6)
                .mapToObj(index -> openStalled("heavy", "large-" + index))
                .toList();

        assertThat(readers.subList(4, 6))
                .allSatisfy(reader -> assertThat(reader.received.getErrorCode()).isEqualTo("rate_limited"));
        assertThat(openStalled("other", "large-6").closed).isFalse();

        readers.forEach(reader -> reader.setWritable(true));
        fixture.runMillis(3_000);
        assertThat(readers.subList(0, 4))
                .allSatisfy(reader -> assertThat(reader.received.getSeq()).isEqualTo(1));
        assertThat(fixture.budget.getUsedBytes()).isBetween((long) LARGE_BYTES, LARGE_BYTES + 100L);
    }

    @Test
    void opensDocumentForRefusedReaderOnceShareIsFree() {
        List<FakeConnection> readers = IntStream.range(0, 4)
                .mapToObj(index -> openStalled("heavy", "large-" + index))
                .toList();
        assertThat(openStalled("heavy", "large-4").received.getErrorCode()).isEqualTo("rate_limited");

        readers.get(0).disconnect();
        FakeConnection retry = openStalled("heavy", "large-4");
        retry.setWritable(true);
        fixture.runMillis(100);

        assertThat(retry.received.getSeq()).isEqualTo(1);
    }

    @Test
    void refusesExportWith503WhileOtherUsersFillNode() {
        fixture.first.splitsContents = true;
        List<Job> jobs = IntStream.range(0, 5)
                .mapToObj(index ->
                        fixture.budget.startJob("user-" + index, ((96L << 20) - fixture.budget.getUsedBytes()) / 2))
                .toList();
        startExport("other");
        fixture.runMillis(1_000);
        jobs.forEach(Job::close);
        startExport("other");
        fixture.runMillis(1_000);

        assertThat(statuses).containsExactly(503, 200);
    }

    @Test
    void tellsOwnerWhenConnectionThatSentEditCloses() {
        FakeConnection editor = fixture.openEditor("alice");
        editor.submitInsert(1, 1, "x");
        fixture.openEditor("bob").disconnect();
        editor.disconnect();
        fixture.runMillis(100);

        assertThat(fixture.first.messages)
                .filteredOn(GatewayMessage.Disconnected.class::isInstance)
                .hasSize(1);
    }

    @Test
    void chargesSharedSnapshotOnceAndToReaderWhoRemains() {
        IntStream.range(0, 4).forEach(index -> openStalled("heavy", "large-" + index));
        // The load is made for the first waiter, so both must wait for the same subscription.
        fixture.firstProcess.pause();
        FakeConnection other = startStalledOpen("other", "large-4");
        fixture.simulation.runUntil(() -> fixture.getGauge("documents") == 5, Duration.ofSeconds(1));
        FakeConnection heavy = startStalledOpen("heavy", "large-4");
        fixture.runMillis(50);
        fixture.firstProcess.resume();
        fixture.runMillis(3_000);
        assertThat(heavy.closed).isFalse();
        assertThat(fixture.budget.getUsedBytes() / LARGE_BYTES).isEqualTo(5);

        other.setWritable(true);
        fixture.runMillis(100);

        assertThat(other.received.getSeq()).isEqualTo(1);
        assertThat(heavy.received.getErrorCode()).isEqualTo("rate_limited");
        assertThat(fixture.budget.getUsedBytes() / LARGE_BYTES).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void deliversLargeEntryToOtherReadersWhenOneIsRefused(int refusedIndex) {
        List<FakeConnection> readers = new ArrayList<>();
        IntStream.range(0, 4).forEach(index -> readers.add(fixture.openEditor("user-" + index)));
        // Half of the budget, less 100 kB.
        fixture.budget.startJob("user-" + refusedIndex, 24 << 20);
        fixture.budget.startJob("user-" + refusedIndex, (24 << 20) - 100_000);

        fixture.first.commitInsert(GatewayFixture.DOCUMENT, "x".repeat(200_000));
        fixture.runMillis(100);

        assertThat(readers.remove(refusedIndex).received.getErrorCode()).isEqualTo("rate_limited");
        assertThat(readers).extracting(reader -> reader.received.getSeq()).containsExactly(2L, 2L, 2L);
    }

    @Test
    void loadsSharedSnapshotForOtherUserAfterOwnerRefusesFirst() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.RATE_LIMITED, "share", 1_000));
        FakeConnection heavy = fixture.startOpen(fixture.createEditorToken("heavy"));
        FakeConnection other = fixture.startOpen(fixture.createEditorToken("other"));
        fixture.runMillis(100);

        assertThat(heavy.received.getErrorCode()).isEqualTo("rate_limited");
        assertThat(other.received.getText()).isEqualTo("hello\n");
    }

    @Test
    void refusesExportAtFirstPartBeyondShareAndCancelsItsTransfer() {
        fixture.first.splitsContents = true;
        IntStream.range(0, 4).forEach(index -> openStalled("heavy", "large-" + index));

        startExport("heavy");
        fixture.runMillis(1_000);
        startExport("other");
        fixture.runMillis(1_000);

        assertThat(statuses).containsExactly(429, 200);
        assertThat(fixture.first.requests).containsOnlyOnce(new DocumentRequest.Cancel());
    }

    @Test
    void cancelsRequestAtOwnerOnceClientHasLeft() {
        fixture.firstProcess.pause();
        Job job = startExport("heavy");
        fixture.runMillis(50);

        job.cancel();
        fixture.runMillis(250);
        fixture.firstProcess.resume();
        fixture.runMillis(100);

        assertThat(statuses).containsExactly(503);
        assertThat(fixture.first.requests).endsWith(new DocumentRequest.Cancel());
        assertThat(fixture.budget.getUsedBytes()).isZero();
    }

    private FakeConnection openStalled(String user, String documentId) {
        FakeConnection reader = startStalledOpen(user, documentId);
        fixture.runMillis(2_500);
        return reader;
    }

    private FakeConnection startStalledOpen(String user, String documentId) {
        var reader = new FakeConnection(fixture.core, documentId, 0);
        reader.setWritable(false);
        reader.sendToGateway(new ClientMessage.Open(1, createToken(user), "client", 0, 0, new byte[0], false));
        return reader;
    }

    private Job startExport(String user) {
        Job job = fixture.budget.startJob(user, 0);
        api.admitRequest(
                new ApiRequest("GET", "/v1/documents/large-6/export", Map.of(), "Bearer " + createToken(user)),
                admission -> admission.execute(
                        ByteChunks.wrap(new byte[0]),
                        () -> job,
                        response -> finishExport(job, response.status()),
                        refusal -> finishExport(job, refusal.getCode().getHttpStatus())),
                refusal -> finishExport(job, refusal.getCode().getHttpStatus()));
        return job;
    }

    private void finishExport(Job job, int status) {
        job.close();
        statuses.add(status);
    }

    private String createToken(String user) {
        return fixture.createToken(user, "*", Role.VIEWER, false, Duration.ofHours(1));
    }
}
