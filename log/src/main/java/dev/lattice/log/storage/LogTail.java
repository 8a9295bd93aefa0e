package dev.lattice.log.storage;

import dev.lattice.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The entries of one shard that follow a base position, in memory. Only this package changes it. */
public final class LogTail {
    /** The heap that an entry occupies beyond its payload. */
    private static final int ENTRY_OVERHEAD_BYTES = 56;

    private final List<LogEntry> entries = new ArrayList<>();
    private LogPosition base = LogPosition.START;
    private long sizeBytes;

    // Every append starts at the end of the tail; this copy spares it a cache miss on the last entry.
    private LogPosition last = LogPosition.START;

    /** Returns the position before the first entry. For a {@link Replica}, it is the applied position. */
    public LogPosition getBase() {
        return base;
    }

    public long getLastIndex() {
        return last.index();
    }

    public LogPosition getLastPosition() {
        return last;
    }

    /** Returns the position at {@code index}, which lies between the base and the last index. */
    public LogPosition getPosition(long index) {
        return new LogPosition(getEpoch(index), index);
    }

    /** Returns whether {@code position} is the base or one of the entries. */
    public boolean containsPosition(LogPosition position) {
        return position.index() >= base.index()
                && position.index() <= getLastIndex()
                && getEpoch(position.index()) == position.epoch();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the entries in {@code (afterIndex, lastIndex]}, up to the first one that reaches {@code maxBytes}. */
    public EntryBatch readBatch(long afterIndex, long lastIndex, long maxBytes) {
        var batchEntries = new ArrayList<LogEntry>((int) Math.min(lastIndex - afterIndex, 1024));
        long batchBytes = 0;
        for (long index = afterIndex + 1; index <= lastIndex && batchBytes < maxBytes; index++) {
            LogEntry entry = entries.get(countEntriesThrough(index) - 1);
            batchEntries.add(entry);
            batchBytes += getEntryBytes(entry);
        }
        return new EntryBatch(getPosition(afterIndex), batchEntries);
    }

    long getEpoch(long index) {
        // Epochs never decrease along a log, so a tail within one epoch needs no lookup.
        if (index == last.index() || base.epoch() == last.epoch()) {
            return last.epoch();
        }
        return index == base.index()
                ? base.epoch()
                : entries.get(countEntriesThrough(index) - 1).epoch();
    }

    /** Replaces everything after {@code batch.previous()}, which becomes the base if this tail does not contain it. */
    void overwriteEntries(EntryBatch batch) {
        if (!containsPosition(batch.previous())) {
            resetTo(batch.previous());
        } else if (batch.previous().index() < getLastIndex()) {
            removeEntries(countEntriesThrough(batch.previous().index()), entries.size());
        }
        for (LogEntry entry : batch.entries()) {
            entries.add(entry);
            sizeBytes += getEntryBytes(entry);
        }
        last = batch.getLastPosition();
    }

    void discardThrough(long index) {
        LogPosition newBase = getPosition(index);
        removeEntries(0, countEntriesThrough(index));
        base = newBase;
    }

    void resetTo(LogPosition newBase) {
        removeEntries(0, entries.size());
        base = newBase;
        last = newBase;
    }

    private void removeEntries(int startOffset, int endOffset) {
        List<LogEntry> removedEntries = entries.subList(startOffset, endOffset);
        for (LogEntry entry : removedEntries) {
            sizeBytes -= getEntryBytes(entry);
        }
        removedEntries.clear();
    }

    private int countEntriesThrough(long index) {
        return Math.toIntExact(index - base.index());
    }

    private static long getEntryBytes(LogEntry entry) {
        return (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
    }
}
