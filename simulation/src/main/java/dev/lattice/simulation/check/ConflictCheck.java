package dev.lattice.simulation.check;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.ConflictDetector.SegmentStart;
import dev.lattice.conflict.LoggedEdit;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.sequencer.conflict.ConflictChecker;
import dev.lattice.sequencer.conflict.StoredEditLog;
import dev.lattice.store.AttachedProvenances;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no fault loses a check or a conflict: the stored state must give what one detector finds in the whole log. Each
 * checkpoint, with its IDs, users and wordings, must also be the one that a new owner would have logged, however its owner was discarded.
 */
final class ConflictCheck {
    private final String documentId;
    private final NavigableMap<Long, LogRecord> recordsByLogIndex = new TreeMap<>();
    private final List<LoggedEdit> edits = new ArrayList<>();
    private final NavigableSet<Long> pendingSeqs = new TreeSet<>();
    private boolean hasMarks;

    private @Nullable LogRecord previousRecord;

    ConflictCheck(String documentId) {
        this.documentId = documentId;
    }

    /** Records a committed record, possibly again. That of a creation must hold its content. */
    void addRecord(long logIndex, LogRecord record) {
        if (recordsByLogIndex.putIfAbsent(logIndex, record) != null) {
            return;
        }
        hasMarks |= record instanceof LogRecord.ConflictReport || record instanceof LogRecord.DisputeCheckpoint;
        if (record instanceof LogRecord.CheckCompletion completion) {
            pendingSeqs.headSet(completion.seq(), true).clear();
        } else if (record instanceof LogRecord.Edit edit) {
            Provenance provenance =
                    AttachedProvenances.joinRecords(previousRecord, edit).provenance();
            edits.add(StoredEditLog.decodeEdit(
                    edit.seq(), Entry.readFrom(new ByteReader(edit.entry())), provenance, provenance.originals()));
            if (edit.needsCheck()) {
                pendingSeqs.add(edit.seq());
            }
        }
        previousRecord = record;
    }

    boolean hasMarks() {
        return hasMarks;
    }

    boolean hasPendingCheck() {
        return !pendingSeqs.isEmpty();
    }

    /** Returns the number of open conflicts. {@code isSealed} tells whether a freeze has found none. */
    int checkMarks(boolean isSealed) {
        if (!pendingSeqs.isEmpty()) {
            throw createViolation("has not checked the entries " + pendingSeqs);
        }
        checkCheckpoints();
        DocumentReader reader = createReader(recordsByLogIndex.values());
        var log = new StoredEditLog(reader, edits);
        ConflictDetector detector = ConflictDetector.create(log, 1);
        detector.advanceTo(log, edits.size() + 1L);
        List<OpenConflict> expected = detector.listConflicts();
        List<OpenConflict> actual = ConflictChecker.readConflicts(documentId, reader);
        boolean isCorrect = describeConflicts(actual).equals(describeConflicts(expected));
        if (!isCorrect || (isSealed && !expected.isEmpty())) {
            throw createViolation("has the conflicts %s instead of %s, with isSealed=%b"
                    .formatted(describeConflicts(actual), describeConflicts(expected), isSealed));
        }
        return expected.size();
    }

    private void checkCheckpoints() {
        // The first checkpoint after the marks of feature level 4 also depends on the version of its load.
        boolean followsMarks = false;
        for (Map.Entry<Long, LogRecord> entry : recordsByLogIndex.entrySet()) {
            followsMarks |= entry.getValue() instanceof LogRecord.ConflictReport;
            if (entry.getValue() instanceof LogRecord.DisputeCheckpoint checkpoint) {
                if (!followsMarks) {
                    checkCheckpoint(entry.getKey(), checkpoint.bytes());
                }
                followsMarks = false;
            }
        }
    }

    private void checkCheckpoint(long logIndex, byte[] actual) {
        long seq = SegmentStart.decode(actual).seq();
        ConflictDetector detector = ConflictChecker.loadDetector(
                documentId, createReader(recordsByLogIndex.headMap(logIndex).values()), seq);
        detector.endSegment();
        byte[] expected = detector.getSegmentStart().checkpoint();
        if (!Arrays.equals(actual, expected)) {
            throw createViolation("has the checkpoint %s of seq=%d at logIndex=%d, but a new owner would have logged %s"
                    .formatted(
                            HexFormat.of().formatHex(actual),
                            seq,
                            logIndex,
                            HexFormat.of().formatHex(expected)));
        }
    }

    private DocumentReader createReader(Collection<LogRecord> records) {
        return new DocumentReader(
                new StoredDocument(documentId, value -> () -> value), 0, documentId, List.copyOf(records));
    }

    private static List<String> describeConflicts(List<OpenConflict> conflicts) {
        return conflicts.stream()
                .map(conflict -> "%d [%d, %d)".formatted(conflict.id(), conflict.start(), conflict.end()))
                .toList();
    }

    private AssertionError createViolation(String problem) {
        return new AssertionError("document=" + documentId + " " + problem);
    }
}
