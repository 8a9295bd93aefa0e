package dev.lattice.sequencer.shard;

import dev.lattice.store.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The committed records of one document that the store may not reflect yet. Counts start when it is created. */
final class RecordOverlay {
    private final ArrayDeque<LogRecord> records = new ArrayDeque<>(1);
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

    void addRecord(LogRecord record) {
        records.add(record);
    }

    void dropAppliedRecord() {
        records.remove();
        appliedCount++;
    }

    List<LogRecord> copyRecords() {
        return List.copyOf(records);
    }

    /** Returns the last entries in log order, within both {@code maxCount} and {@code maxBytes}. */
    List<byte[]> getLatestEntries(long maxCount, int maxBytes) {
        List<byte[]> entries = new ArrayList<>(2);
        long byteCount = 0;
        for (var iterator = records.descendingIterator(); entries.size() < maxCount && iterator.hasNext(); ) {
            if (iterator.next() instanceof LogRecord.Numbered numbered) {
                byteCount += numbered.getEntryBytes();
                if (byteCount > maxBytes) {
                    break;
                }
                entries.add(numbered.entry());
            }
        }
        Collections.reverse(entries);
        return entries;
    }
}
