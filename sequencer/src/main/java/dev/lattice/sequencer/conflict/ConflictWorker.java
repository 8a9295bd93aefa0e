package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredChoices;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The only writer of one document's marks. It works in <em>rounds</em>: off the event loop, it advances the marks to the
 * committed version and applies all that has queued up. Then it logs the changes, announces them and answers the queries.
 * So a keystroke costs the event loop nothing, and many requests share one read.
 */
public final class ConflictWorker implements DocumentLog.Listener {
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_IDLE_INTERVAL_COUNT = 50;
    private static final int MAX_QUERY_COUNT = 10_000;

    /** {@code tryAnswer} returns false to be asked again after the next round. */
    private record Query(Predicate<MarkTable> tryAnswer, Consumer<Failure> onFailure) {}

    /** What has queued up for one round. */
    private static final class Inbox {
        final List<StoredMark> additions = new ArrayList<>();
        final List<Long> dismissedIds = new ArrayList<>();
        final List<Long> revertedIds = new ArrayList<>();
        final List<Long> checkedSeqs = new ArrayList<>();
        final List<Query> queries = new ArrayList<>();

        /** Those of {@link #additions} that checks have found. */
        final List<StoredMark> checkedMarks = new ArrayList<>();

        boolean storesMarks;
        boolean hasPendingCheck;
    }

    private final DocumentLog document;
    private final EventLoop loop;
    private final ClusterLevel clusterLevel;
    private final Runnable onStopped;
    private final CheckRunner checks;
    private final MarkTable table = new MarkTable();
    private final RecentDismissals dismissals = new RecentDismissals();
    private Inbox inbox = new Inbox();
    private List<Query> runningQueries = List.of();

    /** Whether a round, or the interval after one, is in progress. */
    private boolean isBusy;

    private boolean isStopped;
    private long roundCount;

    ConflictWorker(
            DocumentLog document,
            EventLoop loop,
            ClusterLevel clusterLevel,
            CheckPacer pacer,
            SequencerMetrics metrics,
            Runnable onStopped) {
        this.document = document;
        this.loop = loop;
        this.clusterLevel = clusterLevel;
        this.onStopped = onStopped;
        checks = new CheckRunner(document, loop, pacer, metrics, this::addCheckResult, this::handleFailure);
        document.addListener(this);
    }

    /** Adds {@code mark}, which must be in a committed version, in the round of the next {@link #queryMarks}. */
    public void addMark(StoredMark mark) {
        inbox.additions.add(mark);
    }

    /** Removes a mark for good, in the round of the next {@link #queryMarks}. */
    public void dismissMark(long conflictId, boolean isReverted) {
        (isReverted ? inbox.revertedIds : inbox.dismissedIds).add(conflictId);
    }

    /** Passes the committed marks to {@code tryAnswer} after each round that starts from now on, until it returns true. */
    public void queryMarks(Predicate<MarkTable> tryAnswer, Consumer<Failure> onFailure) {
        inbox.queries.add(new Query(tryAnswer, onFailure));
        onCommitted();
    }

    /** Returns, during a query, whether a pending check or a queued mark can add a conflict. */
    public boolean expectsMarks() {
        return document.hasPendingCheck() || !inbox.additions.isEmpty();
    }

    public boolean isOverloaded() {
        return inbox.queries.size() >= MAX_QUERY_COUNT;
    }

    @Override
    public void onCommitted() {
        checks.startNextCheck(!inbox.queries.isEmpty() || !runningQueries.isEmpty());
        if (!isBusy && !isStopped && isRoundDue()) {
            startRound();
        }
    }

    @Override
    public void onClosed(Failure failure) {
        if (!isStopped) {
            stop();
            Stream.concat(runningQueries.stream(), inbox.queries.stream())
                    .forEach(query -> query.onFailure().accept(failure));
        }
    }

    private void addCheckResult(long seq, List<StoredMark> allMarks) {
        // Without its details, the mark of a shared deletion would open at a paste anywhere.
        boolean storesDetails = clusterLevel.isEnabled(Feature.MARK_DETAILS);
        List<StoredMark> marks = allMarks.stream()
                .filter(mark -> storesDetails
                        || !SharedDeletion.awaitsUndo(mark.getDetails().cut()))
                .toList();
        inbox.additions.addAll(marks);
        inbox.checkedMarks.addAll(marks);
        inbox.checkedSeqs.add(seq);
        onCommitted();
    }

    private boolean isRoundDue() {
        return !inbox.queries.isEmpty()
                || !inbox.checkedSeqs.isEmpty()
                || (!table.isEmpty() && table.getSeq() < document.getCommittedSeq());
    }

    private void startRound() {
        Inbox round = inbox;
        inbox = new Inbox();
        runningQueries = round.queries;
        // Below that level, a successor derives the same state from the entries. A gateway may learn of the level
        // first.
        round.storesMarks = !round.additions.isEmpty() || clusterLevel.isEnabled(Feature.CONFLICT_CHECKS);
        round.hasPendingCheck = document.hasPendingCheck();
        isBusy = true;
        if (roundCount++ == 0) {
            // A failed worker's last marks may be uncommitted.
            document.awaitCommit(() -> runRound(round), this::handleFailure);
        } else {
            runRound(round);
        }
    }

    private void runRound(Inbox round) {
        long seq = document.getCommittedSeq();
        document.getTasks()
                .readCommitted(
                        TaskClass.CONTENT,
                        reader -> table.findCostlyUser(reader, seq, round.additions)
                                .<Runnable>map(user -> () -> runRoundAsUser(user, seq, round))
                                .orElseGet(() -> updateTable(reader, seq, round)),
                        Runnable::run,
                        this::handleFailure);
    }

    /** The marks follow large or many edits within their user's share of the threads. */
    private void runRoundAsUser(String user, long seq, Inbox round) {
        if (isStopped) {
            return;
        }
        document.getTasks()
                .readCommitted(
                        Job.createUnmetered(user),
                        TaskClass.CONTENT,
                        reader -> updateTable(reader, seq, round),
                        Runnable::run,
                        failure -> {
                            if (failure.code() == ErrorCode.RATE_LIMITED) {
                                loop.schedule(ROUND_INTERVAL_NANOS, () -> runRoundAsUser(user, seq, round));
                            } else {
                                handleFailure(failure);
                            }
                        });
    }

    /** Returns the rest of the round, for the event loop. Blocks. */
    private Runnable updateTable(DocumentReader reader, long seq, Inbox round) {
        List<StoredMark> additions = new ArrayList<>(round.additions);
        additions.removeAll(dismissals.listDismissedMarks(reader, round.checkedMarks));
        if (round.hasPendingCheck) {
            dismissals.addDismissals(reader, round.dismissedIds, seq);
        }
        Map<Long, StoredChoices> choicesById = Choices.describeDismissals(reader, round.dismissedIds, seq);
        MarkTable.Update update =
                table.updateMarks(reader, seq, additions, round.dismissedIds, round.revertedIds, round.storesMarks);
        return () -> logUpdate(update, choicesById, round);
    }

    private void logUpdate(MarkTable.Update update, Map<Long, StoredChoices> choicesById, Inbox round) {
        String documentId = document.getDocumentId();
        List<LogRecord> records = new ArrayList<>();
        boolean storesDetails = clusterLevel.isEnabled(Feature.MARK_DETAILS);
        if (round.storesMarks) {
            for (StoredMark mark : update.storedMarks()) {
                records.add(new LogRecord.ConflictReport(documentId, storesDetails ? mark : mark.withoutDetails()));
            }
        }
        for (long id : update.deletedIds()) {
            records.add(new LogRecord.ConflictResolution(documentId, id, storesDetails ? choicesById.get(id) : null));
        }
        // These come last, so that a failover repeats a check unless all of its marks are logged.
        round.checkedSeqs.forEach(seq -> records.add(new LogRecord.CheckCompletion(documentId, seq)));
        for (LogRecord record : records) {
            if (isStopped || !document.canAppend()) {
                handleFailure(Failures.createBacklogFull());
                return;
            }
            document.appendRecord(record);
        }
        document.awaitCommit(() -> finishRound(update), this::handleFailure);
    }

    private void finishRound(MarkTable.Update update) {
        if (isStopped) {
            return;
        }
        if (!update.opened().isEmpty() || !update.closed().isEmpty()) {
            document.announceConflicts(
                    Stream.concat(update.opened().stream(), update.closed().stream())
                            .flatMap(conflict -> conflict.users().stream())
                            .distinct()
                            .toList(),
                    MarkChanges.fromConflicts(table.getSeq(), update.opened(), update.closed()));
        }
        List<Query> queries = runningQueries;
        runningQueries = List.of();
        for (Query query : queries) {
            if (!query.tryAnswer().test(table)) {
                inbox.queries.add(query);
            }
        }
        long finishedCount = roundCount;
        loop.schedule(ROUND_INTERVAL_NANOS, () -> {
            isBusy = false;
            onCommitted();
            if (!isBusy) {
                loop.schedule(MAX_IDLE_INTERVAL_COUNT * ROUND_INTERVAL_NANOS, () -> stopIfIdle(finishedCount));
            }
        });
    }

    private void stopIfIdle(long finishedCount) {
        // A running check ends with a round, which schedules this again.
        if (roundCount == finishedCount && !checks.isRunning() && !isStopped) {
            stop();
        }
    }

    /** The table may be ahead of the log now. The next entry or request starts a new worker, which reads the log. */
    private void handleFailure(Failure failure) {
        if (!isStopped) {
            onClosed(failure);
            document.announceConflicts(List.of(), null);
        }
    }

    private void stop() {
        isStopped = true;
        checks.stop();
        onStopped.run();
        document.removeListener(this);
    }
}
