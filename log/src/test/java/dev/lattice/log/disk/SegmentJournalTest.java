package dev.lattice.log.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SegmentJournalTest {
    private static final int SEGMENT_BYTES = 4096;
    private static final int PAYLOAD_BYTES = 1000;
    private static final int RECORD_BYTES = JournalSegment.HEADER_BYTES + PAYLOAD_BYTES;

    @TempDir
    private Path directory;

    private SegmentJournal journal;
    private long nowNanos;

    @BeforeEach
    void appendTenRecords() {
        journal = new SegmentJournal(directory, SEGMENT_BYTES, () -> nowNanos);
        for (long number = 1; number <= 10; number++) {
            journal.appendRecord(number, createPayload(number));
        }
    }

    @AfterEach
    void closeJournal() {
        journal.close();
    }

    @Test
    void replaysRecordsAcrossSegmentsAndRestarts() {
        assertThat(restartAndReplay()).hasSize(10);
        journal.appendRecord(11, createPayload(11));

        assertThat(restartAndReplay()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L);
    }

    @Test
    void syncsSegmentAfterWritingEachRecord(@TempDir Path recordingDirectory) throws IOException {
        Path recordingFile = recordingDirectory.resolve("recording.jfr");
        try (var recording = new Recording()) {
            // JDK 25 records a positional write only if jdk.FileRead is enabled too.
            recording.enable("jdk.FileRead");
            recording.enable("jdk.FileWrite").withThreshold(Duration.ZERO);
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            for (long number = 11; number <= 13; number++) {
                journal.appendRecord(number, createPayload(number));
            }
            recording.stop();
            recording.dump(recordingFile);
        }

        List<String> operations = RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> String.valueOf(event.getString("path")).endsWith(".journal-v1"))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getEventType().getName())
                .toList();
        assertThat(String.join(" ", operations)).matches("(jdk.FileWrite jdk.FileForce ?){3}");
    }

    @Test
    void discardsRecordsOfPartlyFilledSegmentAfterFiveMinutes() {
        nowNanos += Duration.ofMinutes(5).toNanos() + 1;
        journal.appendRecord(11, new byte[0]);

        journal.discardRecordsBefore(11);

        var numbers = new ArrayList<Long>();
        journal.replayRecords((number, record) -> numbers.add(number));
        assertThat(numbers).containsExactly(11L);
    }

    @Test
    void storesRecordLargerThanSegment() {
        journal.appendRecord(11, new byte[3 * SEGMENT_BYTES]);
        journal.appendRecord(12, new byte[1]);
        var sizes = new ArrayList<Integer>();

        journal.replayRecords((number, record) -> sizes.add(record.length));

        assertThat(sizes).endsWith(PAYLOAD_BYTES, 3 * SEGMENT_BYTES, 1);
    }

    @Test
    void discardsOnlyWholeSegmentsBeforeRecordNumber() {
        journal.discardRecordsBefore(7);

        assertThat(restartAndReplay()).containsExactly(5L, 6L, 7L, 8L, 9L, 10L);
    }

    @Test
    void dropsTornLastRecordAndContinues() throws IOException {
        flipByte(9, RECORD_BYTES + 500);

        assertThat(restartAndReplay()).endsWith(8L, 9L);
        journal.appendRecord(10, createPayload(10));
        assertThat(restartAndReplay()).endsWith(8L, 9L, 10L);
    }

    @Test
    void reportsDamagedRecordThatValidRecordFollows() throws IOException {
        flipByte(9, 5);

        assertReplayReportsCorruption();
    }

    @Test
    void reportsDamagedEndOfEarlierSegment() throws IOException {
        flipByte(5, 3 * RECORD_BYTES + 500);

        assertReplayReportsCorruption();
    }

    @Test
    void reportsMissingSegmentAndRecoversByDiscardingAll() throws IOException {
        Files.delete(getSegmentFile(5));

        assertReplayReportsCorruption();
        journal.discardAllRecords();
        journal.appendRecord(1, createPayload(1));
        assertThat(restartAndReplay()).containsExactly(1L);
    }

    private void assertReplayReportsCorruption() {
        assertThatThrownBy(this::restartAndReplay)
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isTrue());
    }

    /** A directory opens and then fails to read, as a file with a bad sector does. The log retries any other failure forever. */
    @Test
    @ExpectedToFail(
            value = "core-2: a failed read of the journal is not corruption",
            withExceptions = AssertionError.class)
    void reportsUnreadableSegmentAsCorruption() throws IOException {
        Files.delete(getSegmentFile(1));
        Files.createDirectory(getSegmentFile(1));

        assertThatThrownBy(this::restartAndReplay)
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isTrue());
    }

    private List<Long> restartAndReplay() {
        journal.close();
        journal = new SegmentJournal(directory, SEGMENT_BYTES, () -> nowNanos);
        var numbers = new ArrayList<Long>();
        journal.replayRecords((number, record) -> {
            assertThat(record).isEqualTo(createPayload(number));
            numbers.add(number);
        });
        return numbers;
    }

    private void flipByte(long firstRecordNumber, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(getSegmentFile(firstRecordNumber));
        bytes[offset] ^= 0x40;
        Files.write(getSegmentFile(firstRecordNumber), bytes);
    }

    private Path getSegmentFile(long firstRecordNumber) {
        return directory.resolve("%020d.journal-v1".formatted(firstRecordNumber));
    }

    private static byte[] createPayload(long number) {
        var payload = new byte[PAYLOAD_BYTES];
        new SplittableRandom(number).nextBytes(payload);
        return payload;
    }
}
