package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation runs every task on the test's thread, so its allocated bytes count the work of all threads. */
class CommentLoadTest {
    private static final String DOCUMENT_ID = "deal";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private long changeCount;
    private long seq = 1;

    @BeforeEach
    void createDocument() {
        fixture.clusterLevel.raiseTo(5);
        gateway.createDocument(DOCUMENT_ID, "Pay 100 now\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeWaitsForNoBacklogOfLists(boolean hasManyUsers) {
        importThreads(3, 10);
        List<Long> listIds = sendLists(hasManyUsers);

        gateway.user = "bob";
        assertThat(addThread(seq)).isInstanceOf(DocumentResponse.Comments.class);

        assertThat(listIds).filteredOn(gateway::hasResponse).hasSizeLessThan(50);
    }

    @Test
    void listWaitsForNoBacklogOfAnotherUser() {
        importThreads(3, 10);
        List<Long> listIds = sendLists(false);

        gateway.user = "bob";
        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.ListComments("")))
                .isInstanceOf(DocumentResponse.Comments.class);

        assertThat(listIds).filteredOn(gateway::hasResponse).hasSizeLessThan(50);
    }

    @Test
    void cancelledListsAreNotEncoded() {
        importThreads(100, 10_000);

        long byteCount = countAllocatedBytes(() -> {
            sendLists(false).forEach(gateway::cancelRequest);
            fixture.runForMillis(1_000);
        });

        assertThat(byteCount).isLessThan(100L << 20);
    }

    /** Release 0.5.0 allocated several times the size of all comments for each. */
    @ParameterizedTest
    @CsvSource({"20, 300", "200, 300", "20, 3000", "200, 3000", "2000, 3000"})
    void changesAndMoveChecksReadNoOtherThread(int threadCount, int textLength) {
        gateway.subscribe(DOCUMENT_ID);
        importThreads(threadCount, textLength);
        fixture.runForMillis(5_000);
        Runnable runRounds = () -> IntStream.range(0, 10).forEach(round -> {
            assertThat(addThread(seq)).isInstanceOf(DocumentResponse.Comments.class);
            appendEdit(1, Delta.insertAt(9, "pasted"));
            fixture.runForMillis(150);
        });
        runRounds.run();

        assertThat(countAllocatedBytes(runRounds) / 10).isLessThan(300_000 + 300L * threadCount);
    }

    @Test
    void threadOnAnOldVersionDelaysNoOtherUser() {
        importThreads(1, 10);
        for (int count = 0; count < 40; count++) {
            appendEdit(seq, Delta.insertAt(9, "x".repeat(1_000_000)));
            appendEdit(seq, Delta.deleteAt(9, 1_000_000));
        }
        gateway.call(DOCUMENT_ID, new DocumentRequest.ListComments(""));
        gateway.user = "sam";
        long slowId =
                gateway.sendRequest(DOCUMENT_ID, createRequest(new CommentChange.Addition(1, 9, 11, "Old", false)));

        gateway.user = "bob";
        assertThat(addThread(seq)).isInstanceOf(DocumentResponse.Comments.class);

        assertThat(gateway.hasResponse(slowId)).isFalse();
        assertThat(((DocumentResponse.Comments) gateway.awaitResponse(slowId))
                        .decodeList()
                        .threads())
                .extracting(thread -> List.of(thread.start(), thread.end()))
                .containsExactly(List.of(9, 11));
    }

    private List<Long> sendLists(boolean hasManyUsers) {
        return IntStream.range(0, 600)
                .mapToObj(index -> {
                    gateway.user = "viewer-" + (hasManyUsers ? index : 0);
                    return gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.ListComments(""));
                })
                .toList();
    }

    private void appendEdit(long baseSeq, Delta edit) {
        assertThat(gateway.call(DOCUMENT_ID, createEdit("client-" + seq, 1, baseSeq, edit)))
                .isEqualTo(new DocumentResponse.Committed(++seq));
    }

    private void importThreads(int threadCount, int textLength) {
        List<CommentThread> threads = IntStream.range(0, threadCount)
                .mapToObj(index -> CommentThread.createThread(
                        "", 0, 3, false, List.of(new Comment(1, "", "Ann", 0, "x".repeat(textLength), false))))
                .toList();
        assertThat(gateway.call(DOCUMENT_ID, createRequest(new CommentChange.Import(new ThreadList(1, threads), true))))
                .isInstanceOf(DocumentResponse.Comments.class);
    }

    private DocumentResponse addThread(long versionSeq) {
        return gateway.call(DOCUMENT_ID, createRequest(new CommentChange.Addition(versionSeq, 0, 3, "No", false)));
    }

    private DocumentRequest createRequest(CommentChange change) {
        return new DocumentRequest.ChangeComments(
                new Commenter(gateway.user, "Name", "", false), ++changeCount, change.toBytes());
    }

    private static long countAllocatedBytes(Runnable action) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
