package dev.lattice.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The shape of an edit, or of consecutive edits composed: spans that each have a kind, a length and an author, but no
 * text. A retain has an author if it was formatted. Whatever follows the last span is retained.
 */
final class ChangeList {
    static final int RETAIN = 0;
    static final int INSERT = 1;
    static final int DELETE = 2;
    static final int NO_AUTHOR = 0;

    private static final int KIND_BITS = 2;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;
    private static final int PLAIN_RETAIN_TAG = 0;

    /** Span i has its tag (author and kind) at index 2i and its length at 2i + 1. */
    private int[] values;

    private int spanCount;

    ChangeList(int expectedSpanCount) {
        values = new int[2 * expectedSpanCount];
    }

    static ChangeList fromEdit(Delta edit, int author) {
        var changes = new ChangeList(edit.getComponentCount());
        for (int index = 0; index < edit.getComponentCount(); index++) {
            Component component = edit.getComponent(index);
            if (component.isRetain()) {
                changes.addSpan(RETAIN, component.attributes().isEmpty() ? NO_AUTHOR : author, component.length());
            } else {
                changes.addSpan(component.isInsert() ? INSERT : DELETE, author, component.length());
            }
        }
        return changes;
    }

    static ChangeList createReplacement(int deletedLength, int insertedLength) {
        var changes = new ChangeList(2);
        changes.addSpan(DELETE, NO_AUTHOR, deletedLength);
        changes.addSpan(INSERT, NO_AUTHOR, insertedLength);
        return changes;
    }

    /** Returns the ranges that are retained from a text of {@code earlierLength}, in order. */
    List<Hunk> listRetainedRanges(int earlierLength, CostMeter meter) {
        meter.addCost(spanCount);
        meter.addBytes((long) Hunk.HEAP_BYTES * spanCount);
        List<Hunk> ranges = new ArrayList<>();
        int earlierIndex = 0;
        int laterIndex = 0;
        int retainedLength = 0;
        for (int index = 0; index <= spanCount; index++) {
            int kind = getKind(index);
            if (index == spanCount) {
                retainedLength = earlierLength - earlierIndex;
            } else if (kind == RETAIN) {
                retainedLength += getLength(index);
                continue;
            }
            if (retainedLength > 0) {
                ranges.add(
                        new Hunk(earlierIndex, earlierIndex + retainedLength, laterIndex, laterIndex + retainedLength));
            }
            earlierIndex += retainedLength + (kind == DELETE ? getLength(index) : 0);
            laterIndex += retainedLength + (kind == INSERT ? getLength(index) : 0);
            retainedLength = 0;
        }
        return ranges;
    }

    int getSpanCount() {
        return spanCount;
    }

    int getKind(int index) {
        return getTag(index) & KIND_MASK;
    }

    int getAuthor(int index) {
        return getTag(index) >>> KIND_BITS;
    }

    /** The implicit retain after the last span is endless. */
    int getLength(int index) {
        return index < spanCount ? values[2 * index + 1] : Integer.MAX_VALUE;
    }

    void addSpan(int kind, int author, int length) {
        if (length > 0) {
            addTaggedSpan(author << KIND_BITS | kind, length);
        }
    }

    long estimateBytes() {
        return (long) Integer.BYTES * values.length;
    }

    /** Returns the changes that undo these. */
    ChangeList invert() {
        var result = new ChangeList(spanCount);
        for (int index = 0; index < spanCount; index++) {
            int kind = getKind(index);
            result.addSpan(kind == RETAIN ? RETAIN : INSERT + DELETE - kind, getAuthor(index), getLength(index));
        }
        return result;
    }

    /** Returns the effect of this list followed by {@code later}. Text that one inserts and the other deletes leaves no span. */
    ChangeList compose(ChangeList later) {
        var result = new ChangeList(spanCount + later.spanCount);
        int index = 0;
        int laterIndex = 0;
        int length = getLength(0);
        int laterLength = later.getLength(0);
        while (index < spanCount || laterIndex < later.spanCount) {
            int tag = getTag(index);
            int laterTag = later.getTag(laterIndex);
            if ((tag & KIND_MASK) == DELETE) {
                result.addTaggedSpan(tag, length);
                length = 0;
            } else if ((laterTag & KIND_MASK) == INSERT) {
                result.addTaggedSpan(laterTag, laterLength);
                laterLength = 0;
            } else {
                int commonLength = Math.min(length, laterLength);
                if ((tag & KIND_MASK) == RETAIN) {
                    result.addTaggedSpan(laterTag == PLAIN_RETAIN_TAG ? tag : laterTag, commonLength);
                } else if ((laterTag & KIND_MASK) == RETAIN) {
                    result.addTaggedSpan(tag, commonLength);
                }
                length -= commonLength;
                laterLength -= commonLength;
            }
            if (length == 0) {
                length = getLength(++index);
            }
            if (laterLength == 0) {
                laterLength = later.getLength(++laterIndex);
            }
        }
        return result;
    }

    private int getTag(int index) {
        return index < spanCount ? values[2 * index] : PLAIN_RETAIN_TAG;
    }

    private void addTaggedSpan(int tag, int length) {
        if (spanCount > 0 && values[2 * spanCount - 2] == tag) {
            values[2 * spanCount - 1] += length;
            return;
        }
        if (2 * spanCount == values.length) {
            values = Arrays.copyOf(values, 2 * values.length + 2);
        }
        values[2 * spanCount] = tag;
        values[2 * spanCount + 1] = length;
        spanCount++;
    }
}
