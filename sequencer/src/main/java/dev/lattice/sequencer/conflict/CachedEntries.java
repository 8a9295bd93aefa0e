package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.store.DocumentReader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The first entries that one segment of a detector has read from storage. A window that grows replays them several times. */
final class CachedEntries {
    private static final int MAX_BYTES = 256 << 10;
    private static final int HEAP_BYTES_PER_ENTRY = 300;

    private record StoredEdit(Entry entry, Provenance provenance) {}

    private final NavigableMap<Long, StoredEdit> edits = new TreeMap<>();
    private long readBytes;

    /** Visits the entries in {@code (afterSeq, lastSeq]}, and returns false if {@code visitor} has. Blocks. */
    boolean visitEntries(DocumentReader reader, long afterSeq, long lastSeq, DocumentReader.EditVisitor visitor) {
        boolean[] continues = {true};
        for (long visitedSeq = afterSeq; continues[0] && visitedSeq < lastSeq; ) {
            Map.Entry<Long, StoredEdit> next = edits.higherEntry(visitedSeq);
            if (next != null && next.getKey() == visitedSeq + 1) {
                continues[0] = visitor.visitEdit(++visitedSeq, next.getValue().entry, next.getValue().provenance);
                continue;
            }
            long gapEndSeq = next == null ? lastSeq : Math.min(lastSeq, next.getKey() - 1);
            reader.visitEdits(visitedSeq, gapEndSeq, (seq, entry, provenance) -> {
                readBytes += HEAP_BYTES_PER_ENTRY + entry.delta().length + provenance.getByteCount();
                if (readBytes <= MAX_BYTES) {
                    edits.put(seq, new StoredEdit(entry, provenance));
                }
                continues[0] = visitor.visitEdit(seq, entry, provenance);
                return continues[0];
            });
            visitedSeq = gapEndSeq;
        }
        return continues[0];
    }

    void clear() {
        edits.clear();
        readBytes = 0;
    }

    long estimateHeapBytes() {
        return Math.min(readBytes, MAX_BYTES);
    }
}
