package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Document;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.VersionSeries;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The versions from which one detector's reads start. A detector that extends its window reads several versions in descending order. */
public final class CachedVersions {
    /** A replay of more entries may take longer than reading a snapshot. */
    private static final int MAX_REPLAYED_ENTRY_COUNT = 4096;

    private List<DocumentVersion> recentVersions = List.of();
    /** Those of the last read that could have needed a snapshot. */
    private List<DocumentVersion> storedVersions = List.of();

    /** Sets the versions that the document's sequencer has in memory, in ascending order. */
    void setRecentVersions(List<DocumentVersion> versions) {
        recentVersions = versions;
    }

    /** Returns the earliest recent version, or {@code Long.MAX_VALUE}. */
    long getOldestRecentSeq() {
        return recentVersions.isEmpty() ? Long.MAX_VALUE : recentVersions.get(0).seq();
    }

    /** Returns a copy of version {@code seq}. Blocks. */
    Document readContent(DocumentReader reader, long seq) {
        DocumentVersion base = Stream.concat(recentVersions.stream(), storedVersions.stream())
                .filter(version -> version.seq() <= seq)
                .max(Comparator.comparingLong(DocumentVersion::seq))
                .orElse(null);
        if (base == null || seq - base.seq() > MAX_REPLAYED_ENTRY_COUNT) {
            storedVersions = VersionSeries.readVersions(reader, reader.readNearestVersion(seq, base), seq);
            base = storedVersions.get(storedVersions.size() - 1);
        }
        return reader.readContent(seq, base);
    }
}
