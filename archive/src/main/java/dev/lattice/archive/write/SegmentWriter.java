package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.sequencer.admin.LogPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the committed logs, and writes their entries as segments. Its state advances only after a durable write. */
final class SegmentWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);

    private static final int LIST_ATTEMPT_COUNT = 3;

    /** After damage to the last segments, the log is read again from one of this many earlier ones. */
    private static final int MAX_REPEATED_SEGMENT_COUNT = 16;

    private static final int MIN_ROUND_BYTES = 8 << 20;
    private static final int MAX_ROUND_BYTES = 64 << 20;

    /** Rounds shrink if the write of a segment takes longer, so that another archiver does not take over during it. */
    private static final long MAX_WRITE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * The end of the archived log.
     *
     * @param lastChangeSequence see {@link ArchiveHead}
     * @param lostSequence the last segment that could not be continued, or 0
     * @param loadCount how often it was taken from the destination, which another archiver may have changed
     */
    record Position(
            long lastSequence, List<ShardCursor> cursors, long lastChangeSequence, long lostSequence, long loadCount) {}

    /**
     * @param answeredShards the shards whose owners have answered, or whose answers are arriving
     * @param hasBacklog whether an owner has more entries than its answer held
     */
    record Round(BitSet answeredShards, boolean hasBacklog, boolean isImporting) {}

    private final ClusterSource cluster;
    private final ObjectStore store;
    private final ArchiverEnvironment environment;
    private final ClusterTime time;
    private final LogPoller poller;
    private Set<StoredRevocation> writtenRevocations = Set.of();
    private int maxRoundBytes = MAX_ROUND_BYTES;
    private volatile Position position;

    SegmentWriter(ClusterSource cluster, ObjectStore store, ArchiverEnvironment environment, ClusterTime time) {
        this.cluster = cluster;
        this.store = store;
        this.environment = environment;
        this.time = time;
        this.poller = new LogPoller(cluster, environment, time);
        this.position = new Position(0, createUnknownCursors(), 0, 0, 0);
    }

    /** Thread-safe. */
    Position getPosition() {
        return position;
    }

    /** Returns the number of shards whose owners answer. It reads no entry. */
    int probeOwners() throws InterruptedException {
        poller.startPolls(createUnknownCursors(), maxRoundBytes);
        return (int) poller.collectAnswers().stream()
                .mapToInt(answer -> answer.page().shard())
                .distinct()
                .count();
    }

    /** Continues after the destination's last segment, if this object did not write that one or may not have. */
    void loadPosition(long headSequence) throws IOException {
        long knownSequence = Math.max(headSequence, position.lastSequence());
        NavigableMap<Long, List<String>> keys = Segment.listSegments(store, knownSequence);
        // A segment that is absent from one listing need not be lost.
        for (int attempt = 1; attempt < LIST_ATTEMPT_COUNT && keys.isEmpty() && knownSequence > 0; attempt++) {
            keys = Segment.listSegments(store, knownSequence);
        }
        long lastSequence = keys.isEmpty() ? knownSequence : keys.lastKey();
        if (position.loadCount() > 0
                && lastSequence == position.lastSequence()
                && (!keys.isEmpty() || lastSequence == position.lostSequence())) {
            return;
        }
        Optional<Segment> last = readLastIntactSegment(keys);
        if (last.isEmpty() && lastSequence > 0) {
            last = readLastIntactSegment(
                    Segment.listSegments(store, Math.max(0, lastSequence - MAX_REPEATED_SEGMENT_COUNT)));
        }
        Optional<Segment> continued = last.filter(segment -> segment.sequence() == lastSequence);
        writtenRevocations = Set.of();
        position = new Position(
                lastSequence,
                last.map(Segment::cursors).orElseGet(this::createUnknownCursors),
                continued.map(Segment::findLastChangeSequence).orElse(lastSequence),
                continued.isPresent() ? position.lostSequence() : lastSequence,
                position.loadCount() + 1);
        LOGGER.info("Archiving to {} after segment={}", store.getLocation(""), lastSequence);
    }

    /** Writes one segment, unless nothing has changed and {@code isForced} is false. */
    Round archiveEntries(boolean isForced) throws IOException, InterruptedException {
        long sequence = position.lastSequence() + 1;
        List<ShardCursor> cursors = new ArrayList<>(position.cursors());
        List<LogPage> pages = new ArrayList<>();
        boolean hasBacklog = false;
        boolean isImporting = false;
        var answeredShards = new BitSet();
        var advancedShards = new BitSet();
        poller.startPolls(position.cursors(), maxRoundBytes);
        for (LogPoller.Answer answer : poller.collectAnswers()) {
            LogPage page = answer.page();
            ShardCursor cursor = cursors.get(page.shard());
            answeredShards.set(page.shard());
            // A former owner can answer late, and for an earlier recovery epoch.
            if (advancedShards.get(page.shard())
                    || !answer.cursor().hasSamePosition(cursor)
                    || page.recoveryEpoch() < cursor.recoveryEpoch()) {
                continue;
            }
            advancedShards.set(page.shard());
            ShardCursor advanced = cursor.addPage(page, sequence, answer.timeMillis());
            cursors.set(page.shard(), advanced);
            hasBacklog |= !page.isComplete();
            isImporting |= answer.isImporting();
            if (!advanced.hasSamePosition(cursor)) {
                pages.add(page);
            }
        }
        // On a slow link an answer takes many rounds, and a takeover would discard it.
        IntStream.range(0, cursors.size()).filter(poller::isReceivingAnswer).forEach(answeredShards::set);
        if (hasBacklog) {
            // The owners read while this segment is written. If that fails, their answers match no cursor.
            poller.startPolls(List.copyOf(cursors), maxRoundBytes);
        }
        var revocations = new LinkedHashSet<>(cluster.listRevocations());
        List<StoredRevocation> newRevocations = revocations.stream()
                .filter(revocation -> !writtenRevocations.contains(revocation))
                .toList();
        long lastSequence = position.lastSequence();
        long lastChangeSequence = position.lastChangeSequence();
        boolean isLastSegmentLost = lastSequence > 0 && lastSequence == position.lostSequence();
        if (isForced || isLastSegmentLost || !pages.isEmpty() || !newRevocations.isEmpty()) {
            var segment = new Segment(
                    sequence,
                    time.getUpperBoundMillis(),
                    cluster.getConfig().featureLevel(),
                    newRevocations,
                    cursors,
                    pages,
                    lastChangeSequence);
            writeSegment(segment);
            lastSequence = sequence;
            lastChangeSequence = segment.findLastChangeSequence();
        }
        writtenRevocations = revocations;
        position =
                new Position(lastSequence, cursors, lastChangeSequence, position.lostSequence(), position.loadCount());
        return new Round(answeredShards, hasBacklog, isImporting);
    }

    private void writeSegment(Segment segment) throws IOException {
        long startNanos = environment.getNanoTime();
        segment.writeSegment(store, environment.idGenerator().get());
        maxRoundBytes = environment.getNanoTime() - startNanos > MAX_WRITE_NANOS
                ? Math.max(MIN_ROUND_BYTES, maxRoundBytes / 2)
                : Math.min(MAX_ROUND_BYTES, maxRoundBytes + maxRoundBytes / 8);
    }

    private Optional<Segment> readLastIntactSegment(NavigableMap<Long, List<String>> keysBySequence)
            throws IOException {
        for (List<String> keys : keysBySequence.descendingMap().values()) {
            for (String key : keys) {
                try {
                    return Optional.of(Segment.readSegment(store, key));
                } catch (DamagedObjectException damage) {
                    LOGGER.error("Cannot continue a segment: {}", damage.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    private List<ShardCursor> createUnknownCursors() {
        return Collections.nCopies(cluster.getConfig().shardCount(), ShardCursor.UNKNOWN);
    }
}
