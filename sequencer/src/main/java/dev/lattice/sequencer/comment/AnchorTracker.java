package dev.lattice.sequencer.comment;

import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeclarationCodec;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredThread;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The anchors of some threads, which it brings to later versions. Methods block, and one thread at a time may call them. */
final class AnchorTracker {
    /** A new owner replays at most this many entries, or one slice, more than this tracker would. */
    private static final long CHECKPOINT_INTERVAL_ENTRIES = 10_000;

    private final Map<Long, Anchor> anchorsById = new TreeMap<>();

    /** Null until a search needs it. It may have the quotes of removed anchors. */
    private @Nullable QuoteIndex quoteIndex;

    private long replayedCount;
    private long replayCost;

    /** Tracks those of {@code threads} that are not deleted, from {@code checkpoint}, a result of {@link #takeDueCheckpoint}. */
    AnchorTracker(Collection<StoredThread> threads, Optional<byte[]> checkpoint) {
        threads.stream()
                .filter(stored -> !stored.thread().isDeleted())
                .forEach(stored -> anchorsById.put(stored.thread().id(), new Anchor(stored)));
        checkpoint.ifPresent(bytes -> restoreCheckpoint(new ByteReader(bytes)));
    }

    /** Returns whether an entry with {@code provenance} can bring deleted text back. It reads one byte. */
    static boolean mayReturnText(Provenance provenance) {
        return !provenance.isEmpty() && DeclarationCodec.mayHaveSources(provenance.declaration());
    }

    /**
     * Brings the anchors toward version {@code lastSeq}, and returns whether they have reached it within {@code slice}. After an
     * exception, discard this tracker.
     */
    boolean advanceAnchors(DocumentReader reader, long lastSeq, WorkSlice slice) {
        long firstSeq = anchorsById.values().stream()
                .mapToLong(anchor -> anchor.seq)
                .min()
                .orElse(lastSeq);
        if (firstSeq == lastSeq || slice.isUsedUp()) {
            return firstSeq == lastSeq;
        }
        long previousCost = slice.getCost();
        long replayedSeq = new AnchorReplay(reader, slice, anchorsById.values(), () -> getQuoteIndex(slice))
                .replayEntries(lastSeq);
        anchorsById.values().forEach(anchor -> anchor.seq = Math.max(anchor.seq, replayedSeq));
        replayedCount += replayedSeq - firstSeq;
        replayCost += slice.getCost() - previousCost;
        return replayedSeq == lastSeq;
    }

    /** Returns null for a deleted thread. */
    @Nullable
    Anchor findAnchor(long threadId) {
        return anchorsById.get(threadId);
    }

    /** Takes the anchor of a new thread from {@code source}. */
    void adoptAnchor(AnchorTracker source, long threadId) {
        anchorsById.put(threadId, source.anchorsById.get(threadId));
        quoteIndex = null;
        replayedCount = Math.max(replayedCount, source.replayedCount);
        replayCost = Math.max(replayCost, source.replayCost);
    }

    void removeAnchor(long threadId) {
        anchorsById.remove(threadId);
    }

    long estimateBytes() {
        return anchorsById.values().stream().mapToLong(Anchor::estimateBytes).sum()
                + (quoteIndex == null ? 0 : quoteIndex.estimateBytes());
    }

    Optional<byte[]> takeDueCheckpoint(boolean savesAllProgress) {
        if (replayedCount < (savesAllProgress ? 1 : CHECKPOINT_INTERVAL_ENTRIES) && replayCost < WorkSlice.MAX_COST) {
            return Optional.empty();
        }
        replayedCount = 0;
        replayCost = 0;
        var writer = new ByteWriter()
                .writeList(
                        anchorsById.values(),
                        (output, anchor) -> anchor.writeRange(output.writeVarint(anchor.threadId)));
        anchorsById.values().forEach(anchor -> writer.writeDelimited(anchor::writeLosses));
        return Optional.of(writer.toByteArray());
    }

    /** A checkpoint of release 0.5.0 ends after the ranges. It is ignored, because those may have followed a guessed quote. */
    private void restoreCheckpoint(ByteReader reader) {
        List<Map.Entry<Long, Anchor.SavedRange>> ranges =
                reader.readList(fields -> Map.entry(fields.readVarint(), Anchor.SavedRange.readFrom(fields)));
        for (int index = 0; reader.hasRemaining() && index < ranges.size(); index++) {
            ByteReader losses = reader.readDelimited();
            Anchor anchor = anchorsById.get(ranges.get(index).getKey());
            if (anchor != null) {
                anchor.restoreState(ranges.get(index).getValue(), losses);
            }
        }
    }

    private QuoteIndex getQuoteIndex(WorkSlice slice) {
        if (quoteIndex == null) {
            quoteIndex = new QuoteIndex(
                    anchorsById.values().stream().map(anchor -> anchor.quote).toList());
            slice.addCost(quoteIndex.getNodeCount());
        }
        return quoteIndex;
    }
}
