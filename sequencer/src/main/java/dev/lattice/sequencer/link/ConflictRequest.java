package dev.lattice.sequencer.link;

import dev.lattice.conflict.OpenConflict;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.conflict.ConflictQuery;
import dev.lattice.sequencer.conflict.MarkEdit;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Marks, dismisses or lists conflicts, or requires that there are none. Each request is safe to repeat. */
record ConflictRequest(ServiceContext context, DocumentLog document, Responder respond) {
    /** A mark follows its characters through this many entries, and only its indexes through earlier ones. */
    private static final int MAX_MARK_AGE_ENTRIES = 4096;

    /** Shorter than the timeout after which a gateway closes its whole request link. */
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Confirms the epoch before {@code action}, so that no answer rests on a deposed owner's state. */
    static void handleRequest(
            ServiceContext context, String documentId, Responder respond, Consumer<ConflictRequest> action) {
        LifecycleRequest.handleRequest(
                context,
                documentId,
                respond,
                lifecycle -> action.accept(new ConflictRequest(context, lifecycle.document(), respond)));
    }

    void storeMark(Conflict conflict) {
        if (!conflict.wordings().isEmpty()) {
            respond.accept(Failures.createPermanent(ErrorCode.FORBIDDEN, "Clients may not store wordings"));
        } else if (conflict.seq() > document.getCommittedSeq()) {
            respond.accept(Failures.createFutureSeq(conflict.seq(), document.getCommittedSeq()));
        } else if (conflict.seq() == document.getCommittedSeq()) {
            addMark(conflict);
        } else {
            // As its user's task, a long replay cannot delay the document's other conflicts.
            long seq = Math.max(conflict.seq(), document.getCommittedSeq() - MAX_MARK_AGE_ENTRIES);
            document.getTasks()
                    .readCommitted(
                            respond.job(),
                            TaskClass.HISTORY,
                            reader -> moveMark(reader, conflict, seq),
                            moved -> moved.ifPresentOrElse(
                                    this::addMark, () -> respond.accept(new DocumentResponse.Committed(0))),
                            respond::accept);
        }
    }

    /** Returns {@code mark} in version {@code seq}, unless all of its text was deleted by then. Blocks. */
    private static Optional<Conflict> moveMark(DocumentReader reader, Conflict mark, long seq) {
        int[] range = {mark.start(), mark.end()};
        reader.visitEntries(mark.seq(), seq, (entrySeq, entry) -> {
            Delta delta = DeltaCodec.decode(entry.delta());
            range[0] = delta.transformPosition(range[0], true);
            range[1] = delta.transformPosition(range[1], true);
            return true;
        });
        return range[0] == range[1] && mark.start() < mark.end()
                ? Optional.empty()
                : Optional.of(new Conflict(mark.id(), seq, range[0], range[1], mark.users(), List.of()));
    }

    private void addMark(Conflict conflict) {
        if (document.isFreezeAppended()) {
            refuseAfterFreeze();
        } else {
            commitEdit(new MarkEdit.Addition(respond.job().getUser(), conflict));
        }
    }

    /** The SDK would repeat a request that got {@code DOCUMENT_FROZEN}. */
    private void refuseAfterFreeze() {
        document.awaitCommit(
                () -> respond.accept(Failures.createPermanent(
                        ErrorCode.FORBIDDEN, "A frozen document takes no marks or dismissals")),
                respond::accept);
    }

    /** {@code marksSeq} is 0 if the request names no version. */
    void dismissConflict(long conflictId, long marksSeq) {
        if (marksSeq > document.getCommittedSeq()) {
            respond.accept(Failures.createFutureSeq(marksSeq, document.getCommittedSeq()));
        } else if (document.isFreezeAppended()) {
            refuseAfterFreeze();
        } else {
            commitEdit(new MarkEdit.Dismissal(conflictId, marksSeq == 0 ? document.getCommittedSeq() : marksSeq));
        }
    }

    /** Answers once the edits that are saved now are checked. */
    void listConflicts(DocumentRequest.ListConflicts request) {
        if (context.conflictWorkers().isFreeOfConflicts(document)) {
            respond.accept(new DocumentResponse.Conflicts(document.getCommittedSeq(), List.of()));
            return;
        }
        addQuery(new ConflictQuery(
                null,
                false,
                (seq, conflicts, isFinal) -> {
                    respond.accept(new DocumentResponse.Conflicts(
                            seq,
                            conflicts.stream()
                                    .map(conflict -> conflict.toConflict(request.user(), request.firstSeq()))
                                    .toList()));
                    return true;
                },
                respond::accept));
    }

    /**
     * Runs {@code finishFreeze} at a moment when the last appended entry has no conflict that {@code request} does not accept, or when
     * the document has passed the version of {@code request}.
     */
    void awaitFreeze(DocumentRequest.Freeze request, Runnable finishFreeze) {
        if (context.conflictWorkers().isFreeOfConflicts(document)) {
            finishFreeze.run();
            return;
        }
        Set<Long> acceptedIds = Set.copyOf(request.acceptedConflictIds());
        addQuery(new ConflictQuery(
                null,
                false,
                (seq, conflicts, isFinal) -> {
                    boolean isOutdated = request.seq() != 0 && request.seq() != document.getAssignedSeq();
                    long openConflictCount = conflicts.stream()
                            .map(OpenConflict::id)
                            .filter(id -> !acceptedIds.contains(id))
                            .count();
                    if (respond.job().isCancelled()) {
                        respond.accept(
                                Failures.createOverloaded("the request was cancelled while it waited for checks"));
                    } else if (openConflictCount > 0 && !isOutdated) {
                        respond.accept(Failures.createPermanent(
                                ErrorCode.OPEN_CONFLICTS,
                                "The document has openConflictCount=%d; resolve them, or freeze with ignoreConflicts"
                                        .formatted(openConflictCount)));
                    } else if (isFinal || isOutdated) {
                        finishFreeze.run();
                    } else {
                        return false;
                    }
                    return true;
                },
                respond::accept));
    }

    private void commitEdit(MarkEdit edit) {
        addQuery(new ConflictQuery(
                edit,
                true,
                (seq, conflicts, isFinal) -> {
                    respond.accept(new DocumentResponse.Committed(0));
                    return true;
                },
                respond::accept));
    }

    private void addQuery(ConflictQuery query) {
        boolean[] hasTimedOut = {false};
        EventLoop.Timer timer = context.loop().schedule(CHECK_TIMEOUT_NANOS, () -> {
            hasTimedOut[0] = true;
            respond.accept(Failures.createOverloaded("edits are still being checked for conflicts"));
        });
        ConflictQuery.Handler handler = (seq, conflicts, isFinal) -> {
            boolean isAnswered = hasTimedOut[0] || query.handler().tryAnswer(seq, conflicts, isFinal);
            if (isAnswered) {
                timer.cancel();
            }
            return isAnswered;
        };
        context.conflictWorkers()
                .addQuery(document, new ConflictQuery(query.edit(), query.needsCommit(), handler, failure -> {
                    timer.cancel();
                    if (!hasTimedOut[0]) {
                        query.onFailure().accept(failure);
                    }
                }));
    }
}
