package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.BufferedDocument;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import java.lang.ref.SoftReference;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Reads the bases of consecutive checks. These are near each other but in no order, and the snapshot before a past version
 * can be tens of thousands of entries earlier. So a replay caches versions at several distances before its target.
 */
final class BaseVersions {
    private static final Set<Long> CACHED_DISTANCES = Set.of(64L, 512L, 4096L);

    /** The references are soft, because no budget covers them. */
    private final Map<Long, SoftReference<DocumentVersion>> versionsByDistance = new HashMap<>();

    /** Blocks. */
    Document readVersion(DocumentReader reader, long seq, CostMeter meter) {
        DocumentVersion earlier = versionsByDistance.values().stream()
                .map(SoftReference::get)
                .filter(version -> version != null && version.seq() <= seq)
                .max(Comparator.comparingLong(DocumentVersion::seq))
                .orElse(null);
        if (earlier == null || earlier.seq() != seq) {
            meter.addCost(reader.estimateLoadBytes());
        }
        DocumentVersion nearest = reader.readNearestVersion(seq, earlier);
        var content = new BufferedDocument(nearest.content().createSnapshot());
        reader.visitEntries(nearest.seq(), seq, (entrySeq, entry) -> {
            meter.addCost(entry.delta().length);
            DeltaCosts.replayDelta(content, DeltaCodec.decode(entry.delta()), meter);
            if (CACHED_DISTANCES.contains(seq - entrySeq)) {
                cacheVersion(seq - entrySeq, entrySeq, content);
            }
            return true;
        });
        return cacheVersion(0, seq, content);
    }

    private Document cacheVersion(long distance, long seq, BufferedDocument content) {
        var version = new DocumentVersion(seq, content.createSnapshot());
        versionsByDistance.put(distance, new SoftReference<>(version));
        return version.content();
    }
}
