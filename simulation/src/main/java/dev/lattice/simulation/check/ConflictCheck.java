package dev.lattice.simulation.check;

import dev.lattice.protocol.Conflict;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.conflict.MarkTable;
import dev.lattice.sequencer.conflict.OriginalChecker;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.PendingCheck;
import dev.lattice.store.StoredDocument;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that no fault loses an original, its check, or a conflict that a check without faults finds. */
final class ConflictCheck {
    private final String documentId;
    private final List<LogRecord> entries = new ArrayList<>();
    private final List<PendingCheck> checks = new ArrayList<>();
    private final Set<Long> completedSeqs = new HashSet<>();
    private final Map<Long, StoredMark> latestMarks = new HashMap<>();
    private final List<StoredMark> storedMarks = new ArrayList<>();

    /** The records beside the entries that decide how a mark follows an entry. */
    private final Set<LogRecord> contextRecords = new LinkedHashSet<>();

    ConflictCheck(String documentId) {
        this.documentId = documentId;
    }

    /** Records the next entry. That of a creation must hold its content. */
    void addEntry(LogRecord.Numbered record) {
        entries.add(record);
        if (record instanceof LogRecord.Edit edit && !edit.originals().isEmpty()) {
            checks.add(PendingCheck.fromEdit(edit));
        }
    }

    /** Records another committed record, possibly again. */
    void addRecord(LogRecord record) {
        if (record instanceof LogRecord.CheckCompletion completion) {
            completedSeqs.add(completion.seq());
        } else if (record instanceof LogRecord.ReadAccess || record instanceof LogRecord.EditBase) {
            contextRecords.add(record);
        } else if (record instanceof LogRecord.ConflictReport report) {
            storedMarks.add(report.mark());
            latestMarks.merge(
                    report.mark().conflict().id(),
                    report.mark(),
                    (known, next) -> next.conflict().seq() >= known.conflict().seq() ? next : known);
        }
    }

    boolean hasMarks() {
        return !latestMarks.isEmpty();
    }

    int countPendingChecks() {
        return checks.size() - completedSeqs.size();
    }

    boolean hasPendingCheck() {
        return countPendingChecks() > 0;
    }

    /** Returns the number of conflicts that the logged originals have. */
    int checkMarks() {
        if (hasPendingCheck()) {
            throw createViolation("completed %d of checkCount=%d".formatted(completedSeqs.size(), checks.size()));
        }
        var reader = new DocumentReader(
                new StoredDocument(documentId, value -> () -> value),
                0,
                documentId,
                Stream.concat(entries.stream(), contextRecords.stream()).toList());
        List<Conflict> logged = latestMarks.values().stream()
                .map(mark -> MarkTable.advanceMark(reader, mark, entries.size()).conflict())
                .toList();
        var checker = new OriginalChecker();
        int conflictCount = 0;
        for (PendingCheck check : checks) {
            OriginalChecker.Result result =
                    checker.checkOriginals(reader, check, 0, new CostMeter(Job.createUnmetered(Job.NO_USER)));
            if (result.ignoredCount() > 0) {
                throw createViolation("has an original at seq=" + check.seq() + " that fails verification");
            }
            for (StoredMark found : result.marks()) {
                if (!isFollowed(reader, found, logged)) {
                    Conflict expected =
                            MarkTable.advanceMark(reader, found, entries.size()).conflict();
                    throw createViolation("has no mark for " + expected + " of seq=" + check.seq());
                }
                conflictCount++;
            }
        }
        return conflictCount;
    }

    /**
     * Returns whether {@code first} ends, or is one of the {@code logged} conflicts in the last version. The owner follows a cut
     * only for the mark that a conflict has joined, which can reopen on other pastes, so the same may hold for that mark instead.
     */
    private boolean isFollowed(DocumentReader reader, StoredMark first, List<Conflict> logged) {
        StoredMark last = MarkTable.advanceMark(reader, first, entries.size());
        Conflict expected = last.conflict();
        if (!last.isOpen()
                || logged.stream()
                        .anyMatch(other -> other.start() <= expected.end() && expected.start() <= other.end())) {
            return true;
        }
        StoredMark mark = first;
        while (mark.conflict().seq() < entries.size()) {
            StoredMark part = mark;
            long seq = part.conflict().seq();
            mark = MarkTable.advanceMark(reader, first, seq + 1);
            // An insert fills an empty mark, but is outside a joined one that starts or ends there.
            boolean mayDiverge = mark.getDetails().endedSeq() > seq
                    || (part.conflict().start() == part.conflict().end()
                            && mark.conflict().start() < mark.conflict().end());
            if (mayDiverge
                    && storedMarks.stream()
                            .filter(stored -> stored.conflict().seq() <= seq)
                            .map(stored -> MarkTable.advanceMark(reader, stored, seq))
                            .anyMatch(whole -> hasJoined(part, whole) && isFollowed(reader, whole, logged))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code wholeMark} covers {@code partMark}, with a larger range, more users, or a text that the part lacks. */
    private static boolean hasJoined(StoredMark partMark, StoredMark wholeMark) {
        Conflict part = partMark.conflict();
        Conflict whole = wholeMark.conflict();
        return wholeMark.isOpen()
                && whole.start() <= part.start()
                && part.end() <= whole.end()
                && whole.users().containsAll(part.users())
                && (whole.end() - whole.start() > part.end() - part.start()
                        || whole.users().size() > part.users().size()
                        || (partMark.text() == null && wholeMark.text() != null));
    }

    private AssertionError createViolation(String problem) {
        return new AssertionError("document=" + documentId + " " + problem);
    }
}
