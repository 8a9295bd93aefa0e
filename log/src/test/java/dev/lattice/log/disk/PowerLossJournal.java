package dev.lattice.log.disk;

import dev.lattice.log.harness.PowerLoss;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A real {@link SegmentJournal} with small segments, whose power can fail during an append. */
public final class PowerLossJournal implements Journal, AutoCloseable {
    private static final int SEGMENT_BYTES = 32 << 10;
    private static final long NO_RECORD = -1;

    private final Path directory;
    private final RandomGenerator random;
    private SegmentJournal journal;
    private boolean failNextSync;
    private long unsyncedRecordNumber = NO_RECORD;
    private int discardAllCount;

    public PowerLossJournal(Path directory, RandomGenerator random) {
        this.directory = directory;
        this.random = random;
        journal = openJournal();
    }

    /** Makes the next append write its record, and fail instead of syncing it. */
    public void interruptNextAppend() {
        failNextSync = true;
    }

    /** Returns how often the log has given up the whole journal as damaged. */
    public int getDiscardAllCount() {
        return discardAllCount;
    }

    /** Tears the record of an interrupted append, and opens what remains. */
    public void cutPower() throws IOException {
        journal.close();
        if (unsyncedRecordNumber != NO_RECORD) {
            Path segment = findLastSegment();
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
            int offset = 0;
            while (bytes.getLong(offset + 8) != unsyncedRecordNumber) {
                offset += JournalSegment.HEADER_BYTES + bytes.getInt(offset + 4);
            }
            PowerLoss.tearBytes(bytes.array(), offset, random);
            Files.write(segment, bytes.array());
        }
        failNextSync = false;
        unsyncedRecordNumber = NO_RECORD;
        journal = openJournal();
    }

    @Override
    public void replayRecords(RecordVisitor visitor) {
        journal.replayRecords(visitor);
    }

    @Override
    public void appendRecord(long recordNumber, byte[] record) {
        if (unsyncedRecordNumber == NO_RECORD) {
            journal.appendRecord(recordNumber, record);
            unsyncedRecordNumber = failNextSync ? recordNumber : NO_RECORD;
        }
        if (failNextSync) {
            throw new StorageException("The power failed during recordNumber=" + unsyncedRecordNumber, false, null);
        }
    }

    @Override
    public void discardRecordsBefore(long recordNumber) {
        journal.discardRecordsBefore(recordNumber);
    }

    @Override
    public void discardAllRecords() {
        discardAllCount++;
        journal.discardAllRecords();
    }

    @Override
    public void close() {
        journal.close();
    }

    private SegmentJournal openJournal() {
        return new SegmentJournal(directory, SEGMENT_BYTES, () -> 0);
    }

    private Path findLastSegment() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> !file.endsWith("spare"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
    }
}
