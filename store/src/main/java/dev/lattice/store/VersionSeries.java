package dev.lattice.store;

import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps some of the versions that a replay passes, at distances from its end that grow geometrically. They share their unedited leaves,
 * and reading a slightly earlier version from them repeats only a small part of the replay. See journal/takeover-cost.md.
 */
public final class VersionSeries {
    /** Covers the margin of a conflict check. Four times as much covers the age of its checkpoint too. */
    private static final long MIN_DISTANCE = 160;

    private static final int DISTANCE_FACTOR = 4;

    private VersionSeries() {}

    /** Returns versions from {@code base} through {@code seq} in ascending order, which include both. Blocks. */
    public static List<DocumentVersion> readVersions(DocumentReader reader, DocumentVersion base, long seq) {
        List<DocumentVersion> versions = new ArrayList<>(List.of(base));
        if (base.seq() < seq) {
            var content = new BufferedDocument(base.content().createSnapshot());
            reader.visitEntries(base.seq(), seq, (entrySeq, entry) -> {
                content.applyAccepted(DeltaCodec.decode(entry.delta()));
                if (isKept(seq - entrySeq)) {
                    versions.add(new DocumentVersion(entrySeq, content.createSnapshot()));
                }
                return true;
            });
        }
        return versions;
    }

    private static boolean isKept(long distance) {
        long keptDistance = MIN_DISTANCE;
        while (keptDistance < distance) {
            keptDistance *= DISTANCE_FACTOR;
        }
        return distance == 0 || distance == keptDistance;
    }
}
