package dev.lattice.sequencer.shard;

import dev.lattice.protocol.Limits;
import dev.lattice.store.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** The committed records of one document that the store may not reflect yet. Counts start when it is created. */
final class RecordOverlay {
    /**
     * Has the payload of each small edit, and any other {@link LogRecord} itself. The log holds that array anyway, so a keystroke adds
     * no object for the collector to copy.
     */
    private final ArrayDeque<Object> records = new ArrayDeque<>(1);

    private long appliedCount;

    boolean isEmpty() {
        return records.isEmpty();
    }

    long getAppliedCount() {
        return appliedCount;
    }

    long getCommittedCount() {
        return appliedCount + records.size();
    }

    void addRecord(LogRecord record, byte[] payload) {
        records.add(
                record instanceof LogRecord.Edit && payload.length <= Limits.MAX_SMALL_EDIT_BYTES ? payload : record);
    }

    void dropAppliedRecord() {
        records.remove();
        appliedCount++;
    }

    /** Returns a function that decodes the current records on any thread. */
    Supplier<List<LogRecord>> copyRecords() {
        Object[] copy = records.toArray();
        return () -> Arrays.stream(copy)
                .map(item -> item instanceof byte[] payload ? LogRecord.decode(payload) : (LogRecord) item)
                .toList();
    }

    /** Returns the last entries in log order, within both {@code maxCount} and {@code maxBytes}. */
    List<byte[]> getLatestEntries(long maxCount, int maxBytes) {
        List<byte[]> entries = new ArrayList<>(2);
        long byteCount = 0;
        for (var iterator = records.descendingIterator(); entries.size() < maxCount && iterator.hasNext(); ) {
            Object item = iterator.next();
            byte[] entry;
            if (item instanceof byte[] payload) {
                entry = LogRecord.Edit.readEntry(payload);
            } else if (item instanceof LogRecord.Numbered numbered) {
                if (byteCount + numbered.getEntryBytes() > maxBytes) {
                    break;
                }
                entry = numbered.entry();
            } else {
                continue;
            }
            byteCount += entry.length;
            if (byteCount > maxBytes) {
                break;
            }
            entries.add(entry);
        }
        Collections.reverse(entries);
        return entries;
    }
}
