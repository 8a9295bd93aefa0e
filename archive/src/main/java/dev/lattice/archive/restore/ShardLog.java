package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Compression;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.LogRecord;
import dev.lattice.store.RecordTimes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the entries of one shard that follow a base copy, up to the time of a restore, from the segments in order. */
final class ShardLog {
    /** Unless the cluster's clocks step, no record is dated this long before its predecessor. */
    private static final long MAX_REORDERING_MILLIS = 5_000;

    private final Catalog.Base base;
    private final long targetMillis;
    private final SpillFile spillFile;
    private final int maxBufferBytes;
    private final List<Supplier<byte[]>> blocks = new ArrayList<>();
    private ByteWriter buffer = new ByteWriter();

    /** Records without a time, which are kept if a later record or the segment shows that they precede the target. */
    private final List<LogEntry> undatedEntries = new ArrayList<>();

    /** The first of those that users can see, if it may precede the target. */
    private @Nullable UndatedChange undatedChange;

    private long index;
    private long lastKeptIndex;
    private long lastRecordMillis;
    private long completeMillis;

    /** The highest index that any segment has shown, which a later recovery epoch exceeds. */
    private long furthestIndex;

    /** Whether a segment is lost, and no later one has shown that it had no entry of this shard. */
    private boolean isInterrupted;

    /** Whether a record from after the target has ended the collection. */
    private boolean isFinished;

    /** The index and the time of that record. */
    private long endIndex;

    private long endMillis;

    /** The earliest time up to the target that a record after that one has. Either record may have the wrong time. */
    private long reorderedMillis = Long.MAX_VALUE;

    /** A change of {@code documentId} that was committed after {@code afterMillis}. */
    record UndatedChange(String documentId, long afterMillis) {}

    /** {@code targetMillis} is {@link RestorePlan#LATEST} or a time. */
    ShardLog(Catalog.Base base, long targetMillis, SpillFile spillFile, int maxBufferBytes) {
        this.base = base;
        this.targetMillis = targetMillis;
        this.spillFile = spillFile;
        this.maxBufferBytes = maxBufferBytes;
        this.index = base.copy().computeMinIndex();
        this.lastKeptIndex = index;
        this.completeMillis = base.copy().cursor().completeMillis();
    }

    Catalog.Base getBase() {
        return base;
    }

    long getLastKeptIndex() {
        return lastKeptIndex;
    }

    /** Returns the time before which no entry is missing. */
    long getCompleteMillis() {
        long orderedMillis = Math.min(completeMillis, reorderedMillis - 1);
        return undatedChange == null ? orderedMillis : Math.min(orderedMillis, undatedChange.afterMillis());
    }

    /** Returns a description of the records whose order contradicts their times, if the target is between those. */
    Optional<String> describeClockStep() {
        return reorderedMillis == Long.MAX_VALUE
                ? Optional.empty()
                : Optional.of("The cluster's clocks may have stepped: in shard=%d, a record of %s follows one of %s"
                        .formatted(
                                base.copy().shard(),
                                Instant.ofEpochMilli(reorderedMillis),
                                Instant.ofEpochMilli(endMillis)));
    }

    Optional<UndatedChange> findUndatedChange() {
        return Optional.ofNullable(undatedChange);
    }

    /** Returns whether the cursors say that every entry up to the target was read. The records' own times have precedence. */
    boolean hasReachedTarget() {
        return completeMillis >= targetMillis;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Returns whether entries that a restore to the target needs are missing, or may be. */
    boolean isIncomplete() {
        return targetMillis == RestorePlan.LATEST ? hasGap() : getCompleteMillis() < targetMillis;
    }

    /** Adds what {@code segment} says about this shard. {@code page} is null if the shard has not changed. */
    void addSegment(Segment segment, @Nullable LogPage page) {
        ShardCursor cursor = segment.cursors().get(base.copy().shard());
        long recoveryEpoch = base.copy().cursor().recoveryEpoch();
        if (isFinished && page != null && page.recoveryEpoch() == recoveryEpoch) {
            LogPage.visitEntries(page.entries(), this::checkLaterEntry);
        }
        if (isFinished || !cursor.isKnown() || cursor.recoveryEpoch() < recoveryEpoch) {
            return;
        }
        furthestIndex =
                Math.max(furthestIndex, cursor.recoveryEpoch() > recoveryEpoch ? Long.MAX_VALUE : cursor.index());
        if (cursor.recoveryEpoch() != recoveryEpoch || (page == null ? cursor.index() : page.afterIndex()) > index) {
            return;
        }
        isInterrupted = false;
        // The scan starts at the oldest base copy of any shard, so this one may already reflect the page.
        if (page != null && cursor.index() > index) {
            if (targetMillis == RestorePlan.LATEST) {
                buffer.writeRaw(page.entries());
                lastKeptIndex = cursor.index();
            } else {
                LogPage.visitEntries(page.entries(), this::addEntryByTime);
            }
        }
        if (!isFinished && cursor.index() >= index && segment.timeMillis() <= targetMillis) {
            keepUndatedEntries();
        }
        if (buffer.size() >= maxBufferBytes) {
            blocks.add(spillFile.storeValue(Compression.compress(buffer)));
            buffer = new ByteWriter();
        }
        index = Math.max(index, cursor.index());
        completeMillis = Math.max(completeMillis, cursor.completeMillis());
    }

    /** Records that a segment with {@code sequence} cannot be read. */
    void addLostSegment(long sequence) {
        isInterrupted |= sequence >= base.manifest().firstSequence();
    }

    /** Records that no entry was committed between the last segment and {@code timeMillis}. */
    void extendCompleteTime(long timeMillis) {
        if (!hasGap()) {
            completeMillis = Math.max(completeMillis, timeMillis);
        }
    }

    /** Visits each collected entry once, in order. */
    void visitEntries(Consumer<LogEntry> visitor) {
        long[] lastIndex = {0};
        Consumer<LogEntry> visitNewEntry = entry -> {
            if (entry.index() > lastIndex[0]) {
                lastIndex[0] = entry.index();
                visitor.accept(entry);
            }
        };
        blocks.forEach(block -> LogPage.visitEntries(Compression.decompress(block.get()), visitNewEntry));
        LogPage.visitEntries(buffer.toByteArray(), visitNewEntry);
    }

    private boolean hasGap() {
        return isInterrupted || furthestIndex > index;
    }

    private void addEntryByTime(LogEntry entry) {
        if (isFinished) {
            checkLaterEntry(entry);
            return;
        }
        if (entry.index() <= index) {
            return;
        }
        LogRecord record = LogRecord.decode(entry.payload());
        OptionalLong timeMillis = RecordTimes.findTimeMillis(record, entry.payload());
        undatedEntries.add(entry);
        if (timeMillis.isEmpty()) {
            long afterMillis = Math.max(completeMillis, lastRecordMillis);
            if (undatedChange == null && afterMillis < targetMillis && RecordTimes.isVisibleChange(record)) {
                undatedChange = new UndatedChange(record.documentId(), afterMillis);
            }
        } else if (timeMillis.getAsLong() <= targetMillis) {
            lastRecordMillis = timeMillis.getAsLong();
            keepUndatedEntries();
        } else {
            isFinished = true;
            endIndex = entry.index();
            endMillis = timeMillis.getAsLong();
            completeMillis = Math.max(completeMillis, targetMillis);
            undatedEntries.clear();
        }
    }

    private void checkLaterEntry(LogEntry entry) {
        if (entry.index() <= endIndex) {
            return;
        }
        // A record that is also dated before the collected ones has the wrong time itself.
        long minMillis = Math.max(lastRecordMillis, base.copy().cursor().completeMillis()) - MAX_REORDERING_MILLIS;
        long maxMillis = Math.min(targetMillis, endMillis - MAX_REORDERING_MILLIS);
        long timeMillis = RecordTimes.findTimeMillis(LogRecord.decode(entry.payload()), entry.payload())
                .orElse(Long.MAX_VALUE);
        if (timeMillis >= minMillis && timeMillis <= maxMillis) {
            reorderedMillis = Math.min(reorderedMillis, timeMillis);
        }
    }

    private void keepUndatedEntries() {
        for (LogEntry entry : undatedEntries) {
            LogPage.writeEntry(buffer, entry);
            lastKeptIndex = entry.index();
        }
        undatedEntries.clear();
        undatedChange = null;
    }
}
