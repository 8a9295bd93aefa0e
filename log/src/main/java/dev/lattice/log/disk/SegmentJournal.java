package dev.lattice.log.disk;

import dev.lattice.log.disk.JournalSegment.StoredRecord;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A journal in a directory of segment files, each named after its first record number and the format version. An
 * append is one write and one fdatasync into a file that a background thread has filled with zeros beforehand.
 */
public final class SegmentJournal implements Journal, AutoCloseable {
    private static final String FILE_SUFFIX = ".journal-v1";
    private static final int DEFAULT_SEGMENT_BYTES = 8 << 20;

    /** Bounds how long a quiet node keeps discarded records, which may hold the text of deleted documents. */
    private static final long MAX_SEGMENT_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private interface FileOperation {
        void run() throws IOException;
    }

    private final Path directory;
    private final Path spareFile;
    private final int segmentBytes;
    private final LongSupplier nanoClock;
    private final TreeMap<Long, Path> segmentFiles = new TreeMap<>();

    /** Belongs to the background thread until {@link #deletionFinished}. */
    private final TreeMap<Long, Path> discardedFiles = new TreeMap<>();

    private CompletableFuture<Void> spareFileReady = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> deletionFinished = CompletableFuture.completedFuture(null);
    private @Nullable JournalSegment activeSegment;
    private long activeSinceNanos;
    private long lastRecordNumber = -1;
    private boolean lastAppendFailed;

    public SegmentJournal(Path directory) {
        this(directory, DEFAULT_SEGMENT_BYTES, System::nanoTime);
    }

    SegmentJournal(Path directory, int segmentBytes, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.directory = directory;
        this.spareFile = directory.resolve("spare");
        this.segmentBytes = segmentBytes;
        runOperation("open", () -> {
            Files.createDirectories(directory);
            FileOperations.syncPath(directory.resolve(".."));
            try (var files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
                files.forEach(file -> segmentFiles.put(
                        Long.parseLong(file.getFileName().toString().replace(FILE_SUFFIX, "")), file));
            }
        });
        prepareSpareFile();
    }

    @Override
    public void replayRecords(RecordVisitor visitor) {
        runOperation("replay", () -> {
            closeActiveSegment();
            lastRecordNumber = -1;
            for (var segment : segmentFiles.entrySet()) {
                JournalSegment.replayFile(
                        segment.getValue(), segment.getKey().equals(segmentFiles.lastKey()), record -> {
                            if (lastRecordNumber >= 0 && record.previousNumber() != lastRecordNumber) {
                                throw new StorageException(
                                        "Journal records are missing between number=%d and number=%d"
                                                .formatted(lastRecordNumber, record.number()),
                                        true,
                                        null);
                            }
                            lastRecordNumber = record.number();
                            visitor.visitRecord(record.number(), record.payload());
                        });
            }
            deleteEmptySegments();
        });
    }

    @Override
    public void appendRecord(long recordNumber, byte[] record) {
        if (recordNumber <= lastRecordNumber) {
            throw new IllegalArgumentException(
                    "recordNumber=" + recordNumber + " must exceed lastRecordNumber=" + lastRecordNumber);
        }
        runOperation("append", () -> {
            JournalSegment segment = activeSegment;
            if (segment == null
                    || lastAppendFailed
                    || nanoClock.getAsLong() - activeSinceNanos > MAX_SEGMENT_AGE_NANOS
                    || segment.getSizeBytes() + JournalSegment.HEADER_BYTES + record.length > segmentBytes) {
                segment = startSegment(recordNumber);
            }
            lastAppendFailed = true;
            segment.appendRecord(new StoredRecord(recordNumber, lastRecordNumber, record));
            lastAppendFailed = false;
            lastRecordNumber = recordNumber;
        });
    }

    @Override
    public void discardRecordsBefore(long recordNumber) {
        Long firstNeededSegment = segmentFiles.floorKey(recordNumber);
        if (firstNeededSegment != null) {
            finishDeletion();
            NavigableMap<Long, Path> oldFiles = segmentFiles.headMap(firstNeededSegment, false);
            discardedFiles.putAll(oldFiles);
            oldFiles.clear();
            // Each file takes milliseconds, and after a large upload there are dozens. Appends must not wait for that.
            deletionFinished = CompletableFuture.runAsync(this::deleteDiscardedFiles);
        }
    }

    @Override
    public void discardAllRecords() {
        finishDeletion();
        runOperation("discard", () -> {
            closeActiveSegment();
            // Newest first: a crash then leaves an old journal, which the log detects, and not one without its start.
            deleteSegments(segmentFiles.descendingMap());
            lastRecordNumber = -1;
        });
    }

    /** Closes the active file and waits for the background thread. */
    @Override
    public void close() {
        CompletableFuture.allOf(spareFileReady, deletionFinished)
                .exceptionally(failure -> null)
                .join();
        runOperation("close", this::closeActiveSegment);
    }

    private JournalSegment startSegment(long firstRecordNumber) throws IOException {
        closeActiveSegment();
        try {
            spareFileReady.join();
        } catch (CompletionException exception) {
            JournalSegment.createZeroFilledFile(spareFile, segmentBytes);
        }
        Path file = directory.resolve("%020d%s".formatted(firstRecordNumber, FILE_SUFFIX));
        Files.move(spareFile, file, StandardCopyOption.ATOMIC_MOVE);
        segmentFiles.put(firstRecordNumber, file);
        prepareSpareFile();
        FileOperations.syncPath(directory);
        activeSinceNanos = nanoClock.getAsLong();
        activeSegment = new JournalSegment(file);
        return activeSegment;
    }

    private void closeActiveSegment() throws IOException {
        if (activeSegment != null) {
            if (lastAppendFailed) {
                JournalSegment.truncateFile(segmentFiles.lastEntry().getValue(), activeSegment.getSizeBytes());
                lastAppendFailed = false;
            }
            activeSegment.close();
            activeSegment = null;
            deleteEmptySegments();
        }
    }

    /** Waits for the background deletion, and repeats what has failed. */
    private void finishDeletion() {
        deletionFinished.exceptionally(failure -> null).join();
        deleteDiscardedFiles();
    }

    private void deleteDiscardedFiles() {
        runOperation("discard", () -> deleteSegments(discardedFiles));
    }

    private void deleteEmptySegments() throws IOException {
        deleteSegments(segmentFiles.tailMap(lastRecordNumber, false));
    }

    private void deleteSegments(NavigableMap<Long, Path> segments) throws IOException {
        while (!segments.isEmpty()) {
            Files.deleteIfExists(segments.firstEntry().getValue());
            FileOperations.syncPath(directory);
            segments.pollFirstEntry();
        }
    }

    private void prepareSpareFile() {
        spareFileReady = CompletableFuture.runAsync(() ->
                runOperation("preallocation", () -> JournalSegment.createZeroFilledFile(spareFile, segmentBytes)));
    }

    private void runOperation(String name, FileOperation operation) {
        try {
            operation.run();
        } catch (IOException exception) {
            throw new StorageException(
                    "Journal " + name + " failed in directory=" + directory + ": " + exception, false, exception);
        }
    }
}
