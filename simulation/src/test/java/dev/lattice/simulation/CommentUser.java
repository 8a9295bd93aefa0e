package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.StoredReplicas;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes its own threads one request at a time, and compares each list with the changes that were acknowledged. Every change is
 * repeated through random gateways until it is answered, and old ones are sent again later.
 */
final class CommentUser {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAX_IDLE_TIME = Duration.ofMillis(600);

    private record ExpectedThread(boolean isPrivate, boolean isResolved, List<String> texts) {}

    private final ClusterRun run;
    private final RandomGenerator random;
    private final DocumentHistory history;
    private final Commenter commenter;
    private final Map<Long, ExpectedThread> expectedThreads = new TreeMap<>();
    private final List<DocumentRequest> answeredRequests = new ArrayList<>();
    private boolean isStopping;
    private boolean hasFinished;

    CommentUser(ClusterRun run, String documentId, String side) {
        this.run = run;
        this.random = run.context.getRandom();
        this.history = run.cluster.getCommitCheck().getHistory(documentId);
        this.commenter = new Commenter("user-" + side, "Name", side, false);
        scheduleRequest();
    }

    /** Ends with one more list. */
    void stop() {
        isStopping = true;
    }

    boolean hasFinished() {
        return hasFinished;
    }

    int getAcknowledgedCount() {
        return answeredRequests.size();
    }

    /** Checks that the stored threads of a replica are the acknowledged ones. */
    boolean isStoredIn(StoredReplicas replicas) {
        String documentId = history.getDocumentId();
        var reader = new DocumentReader(
                replicas.store(), ClusterConfig.getShard(documentId, replicas.shardCount()), documentId, List.of());
        return selectOwnThreads(CommentThread.listReadableSides(commenter.side()).stream()
                        .flatMap(side -> reader.getComments().readThreads(side).values().stream())
                        .map(StoredThread::thread)
                        .toList())
                .equals(expectedThreads);
    }

    private void scheduleRequest() {
        run.context.getSimulation().schedule(random.nextLong(MAX_IDLE_TIME.toNanos()), this::sendNextRequest);
    }

    private void sendNextRequest() {
        long seq = history.getRevealedSeq();
        long changeId = Comment.createId(random.nextLong());
        String text = "text " + changeId;
        int choice = random.nextInt(expectedThreads.isEmpty() ? 2 : 8);
        if (seq == 0) {
            scheduleRequest();
        } else if (isStopping || choice == 0) {
            boolean isLast = isStopping;
            sendRequest(new DocumentRequest.ListComments(commenter.side()), list -> {
                checkList(list, seq);
                hasFinished = isLast;
            });
        } else if (choice <= 2) {
            boolean isPrivate = random.nextBoolean();
            int length = history.getContent(seq).getLength();
            sendChange(
                    changeId,
                    new CommentChange.Addition(seq, 0, length, text, isPrivate),
                    changeId,
                    new ExpectedThread(isPrivate, false, List.of(text)));
        } else if (choice == 3) {
            sendRequest(run.context.pickElement(answeredRequests), list -> {});
        } else {
            long threadId = run.context.pickElement(List.copyOf(expectedThreads.keySet()));
            ExpectedThread thread = Objects.requireNonNull(expectedThreads.get(threadId));
            if (choice == 4) {
                sendChange(changeId, new CommentChange.Removal(threadId), threadId, null);
            } else if (choice == 5) {
                sendChange(
                        changeId,
                        new CommentChange.Resolution(threadId, !thread.isResolved),
                        threadId,
                        new ExpectedThread(thread.isPrivate, !thread.isResolved, thread.texts));
            } else {
                List<String> texts =
                        Stream.concat(thread.texts.stream(), Stream.of(text)).toList();
                sendChange(
                        changeId,
                        new CommentChange.Reply(threadId, text),
                        threadId,
                        new ExpectedThread(thread.isPrivate, false, texts));
            }
        }
    }

    private void sendChange(long changeId, CommentChange change, long threadId, @Nullable ExpectedThread result) {
        byte[] encoded = new DocumentRequest.ChangeComments(commenter, changeId, change.toBytes()).toBytes();
        var request = new DocumentRequest.Keyed(new RequestKey(0, changeId), encoded);
        sendRequest(request, list -> {
            expectedThreads.compute(threadId, (id, previous) -> result);
            answeredRequests.add(request);
        });
    }

    private void sendRequest(DocumentRequest request, Consumer<ThreadList> onAnswered) {
        transmitRequest(request, onAnswered, new AtomicBoolean());
    }

    private void transmitRequest(DocumentRequest request, Consumer<ThreadList> onAnswered, AtomicBoolean isAnswered) {
        if (isAnswered.get()) {
            return;
        }
        run.context.pickElement(run.cluster.getGateways()).sendRequest(history.getDocumentId(), request, response -> {
            if ((response instanceof DocumentResponse.Failure failure
                            && failure.code().isRetryable())
                    || isAnswered.getAndSet(true)) {
                return;
            }
            assertThat(response).isInstanceOf(DocumentResponse.Comments.class);
            onAnswered.accept(((DocumentResponse.Comments) response).decodeList());
            if (!hasFinished) {
                scheduleRequest();
            }
        });
        run.context
                .getSimulation()
                .schedule(RETRY_TIMEOUT.toNanos(), () -> transmitRequest(request, onAnswered, isAnswered));
    }

    private void checkList(ThreadList list, long revealedSeq) {
        assertThat(list.seq()).isBetween(revealedSeq, history.getCommittedSeq());
        assertThat(selectOwnThreads(list.threads())).isEqualTo(expectedThreads);
        for (CommentThread thread : list.threads()) {
            assertThat(thread.side()).isIn(CommentThread.SHARED, commenter.side());
            assertThat(thread.end())
                    .isBetween(thread.start(), history.getContent(list.seq()).getLength());
        }
    }

    private Map<Long, ExpectedThread> selectOwnThreads(List<CommentThread> threads) {
        return threads.stream()
                .filter(thread ->
                        !thread.isDeleted() && thread.comments().get(0).user().equals(commenter.user()))
                .collect(Collectors.toMap(
                        CommentThread::id,
                        thread -> new ExpectedThread(
                                thread.isPrivate(),
                                thread.isResolved(),
                                thread.comments().stream().map(Comment::text).toList())));
    }
}
