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
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the committed logs, and writes their entries as segments. Its state advances only after a durable write. */
final class SegmentWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);

    /**
     * The end of the archived log.
     *
     * @param loadCount how often it was taken from the destination, which another archiver may have changed
     */
    record Position(long lastSequence, List<ShardCursor> cursors, long loadCount) {}

    private final ClusterSource cluster;
    private final ObjectStore store;
    private final InstantSource clock;
    private final LogPoller poller;
    private Set<StoredRevocation> writtenRevocations = Set.of();
    private volatile Position position;

    SegmentWriter(ClusterSource cluster, ObjectStore store, InstantSource clock, Executor executor) {
        this.cluster = cluster;
        this.store = store;
        this.clock = clock;
        this.poller = new LogPoller(cluster, clock, executor);
        this.position = new Position(0, createUnknownCursors(), 0);
    }

    /** Thread-safe. */
    Position getPosition() {
        return position;
    }

    /** Continues after the destination's last segment, if this object did not write that one or may not have. */
    void loadPosition(@Nullable ArchiveHead head) throws IOException {
        boolean isLoaded = head != null && position.loadCount() > 0;
        long knownSequence = Math.max(head == null ? 0 : head.lastSequence(), isLoaded ? position.lastSequence() : 0);
        NavigableMap<Long, List<String>> keys = Segment.listSegments(store, knownSequence);
        long lastSequence = keys.isEmpty() ? knownSequence : keys.lastKey();
        boolean isLastSegmentLost = lastSequence > 0
                && keys.isEmpty()
                && position.cursors().stream().anyMatch(ShardCursor::isKnown);
        if (isLoaded && lastSequence == position.lastSequence() && !isLastSegmentLost) {
            return;
        }
        List<ShardCursor> cursors = createUnknownCursors();
        for (String key : keys.getOrDefault(lastSequence, List.of())) {
            try {
                cursors = Segment.readSegment(store, key).cursors();
            } catch (DamagedObjectException damage) {
                LOGGER.error("Cannot continue the last segment: {}", damage.getMessage());
            }
        }
        writtenRevocations = Set.of();
        position = new Position(lastSequence, cursors, position.loadCount() + 1);
        LOGGER.info("Archiving to {} after segment={}", store.getLocation(""), lastSequence);
    }

    /**
     * Writes one segment, unless nothing has changed and {@code isForced} is false.
     *
     * @return whether an owner has more entries than its answer held
     */
    boolean archiveEntries(boolean isForced) throws IOException, InterruptedException {
        long sequence = position.lastSequence() + 1;
        List<ShardCursor> cursors = new ArrayList<>(position.cursors());
        List<LogPage> pages = new ArrayList<>();
        boolean hasChanged = isForced;
        boolean hasBacklog = false;
        var answeredShards = new BitSet();
        poller.startPolls(position.cursors());
        for (LogPoller.Answer answer : poller.collectAnswers()) {
            LogPage page = answer.page();
            ShardCursor cursor = cursors.get(page.shard());
            // A former owner can answer late, and for an earlier recovery epoch.
            if (answeredShards.get(page.shard())
                    || !answer.cursor().hasSamePosition(cursor)
                    || page.recoveryEpoch() < cursor.recoveryEpoch()) {
                continue;
            }
            answeredShards.set(page.shard());
            ShardCursor advanced = cursor.addPage(page, sequence, answer.requestMillis());
            cursors.set(page.shard(), advanced);
            hasBacklog |= !page.isComplete();
            if (!advanced.hasSamePosition(cursor)) {
                hasChanged = true;
                pages.add(page);
            }
        }
        if (hasBacklog) {
            // The owners read while this segment is written. If that fails, their answers match no cursor.
            poller.startPolls(List.copyOf(cursors));
        }
        var revocations = new LinkedHashSet<>(cluster.listRevocations());
        List<StoredRevocation> newRevocations = revocations.stream()
                .filter(revocation -> !writtenRevocations.contains(revocation))
                .toList();
        hasChanged |= !newRevocations.isEmpty();
        if (hasChanged) {
            new Segment(sequence, clock.millis(), cluster.getConfig().featureLevel(), newRevocations, cursors, pages)
                    .writeSegment(store);
        }
        writtenRevocations = revocations;
        position = new Position(hasChanged ? sequence : sequence - 1, cursors, position.loadCount());
        return hasBacklog;
    }

    private List<ShardCursor> createUnknownCursors() {
        return Collections.nCopies(cluster.getConfig().shardCount(), ShardCursor.UNKNOWN);
    }
}
