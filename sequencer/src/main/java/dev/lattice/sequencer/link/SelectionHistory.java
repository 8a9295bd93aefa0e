package dev.lattice.sequencer.link;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * How a document's latest entries move selections, by the rules under "Presence" in docs/integrators/protocol.md. A selection follows
 * them only when it is read, or before they are discarded.
 */
final class SelectionHistory {
    /** A client's selection in version {@code seq}. */
    record Selection(long seq, int anchor, int head) {}

    /**
     * @param splices an index and a change of length for each insert and delete, in the order of their application
     * @param endIndex where the entry leaves its author's cursor, if it has splices
     */
    private record Movement(int[] splices, int endIndex) {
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

    /** Replaces the splice of an entry that has several, or that also formats. */
    private static final long COMPOUND = -1;

    /**
     * For each entry, the hash of its author and then its one splice: an index and a change of length. A keystroke thus leaves no
     * object for the collector to copy.
     */
    private long[] words = new long[8];

    private final NavigableMap<Long, Movement> compoundMovements = new TreeMap<>();
    private int entryCount;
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
        int lengthChange = delta.getLengthChange();
        long splice = ((long) delta.getStartIndex() << Integer.SIZE) | Integer.toUnsignedLong(lengthChange);
        if (delta.getComponentCount() > 2
                || delta.getFormattedLength() > 0
                || delta.getInsertedLength() != Math.max(0, lengthChange)) {
            splice = COMPOUND;
            compoundMovements.put(seq + 1, createMovement(delta));
        }
        words = 2 * entryCount < words.length ? words : Arrays.copyOf(words, 2 * words.length);
        words[2 * entryCount] = Entry.hashAuthor(entry);
        words[2 * entryCount++ + 1] = splice;
        seq++;
        return true;
    }

    private static Movement createMovement(Delta delta) {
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
        return new Movement(Arrays.copyOf(splices, length), index);
    }

    /** Continues after {@code newSeq}, which no earlier selection can reach. */
    void skipEntries(long newSeq) {
        discardEntries(seq);
        seq = newSeq;
    }

    void discardEntries(long throughSeq) {
        int discardedCount = (int) Math.max(0, throughSeq - getFirstSeq());
        entryCount -= discardedCount;
        System.arraycopy(words, 2 * discardedCount, words, 0, 2 * entryCount);
        if (words.length > 8 * entryCount + 64) {
            words = Arrays.copyOf(words, words.length / 2);
        }
        compoundMovements.headMap(throughSeq, true).clear();
    }

    /** Returns {@code selection} in version {@link #getSeq}, or unchanged if the entries since are not all here. */
    Selection advanceSelection(Selection selection, long authorHash) {
        if (selection.seq() == seq) {
            return selection;
        }
        long firstIndex = selection.seq() - getFirstSeq();
        int index = entryCount;
        while (index > Math.max(0, firstIndex) && !(words[2 * index - 2] == authorHash && hasSplice(index - 1))) {
            index--;
        }
        boolean hasTyped = index > Math.max(0, firstIndex);
        if (!hasTyped && firstIndex < 0) {
            return selection;
        }
        int anchor = hasTyped ? getEndIndex(index - 1) : selection.anchor();
        int head = hasTyped ? anchor : selection.head();
        transformCount += entryCount - index;
        int newAnchor = transformIndex(anchor, index);
        return new Selection(seq, newAnchor, head == anchor ? newAnchor : transformIndex(head, index));
    }

    /** Moves {@code originalIndex} through the entries from {@code firstEntryIndex} on. */
    private int transformIndex(int originalIndex, int firstEntryIndex) {
        int index = originalIndex;
        for (int entryIndex = firstEntryIndex; entryIndex < entryCount; entryIndex++) {
            long splice = words[2 * entryIndex + 1];
            if (splice == COMPOUND) {
                index = getMovement(entryIndex).transformIndex(index);
            } else {
                int spliceIndex = (int) (splice >>> Integer.SIZE);
                index = Math.max(Math.min(index, spliceIndex), index + ((int) splice & ((spliceIndex - index) >> 31)));
            }
        }
        return index;
    }

    private boolean hasSplice(int entryIndex) {
        long splice = words[2 * entryIndex + 1];
        return splice == COMPOUND ? getMovement(entryIndex).splices().length > 0 : (int) splice != 0;
    }

    private int getEndIndex(int entryIndex) {
        long splice = words[2 * entryIndex + 1];
        return splice == COMPOUND
                ? getMovement(entryIndex).endIndex()
                : (int) (splice >>> Integer.SIZE) + Math.max(0, (int) splice);
    }

    private Movement getMovement(int entryIndex) {
        return Objects.requireNonNull(compoundMovements.get(getFirstSeq() + entryIndex + 1));
    }

    private long getFirstSeq() {
        return seq - entryCount;
    }
}
