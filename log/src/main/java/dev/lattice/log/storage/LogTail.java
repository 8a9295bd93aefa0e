package dev.lattice.log.storage;

import dev.lattice.log.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** The entries of one shard that follow a base position, in memory. Only this package changes it. */
public final class LogTail {
    /** The heap that an entry occupies beyond its payload. */
    private static final int ENTRY_OVERHEAD_BYTES = 56;

    private final List<LogEntry> entries = new ArrayList<>();
    private LogPosition base = LogPosition.START;
    private long sizeBytes;
    private final CRC32C payloadChecksum = new CRC32C();

    /** The {@link LogPrefix#checksum} at the base, and then at each entry. */
    private int[] checksums = {LogPrefix.UNKNOWN_CHECKSUM};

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

    /** Returns the prefix through {@code index}, which lies between the base and the last index. */
    public LogPrefix getPrefix(long index) {
        return new LogPrefix(getPosition(index), getChecksum(index));
    }

    /** Returns whether {@code prefix} ends at the base or at one of the entries, and is not known to differ. */
    public boolean containsPrefix(LogPrefix prefix) {
        return containsPosition(prefix.position())
                && !prefix.differsFrom(getChecksum(prefix.position().index()));
    }

    /** Returns the checksums of the last epoch's entries from {@code firstIndex}, which may be that of the base. */
    public List<Integer> listChecksums(long firstIndex) {
        return LongStream.rangeClosed(firstIndex, getLastIndex())
                .filter(index -> getEpoch(index) == last.epoch())
                .mapToObj(this::getChecksum)
                .toList();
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

    /** Returns whether the tail has {@code entry}, whose index follows the base. */
    boolean containsEntry(LogEntry entry) {
        return entry.index() <= getLastIndex()
                && getEpoch(entry.index()) == entry.epoch()
                && Arrays.equals(
                        entries.get(countEntriesThrough(entry.index()) - 1).payload(), entry.payload());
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
        computeChecksums(batch.previous().index());
    }

    void setBaseChecksum(int checksum) {
        checksums[0] = checksum;
        computeChecksums(base.index());
    }

    void discardThrough(long index) {
        LogPosition newBase = getPosition(index);
        checksums = Arrays.copyOfRange(checksums, countEntriesThrough(index), entries.size() + 1);
        removeEntries(0, countEntriesThrough(index));
        base = newBase;
    }

    void resetTo(LogPosition newBase) {
        removeEntries(0, entries.size());
        base = newBase;
        last = newBase;
        checksums = new int[] {LogPrefix.UNKNOWN_CHECKSUM};
    }

    private int getChecksum(long index) {
        return checksums[countEntriesThrough(index)];
    }

    /** Stored data depends on this function. Each epoch starts a new chain, which ends any unknown checksum. */
    private void computeChecksums(long afterIndex) {
        if (checksums.length <= entries.size()) {
            checksums = Arrays.copyOf(checksums, 2 * entries.size());
        }
        int checksum = getChecksum(afterIndex);
        long epoch = getEpoch(afterIndex);
        for (int offset = countEntriesThrough(afterIndex); offset < entries.size(); offset++) {
            LogEntry entry = entries.get(offset);
            if (entry.epoch() != epoch) {
                epoch = entry.epoch();
                checksum = 1;
            }
            if (checksum != LogPrefix.UNKNOWN_CHECKSUM) {
                payloadChecksum.reset();
                payloadChecksum.update(entry.payload());
                checksum = Integer.rotateLeft(checksum * 0x9E3779B1, 15) + (int) payloadChecksum.getValue();
                checksum = checksum == LogPrefix.UNKNOWN_CHECKSUM ? 1 : checksum;
            }
            checksums[offset + 1] = checksum;
        }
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
