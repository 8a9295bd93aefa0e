package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FairShareTest {
    private static final Delta KEYSTROKE = Delta.insertAt(0, "x");
    private static final DocumentRequest MARK_REQUEST =
            new DocumentRequest.StoreConflict(new Conflict(7, 1, 0, 1, List.of("heavy"), List.of()));
    private static final String LARGE_TEXT = "x".repeat(2_000_000) + "\n";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocuments() {
        gateway.createDocument("large", LARGE_TEXT);
        gateway.createDocument("other", "x".repeat(200_000) + "\n");
        fixture.runForMillis(5_000);
        // A subscription keeps the head in memory, so that each request below is one task.
        gateway.subscribe("large");
        gateway.subscribe("other");
    }

    @Test
    void servesOtherUserBeforeBacklogAndRefusesWhatWaitsTooLong() {
        fixture.disk.setMaxDelay(Duration.ofMillis(200));
        List<Long> backlog = sendRequests("heavy", 100, new DocumentRequest.ReadRedline(1, 1));

        gateway.user = "other";
        assertThat(gateway.call("other", new DocumentRequest.ReadRedline(1, 1)))
                .isInstanceOf(DocumentResponse.Redline.class);
        assertThat(backlog.stream().filter(gateway::hasResponse)).hasSizeLessThan(5);

        fixture.runForMillis(2_500);
        assertThat(backlog).allMatch(gateway::hasResponse);
        assertThat(gateway.awaitResponse(backlog.get(0))).isInstanceOf(DocumentResponse.Redline.class);
        assertThat(getErrorCode(gateway.awaitResponse(backlog.get(99)))).isEqualTo(ErrorCode.RATE_LIMITED);
        assertThat(fixture.getMetric("budget.bytes")).isZero();
    }

    @Test
    void loadsDocumentForKeystrokeWhileEveryOtherClassHasBacklog() {
        fixture.disk.setMaxDelay(Duration.ofMillis(50));
        List<Long> backlog = IntStream.range(0, 200)
                .boxed()
                .flatMap(index -> sendRequests(
                        "heavy-" + index,
                        1,
                        index % 2 == 0 ? new DocumentRequest.ReadEntries(0, 1) : new DocumentRequest.ReadContent(1))
                        .stream())
                .toList();

        gateway.user = "typist";
        assertThat(gateway.call("other", createEdit("typist", 1, 1, KEYSTROKE)))
                .isEqualTo(new DocumentResponse.Committed(2));
        assertThat(backlog.stream().filter(gateway::hasResponse)).hasSizeLessThan(100);
    }

    @Test
    void answersResendBeforeSameUsersHistoryBacklog() {
        DocumentRequest edit = createEdit("heavy", 1, 1, KEYSTROKE);
        gateway.call("large", createEdit("typist", 1, 1, KEYSTROKE));
        gateway.call("large", edit);
        fixture.disk.setMaxDelay(Duration.ofMillis(200));
        List<Long> backlog = sendRequests("heavy", 100, new DocumentRequest.ReadRedline(1, 1));
        gateway.awaitResponse(backlog.get(0));

        long resendId = sendRequests("heavy", 1, edit).get(0);

        assertThat(gateway.awaitResponse(resendId)).isEqualTo(new DocumentResponse.Committed(3));
        assertThat(gateway.hasResponse(backlog.get(99))).isFalse();
    }

    @Test
    void refusesMarksOfAnEarlierVersionPastTheirUsersShare() {
        gateway.call("large", createEdit("typist", 1, 1, KEYSTROKE));
        fixture.disk.setMaxDelay(Duration.ofMillis(200));

        List<Long> backlog = sendRequests("heavy", 100, MARK_REQUEST);

        assertThat(gateway.awaitResponse(backlog.get(0))).isInstanceOf(DocumentResponse.Committed.class);
        assertThat(getErrorCode(gateway.awaitResponse(backlog.get(99)))).isEqualTo(ErrorCode.RATE_LIMITED);
    }

    @Test
    void followsMarksThroughLargeEditsWithinTheirUsersShare() {
        assertMarksFollowWithinShare(1, "x ".repeat(5000));
    }

    @Test
    void followsMarksThroughManySmallEditsWithinTheirUsersShare() {
        assertMarksFollowWithinShare(5, "x ".repeat(100));
    }

    private void assertMarksFollowWithinShare(int editCount, String text) {
        List<String> documentIds =
                IntStream.range(0, 100).mapToObj(index -> "marked-" + index).toList();
        for (String documentId : documentIds) {
            gateway.createDocument(documentId, "x\n");
            gateway.call(documentId, MARK_REQUEST);
        }
        // The workers stop, so that the listings below start all rounds at once.
        fixture.runForMillis(15_000);
        // Edits under another owner start no worker here.
        fixture.log.stopServing();
        for (String documentId : documentIds) {
            for (int seq = 1; seq <= editCount; seq++) {
                var entry = new Entry("user", "c", seq, 1, DeltaCodec.encode(Delta.insertAt(0, text)));
                fixture.log.replicateRecord(new LogRecord.Edit(documentId, seq + 1, entry.toBytes()));
            }
        }
        fixture.runForMillis(5000);
        fixture.log.startServing();
        fixture.disk.setMaxDelay(Duration.ofMillis(50));
        List<Long> backlog = documentIds.stream()
                .map(id -> gateway.sendRequest(id, new DocumentRequest.ListConflicts("")))
                .toList();
        fixture.runForMillis(1000);

        gateway.user = "other";
        gateway.readContent("other", 1);

        assertThat(backlog.stream().filter(gateway::hasResponse)).hasSizeLessThan(60);
        fixture.runForMillis(20_000);
        assertThat(backlog).map(gateway::awaitResponse).hasOnlyElementsOfType(DocumentResponse.Conflicts.class);
    }

    @Test
    void doesNoWorkForCancelledRequests() {
        fixture.disk.setStalled(true);
        long snapshotReadCount = fixture.getMetric("snapshot.reads");
        List<Long> requestIds = sendRequests("heavy", 10, new DocumentRequest.ReadContent(1));
        fixture.runForMillis(100);

        requestIds.forEach(gateway::cancelRequest);
        fixture.runForMillis(100);
        fixture.disk.setStalled(false);
        fixture.runForMillis(1_000);

        assertThat(requestIds).noneMatch(gateway::hasResponse);
        assertThat(fixture.getMetric("snapshot.reads")).isEqualTo(snapshotReadCount);
        assertThat(fixture.getMetric("budget.bytes")).isZero();
    }

    @Test
    void stopsRunningReadAtNextEntryOnceCancelled() {
        IntStream.rangeClosed(1, 5).forEach(seq -> gateway.call("other", createEdit("typist", seq, seq, KEYSTROKE)));
        fixture.runForMillis(5_000);
        Job job = Job.createUnmetered("heavy");
        var reader = new DocumentReader(fixture.disk.getStore(), 0, "other", List.of(), job);
        List<Long> visitedSeqs = new ArrayList<>();

        assertThatThrownBy(() -> reader.visitEntries(1, 6, (seq, entry) -> {
                    job.cancel();
                    return visitedSeqs.add(seq);
                }))
                .isInstanceOf(BudgetException.class);

        assertThat(visitedSeqs).containsExactly(2L);
    }

    @Test
    void doesNoWorkForGatewayThatHasGone() {
        fixture.disk.setStalled(true);
        long snapshotReadCount = fixture.getMetric("snapshot.reads");
        sendRequests("heavy", 10, new DocumentRequest.ReadContent(1));
        fixture.runForMillis(100);

        gateway.process.kill();
        fixture.runForMillis(100);
        fixture.disk.setStalled(false);
        fixture.runForMillis(1_000);

        assertThat(fixture.getMetric("snapshot.reads")).isEqualTo(snapshotReadCount);
        assertThat(fixture.getMetric("budget.bytes")).isZero();
    }

    @Test
    void refusesUploadsBeyondShareAndAdmitsOtherUser() {
        fixture.disk.setStalled(true);
        List<Long> requestIds =
                sendRequests("heavy", 40, createEdit("paste", 1, 1, Delta.insertAt(0, "p".repeat(4_000_000))));
        gateway.user = "other";
        long otherId = gateway.sendRequest("new", FakeGateway.createCreation(LARGE_TEXT));
        fixture.runForMillis(500);

        assertThat(getErrorCode(gateway.awaitResponse(requestIds.get(39))).isRetryable())
                .isTrue();
        fixture.disk.setStalled(false);
        assertThat(gateway.awaitResponse(otherId)).isEqualTo(new DocumentResponse.Committed(1));
    }

    @Test
    void sendsLargeFirstEntryInParts() {
        var last = (DocumentResponse.LargeEntry) gateway.call("large", new DocumentRequest.ReadEntries(0, 10));

        assertThat(gateway.contentParts).hasSize(7);
        assertThat(DeltaCodec.decode(last.chunks().joinChunks())).isEqualTo(Delta.insertAt(0, LARGE_TEXT));
    }

    private List<Long> sendRequests(String user, int count, DocumentRequest request) {
        gateway.user = user;
        return IntStream.range(0, count)
                .mapToObj(index -> gateway.sendRequest("large", request))
                .toList();
    }
}
