package dev.lattice.sequencer.link;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.conflict.ConflictWorker;
import dev.lattice.sequencer.conflict.MarkTable;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Marks, dismisses or lists conflicts, or requires that there are none. Each request is safe to repeat. */
record ConflictRequest(ServiceContext context, DocumentLog document, Responder respond) {
    /** How long a request waits for pending checks. */
    static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    static DocumentResponse.Failure createCheckTimeout() {
        return Failures.createOverloaded("edits are still being checked for conflicts");
    }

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
        long headSeq = document.getCommittedSeq();
        if (!conflict.wordings().isEmpty()) {
            // From a gateway of release 0.2.0.
            respond.accept(Failures.createPermanent(ErrorCode.FORBIDDEN, "Clients may not store wordings"));
        } else if (conflict.seq() > headSeq) {
            respond.accept(Failures.createFutureSeq(conflict.seq(), headSeq));
        } else if (conflict.seq() == headSeq) {
            addMark(StoredMark.withoutText(conflict));
        } else {
            // As its user's task, this cannot delay the document's other marks.
            document.getTasks()
                    .readCommitted(
                            respond.job(),
                            TaskClass.HISTORY,
                            reader -> MarkTable.advanceReport(
                                    reader, conflict, respond.job().getUser(), headSeq),
                            mark -> addMark(mark.orElse(null)),
                            respond::accept);
        }
    }

    void dismissConflict(long conflictId, boolean isReverted) {
        commitChange(worker -> worker.dismissMark(conflictId, isReverted));
    }

    /** Waits for the checks of the edits that are saved now, and fails rather than omit their marks. */
    void listConflicts(String user) {
        if (context.conflictWorkers().isFreeOfConflicts(document)) {
            respond.accept(new DocumentResponse.Conflicts(document.getCommittedSeq(), List.of()));
            return;
        }
        long reportedSeq = document.getCommittedHead().conflicts().reportedSeq();
        long deadlineNanos = context.loop().getNanoTime() + CHECK_TIMEOUT_NANOS;
        queryMarks(worker -> {}, table -> {
            boolean isChecked = document.getCommittedHead().conflicts().checkedSeq() >= reportedSeq;
            if (!isChecked && context.loop().getNanoTime() < deadlineNanos) {
                return false;
            }
            respond.accept(
                    isChecked
                            ? new DocumentResponse.Conflicts(table.getSeq(), table.listConflicts(user))
                            : createCheckTimeout());
            return true;
        });
    }

    /** {@code mark} is null if its passage no longer exists. */
    private void addMark(@Nullable StoredMark mark) {
        if (document.isFreezeAppended()) {
            // The SDK of release 0.2.0 would repeat its request forever after document_frozen.
            document.awaitCommit(
                    () -> respond.accept(
                            Failures.createPermanent(ErrorCode.FORBIDDEN, "A frozen document takes no marks")),
                    respond::accept);
        } else if (mark == null) {
            respond.accept(new DocumentResponse.Committed(0));
        } else {
            commitChange(worker -> worker.addMark(mark));
        }
    }

    private void commitChange(Consumer<ConflictWorker> change) {
        queryMarks(change, table -> {
            respond.accept(new DocumentResponse.Committed(0));
            return true;
        });
    }

    private void queryMarks(Consumer<ConflictWorker> change, Predicate<MarkTable> tryAnswer) {
        queryMarks(change, tryAnswer, respond::accept);
    }

    void queryMarks(
            Consumer<ConflictWorker> change,
            Predicate<MarkTable> tryAnswer,
            Consumer<DocumentResponse.Failure> onFailure) {
        ConflictWorker worker = context.conflictWorkers().getWorker(document);
        if (worker.isOverloaded()) {
            onFailure.accept(Failures.createOverloaded("too many requests wait for the document's conflicts"));
        } else {
            change.accept(worker);
            worker.queryMarks(tryAnswer, onFailure);
        }
    }
}
