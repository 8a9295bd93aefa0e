package dev.lattice.testkit;

import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.StorageException;
import java.util.ArrayList;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A journal in memory. Discarded records linger for a while, as they do in a partly used file. */
final class SimulatedJournal implements Journal {
    private static final byte[] CORRUPT_RECORD = new byte[0];
    private static final int RECORDS_PER_FILE = 16;

    private final TreeMap<Long, byte[]> records = new TreeMap<>();
    private final Runnable requireFreeSpace;
    private long firstRetainedNumber;

    SimulatedJournal(Runnable requireFreeSpace) {
        this.requireFreeSpace = requireFreeSpace;
    }

    @Override
    public void replayRecords(RecordVisitor visitor) {
        records.forEach((recordNumber, record) -> {
            if (record == CORRUPT_RECORD) {
                throw new StorageException("Checksum mismatch at recordNumber=" + recordNumber, true, null);
            }
            visitor.visitRecord(recordNumber, record);
        });
    }

    @Override
    public void appendRecord(long recordNumber, byte[] record) {
        requireFreeSpace.run();
        records.put(recordNumber, record.clone());
    }

    @Override
    public void discardRecordsBefore(long recordNumber) {
        firstRetainedNumber = Math.max(firstRetainedNumber, recordNumber);
        records.headMap(recordNumber - recordNumber % RECORDS_PER_FILE).clear();
    }

    @Override
    public void discardAllRecords() {
        records.clear();
        firstRetainedNumber = 0;
    }

    void reclaimDiscardedRecords(RandomGenerator random) {
        records.headMap(firstRetainedNumber - random.nextInt(RECORDS_PER_FILE)).clear();
    }

    void corruptRecord(RandomGenerator random) {
        if (!records.isEmpty()) {
            records.put(new ArrayList<>(records.keySet()).get(random.nextInt(records.size())), CORRUPT_RECORD);
        }
    }

    void copyTo(SimulatedJournal target) {
        target.records.clear();
        target.records.putAll(records);
        target.firstRetainedNumber = firstRetainedNumber;
    }
}
