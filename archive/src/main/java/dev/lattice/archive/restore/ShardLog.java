package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Compression;
import dev.lattice.archive.format.LaterChanges;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the entries of one shard that follow a base copy, up to the time of a restore, from the segments in order. */
final class ShardLog {
    private final Catalog.Base base;
    private final long targetMillis;
    private final SpillFile spillFile;
    private final int maxBufferBytes;
    private final LaterChanges laterChanges = new LaterChanges();
    private final List<Supplier<byte[]>> blocks = new ArrayList<>();
    private ByteWriter buffer = new ByteWriter();

    /** Records without a time, which are kept if a later record or the segment shows that they precede the target. */
    private final List<LogEntry> undatedEntries = new ArrayList<>();

    private long index;
    private long completeMillis;

    /** The highest index that any segment has shown, which a later recovery epoch exceeds. */
    private long furthestIndex;

    private boolean isInterrupted;

    /** {@code targetMillis} is {@link RestorePlan#LATEST} or a time. */
    ShardLog(Catalog.Base base, long targetMillis, SpillFile spillFile, int maxBufferBytes) {
        this.base = base;
        this.targetMillis = targetMillis;
        this.spillFile = spillFile;
        this.maxBufferBytes = maxBufferBytes;
        this.index = base.copy().computeMinIndex();
        this.completeMillis = base.copy().cursor().completeMillis();
    }

    Catalog.Base getBase() {
        return base;
    }

    LaterChanges getLaterChanges() {
        return laterChanges;
    }

    long getIndex() {
        return index;
    }

    /** Returns the time before which no entry is missing. */
    long getCompleteMillis() {
        return completeMillis;
    }

    boolean hasReachedTarget() {
        return completeMillis >= targetMillis;
    }

    /** Returns whether entries that a restore to the target needs are missing. */
    boolean isIncomplete() {
        return targetMillis == RestorePlan.LATEST ? hasGap() : !hasReachedTarget();
    }

    /** Adds what {@code segment} says about this shard. {@code page} is null if the shard has not changed. */
    void addSegment(Segment segment, @Nullable LogPage page) {
        ShardCursor cursor = segment.cursors().get(base.copy().shard());
        long recoveryEpoch = base.copy().cursor().recoveryEpoch();
        if (!cursor.isKnown() || cursor.recoveryEpoch() < recoveryEpoch) {
            return;
        }
        furthestIndex =
                Math.max(furthestIndex, cursor.recoveryEpoch() > recoveryEpoch ? Long.MAX_VALUE : cursor.index());
        boolean isContiguous =
                cursor.recoveryEpoch() == recoveryEpoch && (page == null ? cursor.index() : page.afterIndex()) <= index;
        if (!isContiguous || isInterrupted || hasReachedTarget()) {
            if (page != null) {
                LogPage.visitEntries(
                        page.entries(), entry -> laterChanges.addRecord(LogRecord.decode(entry.payload())));
            }
            return;
        }
        if (page != null && segment.timeMillis() <= targetMillis && undatedEntries.isEmpty()) {
            // The scan starts at the oldest base copy of any shard, so this one may already reflect the page.
            if (cursor.index() > index) {
                buffer.writeRaw(page.entries());
            }
        } else if (page != null) {
            LogPage.visitEntries(page.entries(), this::addEntryByTime);
        }
        if (buffer.size() >= maxBufferBytes) {
            blocks.add(spillFile.storeValue(Compression.compress(buffer)));
            buffer = new ByteWriter();
        }
        index = Math.max(index, cursor.index());
        completeMillis = Math.max(completeMillis, cursor.completeMillis());
    }

    /** Records that the segment with {@code sequence} cannot be read. */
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
        LogRecord record = LogRecord.decode(entry.payload());
        laterChanges.addRecord(record);
        if (hasReachedTarget()) {
            return;
        }
        undatedEntries.add(entry);
        findTimeMillis(record).ifPresent(timeMillis -> {
            if (timeMillis <= targetMillis) {
                undatedEntries.forEach(earlier -> LogPage.writeEntry(buffer, earlier));
            } else {
                completeMillis = targetMillis;
            }
            undatedEntries.clear();
        });
    }

    private static OptionalLong findTimeMillis(LogRecord record) {
        if (record instanceof LogRecord.Numbered numbered) {
            return OptionalLong.of(numbered.decodeHeader().timeMillis());
        }
        return record instanceof LogRecord.Freeze freeze
                ? OptionalLong.of(freeze.stamp().timeMillis())
                : OptionalLong.empty();
    }
}
