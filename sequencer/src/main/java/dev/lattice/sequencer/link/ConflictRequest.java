package dev.lattice.sequencer.link;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stores, resolves or lists the conflicts that clients have detected. Each request is safe to repeat. */
record ConflictRequest(DocumentLog document, Responder respond) {
    /** Confirms the epoch before {@code action}, so that no answer rests on a deposed owner's state. */
    static void handleRequest(
            ServiceContext context, String documentId, Responder respond, Consumer<ConflictRequest> action) {
        LifecycleRequest.handleRequest(
                context,
                documentId,
                respond,
                lifecycle -> action.accept(new ConflictRequest(lifecycle.document(), respond)));
    }

    void storeConflict(Conflict conflict) {
        if (conflict.seq() > document.getCommittedSeq()) {
            respond.accept(Failures.createFutureSeq(conflict.seq(), document.getCommittedSeq()));
        } else {
            appendRecord(new LogRecord.ConflictReport(document.getDocumentId(), conflict));
        }
    }

    void resolveConflict(long conflictId) {
        appendRecord(new LogRecord.ConflictResolution(document.getDocumentId(), conflictId));
    }

    void listConflicts(String user) {
        long headSeq = document.getCommittedSeq();
        document.getTasks()
                .readCommitted(
                        respond.job(),
                        TaskClass.HISTORY,
                        reader -> new DocumentResponse.Conflicts(
                                headSeq, transformConflicts(reader, reader.readOpenConflicts(user), headSeq)),
                        respond::accept,
                        respond::accept);
    }

    /** Moves each passage to version {@code headSeq}. Text that is inserted at either of its ends stays outside it. */
    private static List<Conflict> transformConflicts(DocumentReader reader, List<Conflict> stored, long headSeq) {
        // The store may hold a report that committed after headSeq was read. Its announcement follows this answer.
        List<Conflict> conflicts = new ArrayList<>(stored);
        conflicts.removeIf(conflict -> conflict.seq() > headSeq);
        long firstSeq = conflicts.stream().mapToLong(Conflict::seq).min().orElse(headSeq);
        reader.visitEntries(firstSeq, headSeq, (seq, entry) -> {
            Delta edit = DeltaCodec.decode(entry.delta());
            conflicts.replaceAll(conflict -> conflict.seq() < seq ? transformConflict(conflict, seq, edit) : conflict);
            return true;
        });
        return conflicts;
    }

    private static Conflict transformConflict(Conflict conflict, long seq, Delta edit) {
        int end = edit.transformPosition(conflict.end(), true);
        int start = Math.min(edit.transformPosition(conflict.start(), false), end);
        return new Conflict(conflict.id(), seq, start, end, conflict.wordings());
    }

    private void appendRecord(LogRecord record) {
        if (document.canAppend()) {
            document.appendRecord(record);
            document.awaitCommit(() -> respond.accept(new DocumentResponse.Committed(0)), respond::accept);
        } else {
            respond.accept(Failures.createBacklogFull());
        }
    }
}
