package dev.lattice.sequencer.link;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How a document's latest entries move selections, by the rules under "Presence" in docs/protocol.md. A selection follows
 * them only when it is read, or before they are discarded.
 */
final class SelectionHistory {
    /** A client's selection in version {@code seq}. */
    record Selection(long seq, int anchor, int head) {}

    /**
     * @param splices an index and a change of length for each insert and delete, in the order of their application
     * @param endIndex where the entry leaves its author's cursor, if it has splices
     */
    private record Movement(long authorHash, int[] splices, int endIndex) {
        int transformIndex(int originalIndex) {
            int index = originalIndex;
            for (int offset = 0; offset < splices.length && splices[offset] < index; offset += 2) {
                index = Math.max(splices[offset], index + splices[offset + 1]);
            }
            return index;
        }
    }

    /** Bounds an entry's cost for each participant. After a larger one, clients report their selections again. */
    private static final int MAX_COMPONENT_COUNT = 256;

    private final List<Movement> movements = new ArrayList<>();
    private long seq;
    private long transformCount;

    SelectionHistory(long seq) {
        this.seq = seq;
    }

    long getSeq() {
        return seq;
    }

    /** Returns how often a selection has been moved through an entry. */
    long getTransformCount() {
        return transformCount;
    }

    /** Adds the encoded entry that follows {@link #getSeq}, or returns false if it has too many components. */
    boolean tryAddEntry(byte[] entry) {
        Delta delta = DeltaCodec.decode(Entry.readDelta(entry));
        if (delta.getComponentCount() > MAX_COMPONENT_COUNT) {
            return false;
        }
        int[] splices = new int[2 * delta.getComponentCount()];
        int length = 0;
        int index = 0;
        for (int componentIndex = 0; componentIndex < delta.getComponentCount(); componentIndex++) {
            Component component = delta.getComponent(componentIndex);
            if (!component.isRetain()) {
                splices[length++] = index;
                splices[length++] = component.isInsert() ? component.length() : -component.length();
            }
            index += component.isDelete() ? 0 : component.length();
        }
        movements.add(new Movement(Entry.hashAuthor(entry), Arrays.copyOf(splices, length), index));
        seq++;
        return true;
    }

    /** Continues after {@code newSeq}, which no earlier selection can reach. */
    void skipEntries(long newSeq) {
        movements.clear();
        seq = newSeq;
    }

    void discardEntries(long throughSeq) {
        movements.subList(0, (int) Math.max(0, throughSeq - getFirstSeq())).clear();
    }

    /** Returns {@code selection} in version {@link #getSeq}, or unchanged if the entries since are not all here. */
    Selection advanceSelection(Selection selection, long authorHash) {
        long firstIndex = selection.seq() - getFirstSeq();
        int index = movements.size();
        while (index > Math.max(0, firstIndex) && !movesAuthor(movements.get(index - 1), authorHash)) {
            index--;
        }
        boolean hasTyped = index > Math.max(0, firstIndex);
        if (!hasTyped && firstIndex < 0) {
            return selection;
        }
        int anchor = hasTyped ? movements.get(index - 1).endIndex() : selection.anchor();
        int head = hasTyped ? anchor : selection.head();
        transformCount += movements.size() - index;
        for (; index < movements.size(); index++) {
            anchor = movements.get(index).transformIndex(anchor);
            head = movements.get(index).transformIndex(head);
        }
        return new Selection(seq, anchor, head);
    }

    private long getFirstSeq() {
        return seq - movements.size();
    }

    private static boolean movesAuthor(Movement movement, long authorHash) {
        return movement.authorHash() == authorHash && movement.splices().length > 0;
    }
}
