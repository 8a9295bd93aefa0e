package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.LoggedEdit;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.RestoreClientId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The entries that one task checks, and the user whose share of the threads pays for that. */
final class EditBatch {
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final int MAX_BYTES = 1 << 20;

    /** In bytes, changed characters and replayed entries. It exceeds one user's keystrokes in a round. */
    private static final long MAX_SHARED_COST = 512;

    final List<LoggedEdit> edits = new ArrayList<>();

    /** Whether an edit has originals that only its pending check stores, so that a reload would lack them. */
    boolean hasPendingOriginals;

    private final long afterSeq;
    private final long cachedSeq;
    private final Map<String, Long> costsByUser = new LinkedHashMap<>();
    private long oldestSeq;
    private long byteCount;

    /** {@code cachedSeq} is the earliest version that the detector can probably use without a replay. */
    EditBatch(long afterSeq, long cachedSeq) {
        this.afterSeq = afterSeq;
        this.cachedSeq = cachedSeq;
        this.oldestSeq = afterSeq;
    }

    /** Reads entries through {@code maxSeq}, or fewer. Blocks. */
    void readEdits(StoredEditLog log, long maxSeq, boolean mayHavePendingChecks) {
        long[] lastSeq = {Math.min(maxSeq, afterSeq + MAX_ENTRY_COUNT)};
        Map<Long, Originals> pendingOriginals = new HashMap<>();
        if (mayHavePendingChecks) {
            long[] originalsBytes = {0};
            log.reader.getConflicts().visitPendingChecks(afterSeq, lastSeq[0], check -> {
                pendingOriginals.put(check.seq(), check.originals());
                originalsBytes[0] += check.originals().encoded().length;
                lastSeq[0] = originalsBytes[0] < MAX_BYTES ? lastSeq[0] : check.seq();
                return check.seq() < lastSeq[0];
            });
        }
        log.visitEntries(afterSeq, lastSeq[0], (seq, entry, provenance) -> {
            // Only an entry of release 0.4.0 has a pending check and no provenance.
            Originals originals = provenance.isEmpty() ? pendingOriginals.get(seq) : null;
            LoggedEdit edit = StoredEditLog.decodeEdit(
                    seq, entry, provenance, originals == null ? provenance.originals() : originals);
            int editBytes = entry.delta().length
                    + provenance.getByteCount()
                    + (originals == null ? 0 : originals.encoded().length);
            edits.add(edit);
            hasPendingOriginals |= originals != null;
            addCost(edit.user(), editBytes + countRemovedOrFormatted(edit.delta()), findOldestSeq(edit));
            byteCount += editBytes;
            return byteCount < MAX_BYTES;
        });
    }

    /** Charges {@code user} for {@code mark}. The replay for an earlier version has no work limit of its own, so it counts as costly. */
    void addMark(String user, Conflict mark) {
        addCost(user, mark.end() - mark.start() + (mark.seq() < getLastSeq() ? MAX_SHARED_COST + 1 : 0), mark.seq());
    }

    /** Charges {@code user} for {@code cost}, and for a replay from version {@code namedSeq}. */
    private void addCost(String user, long cost, long namedSeq) {
        costsByUser.merge(user, cost + Math.max(0, cachedSeq - namedSeq), Long::sum);
        oldestSeq = Math.min(oldestSeq, namedSeq);
    }

    long getLastSeq() {
        return afterSeq + edits.size();
    }

    /** Returns the earliest version that this batch names. */
    long getOldestSeq() {
        return oldestSeq;
    }

    /** Returns the user whose edits cost the most, unless that is little. */
    Optional<String> findCostlyUser() {
        return costsByUser.entrySet().stream()
                .filter(cost -> cost.getValue() > MAX_SHARED_COST)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    private static long countRemovedOrFormatted(Delta delta) {
        return (long) delta.getInsertedLength() - delta.getLengthChange() + delta.getFormattedLength();
    }

    private static long findOldestSeq(LoggedEdit edit) {
        Declaration declaration = edit.declaration();
        long seq = declaration == null ? edit.seq() : declaration.getOldestSeq();
        for (Original original : edit.originals()) {
            seq = Math.min(seq, original.baseSeq());
        }
        return Math.max(
                1,
                Math.min(
                        seq,
                        RestoreClientId.parseClientId(edit.clientId())
                                .map(RestoreClientId::seq)
                                .orElse(seq)));
    }
}
