package dev.lattice.simulation.check;

import dev.lattice.protocol.Conflict;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.conflict.MarkTable;
import dev.lattice.sequencer.conflict.OriginalChecker;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.LogRecord;
import dev.lattice.sequencer.store.PendingCheck;
import dev.lattice.sequencer.store.StoredDocument;
import dev.lattice.sequencer.store.StoredMark;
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
                StoredMark mark = MarkTable.advanceMark(reader, found, entries.size());
                Conflict expected = mark.conflict();
                if (mark.isOpen()
                        && logged.stream()
                                .noneMatch(other -> other.start() <= expected.end() && expected.start() <= other.end())
                        && !endsWithinLargerMark(reader, found)) {
                    throw createViolation("has no mark for " + expected + " of seq=" + check.seq());
                }
                conflictCount++;
            }
        }
        return conflictCount;
    }

    /**
     * Returns whether the passage of {@code found} was marked until it ended, as a part of a larger conflict. By itself it could
     * reopen on equal text, but the owner follows only the conflict that it has joined.
     */
    private boolean endsWithinLargerMark(DocumentReader reader, StoredMark found) {
        StoredMark mark = found;
        while (mark.isOpen() && mark.conflict().seq() < entries.size()) {
            Conflict part = mark.conflict();
            mark = MarkTable.advanceMark(reader, found, part.seq() + 1);
            if (!mark.isOpen()) {
                return storedMarks.stream()
                        .filter(stored -> stored.conflict().seq() <= part.seq())
                        .map(stored -> MarkTable.advanceMark(reader, stored, part.seq()))
                        .filter(StoredMark::isOpen)
                        .map(StoredMark::conflict)
                        .anyMatch(whole -> whole.start() <= part.start()
                                && part.end() <= whole.end()
                                && whole.end() - whole.start() > part.end() - part.start()
                                && whole.users().containsAll(part.users()));
            }
        }
        return false;
    }

    private AssertionError createViolation(String problem) {
        return new AssertionError("document=" + documentId + " " + problem);
    }
}
