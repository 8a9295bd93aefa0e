package dev.lattice.archive.restore;

import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.LaterChanges;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.sequencer.admin.LogPage;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Collects the deletions, holds, freezes and revocations up to the end of an archive, from the heads in a recent base copy of
 * each shard and from the segments after that copy.
 */
final class LaterChangeScan {
    private static final long NO_SEQUENCE = Long.MAX_VALUE;

    private static final class Shard {
        final Catalog.Base base;
        final List<ValueFile> headFiles;
        final LaterChanges changes = new LaterChanges();
        boolean hasGap;

        Shard(Catalog.Base base, List<ValueFile> headFiles) {
            this.base = base;
            this.headFiles = headFiles;
        }
    }

    private final Catalog catalog;
    private final BaseManifest newestManifest;
    private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
    private final Set<StoredRevocation> revocations = new LinkedHashSet<>();

    /** The first lost segment that no later object has described. */
    private long lostSequence = NO_SEQUENCE;

    private boolean hasLostChanges;

    /** {@code catalog} must have a manifest. */
    LaterChangeScan(Catalog catalog) {
        this.catalog = catalog;
        this.newestManifest = catalog.manifests().get(0);
        revocations.addAll(newestManifest.revocations());
    }

    /** {@code headFiles} are those of {@code base}, or none if the restore starts from that copy. Thread-safe. */
    void addShard(Catalog.Base base, List<ValueFile> headFiles) {
        shards.put(base.copy().shard(), new Shard(base, headFiles));
    }

    /** Returns the segment from which {@link #addStep} needs every one. */
    long findFirstSequence() {
        return shards.values().stream()
                .mapToLong(shard -> catalog.findReplayStart(shard.base.manifest()))
                .reduce(catalog.findReplayStart(newestManifest), Math::min);
    }

    void addStep(SegmentScan.Step step) {
        for (Segment segment : step.segments()) {
            hasLostChanges |= segment.previousChangeSequence() >= lostSequence;
            revocations.addAll(segment.revocations());
            segment.pages().forEach(this::addPage);
        }
        if (!step.segments().isEmpty()) {
            lostSequence = NO_SEQUENCE;
            shards.values().forEach(shard -> updateGap(shard, step));
        }
        if (!step.problems().isEmpty()) {
            lostSequence = Math.min(lostSequence, step.sequence());
        }
    }

    /** Returns whether a change may be in a segment that cannot be read. */
    boolean hasLostSegmentWithChanges() {
        ArchiveHead head = catalog.head();
        return hasLostChanges
                || (lostSequence != NO_SEQUENCE
                        && (head == null
                                || head.lastSequence() < catalog.findLastSequence()
                                || head.lastChangeSequence() >= lostSequence));
    }

    /** Returns whether the archiver has skipped entries of a shard, and has not copied that shard since. */
    boolean hasGap() {
        return shards.values().stream().anyMatch(shard -> shard.hasGap);
    }

    List<StoredRevocation> listRevocations() {
        return List.copyOf(revocations);
    }

    LaterChanges readChanges(int shardNumber) throws IOException, InterruptedException {
        Shard shard = shards.get(shardNumber);
        if (shard == null) {
            return new LaterChanges();
        }
        for (ValueFile file : shard.headFiles) {
            file.readValues(
                    catalog.store(),
                    value -> shard.changes.addHead(
                            value.documentId(), value.decodeHead().orElseThrow()));
        }
        return shard.changes;
    }

    private void addPage(LogPage page) {
        Shard shard = shards.get(page.shard());
        if (shard != null) {
            ShardCopy copy = shard.base.copy();
            long recoveryEpoch = copy.cursor().recoveryEpoch();
            if (page.recoveryEpoch() >= recoveryEpoch) {
                LaterChanges.visitRecords(
                        page,
                        page.recoveryEpoch() == recoveryEpoch ? copy.computeMinIndex() : 0,
                        shard.changes::addRecord);
            }
        }
    }

    private static void updateGap(Shard shard, SegmentScan.Step step) {
        List<ShardCursor> cursors = step.segments().stream()
                .map(segment -> segment.cursors().get(shard.base.copy().shard()))
                .filter(ShardCursor::isKnown)
                .toList();
        if (!cursors.isEmpty() && step.sequence() >= shard.base.manifest().firstSequence()) {
            shard.hasGap = cursors.stream().noneMatch(shard.base::isContinuedBy);
        }
    }
}
