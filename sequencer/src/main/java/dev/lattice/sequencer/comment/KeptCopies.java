package dev.lattice.sequencer.comment;

import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The text that a repair keeps in place of the equal text that it deletes. A thread on a deleted copy moves there. */
final class KeptCopies {
    /** By the length of the deleted text before it, the address of each kept part in the version that the repair was made for. */
    private final NavigableMap<Integer, Address> addressesByOffset = new TreeMap<>();

    /** The entries after that version, through the repair. */
    private final List<Hunks> laterHunks = new ArrayList<>(1);

    private final Hunks repairHunks;
    private final WorkSlice slice;

    /** Entry {@code seq} is the repair, and has {@code hunks}. {@code declaration} has at least one of {@code lostFormats}. */
    KeptCopies(DocumentReader reader, WorkSlice slice, long seq, Hunks hunks, Declaration declaration) {
        this.slice = slice;
        repairHunks = hunks;
        int offset = 0;
        for (Address address : declaration.references().lostFormats()) {
            addressesByOffset.put(offset, address);
            offset += address.length();
        }
        reader.visitEntries(declaration.screenSeq(), seq - 1, (entrySeq, entry) -> {
            slice.addCost(WorkSlice.estimateEntryCost(entry));
            laterHunks.add(new Hunks(DeltaCodec.decode(entry.delta())));
            return true;
        });
        laterHunks.add(hunks);
    }

    /** Gives {@code anchor} the kept copy of what the repair, entry {@code seq}, has deleted of {@code [start, end)}, its earlier range. */
    void restoreAnchor(Anchor anchor, long seq, int start, int end) {
        int startOffset = repairHunks.countDeletedBefore(start);
        int endOffset = repairHunks.countDeletedBefore(end);
        // A range whose first and last characters remain already has all of the kept copy that it should have.
        if (startOffset < endOffset
                && (repairHunks.findDeletion(start) != null || repairHunks.findDeletion(end - 1) != null)) {
            int keptStart = mapBoundary(startOffset, false);
            int keptEnd = mapBoundary(endOffset - 1, true);
            if (keptStart < keptEnd) {
                anchor.addReturnedRange(seq, seq, keptStart, keptEnd);
            }
        }
    }

    /** Returns the index before, or if {@code isEnd} after, the kept copy of the deleted character at {@code offset}. */
    private int mapBoundary(int offset, boolean isEnd) {
        Map.Entry<Integer, Address> part = addressesByOffset.floorEntry(offset);
        int index = part.getValue().index()
                + Math.min(offset - part.getKey(), part.getValue().length() - 1);
        boolean isPresent = true;
        slice.addCost(laterHunks.size());
        for (Hunks hunks : laterHunks) {
            Hunks.Hunk deletion = hunks.findDeletion(index);
            isPresent &= deletion == null;
            index = deletion == null ? hunks.mapCharacter(index) : deletion.getResultEnd();
        }
        return isEnd && isPresent ? index + 1 : index;
    }
}
