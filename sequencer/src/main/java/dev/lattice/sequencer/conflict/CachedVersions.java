package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.BufferedDocument;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.VersionSeries;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/**
 * The versions from which one detector's reads start. A detector that extends its window reads several versions in descending order, and a
 * reload or the next segment reads the same or later ones. Without them, each such read replays up to eight snapshot intervals.
 */
final class CachedVersions {
    /** A replay of more entries or bytes may take longer than reading a snapshot. */
    private static final int MAX_REPLAYED_ENTRY_COUNT = 4096;

    private static final int MAX_REPLAYED_BYTES = 1 << 20;

    /** Covers the replays of two segments. */
    private static final int MAX_READ_VERSION_COUNT = 6;

    /** The mean size of the leaves that an entry copies, since typists edit the same ones again and again. */
    private static final int COPIED_BYTES_PER_ENTRY = 100;

    /** The last results, from the oldest read. */
    private final ArrayDeque<DocumentVersion> readVersions = new ArrayDeque<>();

    /** Those of the last read that could have needed a snapshot, or the one that {@link #retainOldest} has kept. */
    private List<DocumentVersion> storedVersions = List.of();

    /** Returns a copy of version {@code seq}. Blocks. */
    Document readContent(StoredEditLog log, long seq) {
        DocumentVersion base = Stream.of(log.recentVersions, readVersions, storedVersions)
                .flatMap(Collection::stream)
                .filter(version -> version.seq() <= seq)
                .max(Comparator.comparingLong(DocumentVersion::seq))
                .orElse(null);
        if (base != null && (seq - base.seq() <= MAX_REPLAYED_ENTRY_COUNT || log.hasInMemory(base.seq() + 1))) {
            base = replayEntries(log, base, seq);
        }
        if (base == null || base.seq() < seq) {
            storedVersions = VersionSeries.readVersions(log.reader, log.reader.readNearestVersion(seq, base), seq);
            base = storedVersions.get(storedVersions.size() - 1);
        }
        readVersions.removeIf(version -> version.seq() == seq);
        if (readVersions.size() == MAX_READ_VERSION_COUNT) {
            readVersions.remove();
        }
        readVersions.add(base);
        return base.content().createSnapshot();
    }

    /** Returns version {@code seq}, or an earlier one after {@link #MAX_REPLAYED_BYTES}. */
    private static DocumentVersion replayEntries(StoredEditLog log, DocumentVersion base, long seq) {
        var content = new BufferedDocument(base.content().createSnapshot());
        long[] contentSeq = {base.seq()};
        long[] byteCount = {0};
        log.visitEntries(base.seq(), seq, (entrySeq, entry, provenance) -> {
            content.applyAccepted(DeltaCodec.decode(entry.delta()));
            contentSeq[0] = entrySeq;
            byteCount[0] += entry.delta().length;
            return byteCount[0] < MAX_REPLAYED_BYTES;
        });
        return new DocumentVersion(contentSeq[0], content.createSnapshot());
    }

    /** Keeps only the oldest version that was read since the last call, from which a reload can start. */
    void retainOldest() {
        storedVersions = readVersions.stream().min(Comparator.comparingLong(DocumentVersion::seq)).stream()
                .toList();
        readVersions.clear();
    }

    void clear() {
        storedVersions = List.of();
        readVersions.clear();
    }

    /** Includes the contents of the detector's window, which share their unedited leaves with these versions. */
    long estimateHeapBytes() {
        return estimateHeapBytes(readVersions) + estimateHeapBytes(storedVersions);
    }

    private static long estimateHeapBytes(Collection<DocumentVersion> versions) {
        LongSummaryStatistics sizes = versions.stream()
                .mapToLong(version ->
                        2L * version.content().getLength() + version.content().getFormatBytes())
                .summaryStatistics();
        LongSummaryStatistics seqs =
                versions.stream().mapToLong(DocumentVersion::seq).summaryStatistics();
        return versions.isEmpty()
                ? 0
                : Math.min(sizes.getSum(), sizes.getMax() + COPIED_BYTES_PER_ENTRY * (seqs.getMax() - seqs.getMin()));
    }
}
