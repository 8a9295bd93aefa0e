package dev.lattice.history;

import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A sequence of {@link Span}s in a B-tree that is indexed by character. Nodes split, and are dropped when empty. */
final class SpanTree {
    private static final int MAX_ITEM_COUNT = 32;
    private static final int LOOKUP_COST = 2;
    private static final int EDIT_COST = 6;
    private static final int CHARGE_BYTES = 16 << 10;

    /** The work on a span grows with its format changes. */
    private static final int BYTES_PER_COST = 128;

    /** Returns what replaces {@code span}, whose character at {@code offset} was addressed. */
    private interface SpanEditor {
        Span[] editSpan(Span span, int offset);
    }

    /** Starts with a sentinel character, so that every position follows a character. */
    private Node root = new Node();

    private final CostMeter meter;
    private long byteCount;

    /** The maximum of {@code byteCount}, rounded up. Removed spans stay charged, because an edit still holds them. */
    private long chargedBytes;

    SpanTree(Span first, CostMeter meter) {
        this(List.of(first), meter);
    }

    SpanTree(List<Span> spans, CostMeter meter) {
        this.meter = meter;
        root.insertItem(0, Span.SENTINEL, 1);
        insertSpans(0, spans);
    }

    /** Returns the {@link Span#getEndAnchor} of the character before {@code index}. */
    long getAnchor(int index) {
        return getCharacter(index - 1).getEndAnchor();
    }

    long getByteCount() {
        return byteCount;
    }

    /** No other call may follow. */
    void releaseMemory() {
        meter.releaseBytes(chargedBytes);
    }

    /** Returns {@link Span#SENTINEL} for {@code index} -1. */
    Span getCharacter(int index) {
        return readSpan(index, 1);
    }

    List<Span> readRange(int index, int length) {
        List<Span> spans = new ArrayList<>(1);
        for (int offset = 0;
                offset < length;
                offset += spans.get(spans.size() - 1).length()) {
            spans.add(readSpan(index + offset, length - offset));
        }
        return spans;
    }

    /** Returns the rest of the span at {@code index}, up to {@code maxLength}. */
    private Span readSpan(int index, int maxLength) {
        meter.addCost(LOOKUP_COST);
        Object item = root;
        int offset = index + 1;
        while (item instanceof Node node) {
            int itemIndex = 0;
            while (offset >= node.lengths[itemIndex]) {
                offset -= node.lengths[itemIndex++];
            }
            item = node.items[itemIndex];
        }
        Span span = (Span) item;
        return span.getSlice(offset, Math.min(span.length(), offset + maxLength));
    }

    void insertSpan(int index, Span inserted) {
        editAt(index, (span, offset) -> {
            Span head = span.getSlice(0, offset + 1);
            Span tail = span.getSlice(offset + 1, span.length());
            Span joined = head.join(inserted);
            return joined == null ? new Span[] {head, inserted, tail} : new Span[] {joined, tail};
        });
    }

    void insertSpans(int index, List<Span> spans) {
        int position = index;
        for (Span span : spans) {
            insertSpan(position, span);
            position += span.length();
        }
    }

    List<Span> removeRange(int index, int length) {
        List<Span> removed = new ArrayList<>(1);
        int remainingLength = length;
        while (remainingLength > 0) {
            int maxLength = remainingLength;
            remainingLength += editAt(index + 1, (span, offset) -> {
                int end = Math.min(span.length(), offset + maxLength);
                removed.add(span.getSlice(offset, end));
                return new Span[] {span.getSlice(0, offset), span.getSlice(end, span.length())};
            });
        }
        return removed;
    }

    List<Span> listSpans() {
        List<Span> spans = new ArrayList<>();
        root.collectSpans(spans);
        meter.addCost(spans.size());
        spans.set(0, spans.get(0).getSlice(1, spans.get(0).length()));
        return spans.get(0).length() == 0 ? spans.subList(1, spans.size()) : spans;
    }

    /** Returns the change of the length. */
    private int editAt(int position, SpanEditor editor) {
        int lengthChange = root.editAt(position, (span, offset) -> chargeEdit(span, editor.editSpan(span, offset)));
        if (root.size > MAX_ITEM_COUNT) {
            var parent = new Node();
            parent.insertItem(0, root, root.getLength());
            parent.splitChild(0);
            root = parent;
        }
        return lengthChange;
    }

    private Span[] chargeEdit(Span replaced, Span[] replacements) {
        long addedBytes = 0;
        for (Span span : replacements) {
            addedBytes += span.length() == 0 ? 0 : span.estimateBytes();
        }
        meter.addCost(EDIT_COST + addedBytes / BYTES_PER_COST);
        byteCount += addedBytes - replaced.estimateBytes();
        while (chargedBytes < byteCount) {
            meter.addBytes(CHARGE_BYTES);
            chargedBytes += CHARGE_BYTES;
        }
        return replacements;
    }

    /** Its items are all spans or all nodes. An edit adds at most two before the parent splits it. */
    private static final class Node {
        final Object[] items = new Object[MAX_ITEM_COUNT + 2];
        final int[] lengths = new int[MAX_ITEM_COUNT + 2];
        int size;

        int editAt(int position, SpanEditor editor) {
            int index = 0;
            int offset = position;
            while (offset >= lengths[index]) {
                offset -= lengths[index++];
            }
            if (items[index] instanceof Node child) {
                int lengthChange = child.editAt(offset, editor);
                lengths[index] += lengthChange;
                if (child.size == 0) {
                    removeItem(index);
                } else if (child.size > MAX_ITEM_COUNT) {
                    splitChild(index);
                }
                return lengthChange;
            }
            int lengthChange = -lengths[index];
            for (Span span : editor.editSpan((Span) removeItem(index), offset)) {
                if (span.length() > 0) {
                    insertItem(index++, span, span.length());
                    lengthChange += span.length();
                }
            }
            return lengthChange;
        }

        void splitChild(int index) {
            Node child = (Node) items[index];
            var sibling = new Node();
            sibling.size = child.size / 2;
            child.size -= sibling.size;
            System.arraycopy(child.items, child.size, sibling.items, 0, sibling.size);
            System.arraycopy(child.lengths, child.size, sibling.lengths, 0, sibling.size);
            lengths[index] = child.getLength();
            insertItem(index + 1, sibling, sibling.getLength());
        }

        void insertItem(int index, Object item, int length) {
            System.arraycopy(items, index, items, index + 1, size - index);
            System.arraycopy(lengths, index, lengths, index + 1, size - index);
            items[index] = item;
            lengths[index] = length;
            size++;
        }

        Object removeItem(int index) {
            Object item = items[index];
            size--;
            System.arraycopy(items, index + 1, items, index, size - index);
            System.arraycopy(lengths, index + 1, lengths, index, size - index);
            return item;
        }

        int getLength() {
            return Arrays.stream(lengths, 0, size).sum();
        }

        void collectSpans(List<Span> spans) {
            for (int index = 0; index < size; index++) {
                if (items[index] instanceof Node child) {
                    child.collectSpans(spans);
                } else {
                    spans.add((Span) items[index]);
                }
            }
        }
    }
}
