package dev.lattice.sequencer.comment;

import dev.lattice.protocol.Feature;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Keeps a {@link CommentWorker} for each document whose comments are in use. See journal/comments.md. */
public final class CommentWorkers {
    private static final long SIDES_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ClusterLevel clusterLevel;
    private final Map<DocumentLog, CommentWorker> workers = new HashMap<>();
    private final CacheReservation cacheReservation = new CacheReservation();

    public CommentWorkers(EventLoop loop, ClusterLevel clusterLevel) {
        this.loop = loop;
        this.clusterLevel = clusterLevel;
    }

    /** Call once the epoch is confirmed. */
    public void listThreads(
            DocumentLog document, DocumentRequest.ListComments request, Job job, Consumer<DocumentResponse> respond) {
        if (document.getCommittedHead().hasComments()) {
            getWorker(document).listThreads(request, job, respond);
        } else {
            respond.accept(DocumentResponse.Comments.fromList(new ThreadList(document.getCommittedSeq(), List.of())));
        }
    }

    /** Call once the epoch is confirmed. */
    public void changeThreads(
            DocumentLog document, DocumentRequest.ChangeComments request, Job job, Consumer<DocumentResponse> respond) {
        if (clusterLevel.isEnabled(Feature.COMMENTS)) {
            getWorker(document).changeThreads(request, job, respond);
        } else {
            respond.accept(Failures.createOverloaded("it has yet to learn the cluster's feature level"));
        }
    }

    /** Call for each committed edit of a document with subscribers. */
    public void handleEdit(DocumentLog document, LogRecord.Edit edit) {
        if (AnchorTracker.mayReturnText(edit.provenance())
                && (document.getCommittedHead().hasComments() || workers.containsKey(document))) {
            getWorker(document).checkMoves(edit);
        }
    }

    /** Passes the sides that have threads to {@code onListed}, if there are any. A failed read is repeated while {@code isNeeded}. */
    public void listSides(DocumentLog document, BooleanSupplier isNeeded, Consumer<Set<String>> onListed) {
        if (isNeeded.getAsBoolean() && document.getCommittedHead().hasComments()) {
            document.getTasks()
                    .readCommitted(
                            TaskClass.LOOKUP,
                            reader -> reader.getComments().listSides(),
                            sides -> {
                                if (isNeeded.getAsBoolean()) {
                                    onListed.accept(sides);
                                }
                            },
                            failure -> loop.schedule(SIDES_RETRY_NANOS, () -> listSides(document, isNeeded, onListed)));
        }
    }

    private CommentWorker getWorker(DocumentLog document) {
        return workers.computeIfAbsent(document, key -> {
            var worker = new CommentWorker(loop, document, cacheReservation, () -> workers.remove(document));
            document.addListener(worker);
            return worker;
        });
    }
}
