package dev.lattice.store;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.ContentReader;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Meter;
import dev.lattice.ot.Schema;
import java.util.Arrays;
import java.util.Objects;

/**
 * A {@link Document} that collects each typist's consecutive keystrokes in a small buffer, a <em>run</em>, and inserts it into the rope as
 * one edit. A rope edit copies a leaf and its path, which means cache misses and garbage that survives collections. See
 * journal/sequencer-hot-path.md.
 *
 * <p>Only an edit that is certainly valid is buffered. Any other goes to the document, which decides.
 */
public final class BufferedDocument implements ContentReader {
    private static final int MIN_RUN_CAPACITY = 4;
    private static final int MAX_RUN_COUNT = 1024;
    private static final int MAX_RUN_LENGTH = 64;

    /** Keeps the buffers at half the size of the text or less. */
    private static final int DOCUMENT_LENGTH_PER_RUN = 4 * MAX_RUN_LENGTH;

    /** A larger edit flushes every run, so that it is never applied twice. */
    private static final int MAX_LOCAL_COMPONENT_COUNT = 16;

    private static final int MAX_LOCAL_LENGTH = 4096;

    // The fields of a run in `runs`. It inserts LENGTH units, which are in its SLOT, at INDEX of the document.
    private static final int INDEX = 0;
    private static final int LENGTH = 1;
    private static final int SLOT = 2;
    private static final int STRIDE = 3;

    private Document document;

    /** In the order of their indexes. The slots after {@link #runCount} are the free ones. */
    private int[] runs = {};

    private Attributes[] slotAttributes = {};
    private char[] slotText = {};
    private int runCount;
    private int length;
    private long formatBytes;

    /** An upper bound of the format bytes that the runs add. */
    private long runFormatBytes;

    /** Takes ownership of {@code document}. */
    public BufferedDocument(Document document) {
        this.document = document;
        refreshSize();
    }

    /** Like {@link Document#apply}, for an edit whose inserts have passed {@link Schema#validateEdit}. */
    public void apply(Delta edit, Meter meter) {
        if (!tryBufferEdit(edit) && !tryApplyBetweenRuns(edit, meter)) {
            flushRuns();
            document.apply(edit, meter);
            refreshSize();
        }
    }

    /** Like {@link Document#applyAccepted}. */
    public void applyAccepted(Delta edit) {
        if (!tryBufferEdit(edit) && !tryApplyBetweenRuns(edit, Meter.UNLIMITED)) {
            flushRuns();
            document.applyAccepted(edit);
            refreshSize();
        }
    }

    /** Returns an independent copy of the content. */
    public Document createSnapshot() {
        flushRuns();
        return document.createSnapshot();
    }

    /** Flushes no run. */
    @Override
    public Delta getSlice(int startIndex, int endIndex) {
        Objects.checkFromToIndex(startIndex, endIndex, length);
        DeltaBuilder slice = Delta.builder();
        int index = startIndex;
        int precedingLength = 0;
        for (int run = 0; index < endIndex; precedingLength += run < runCount ? getRunLength(run) : 0, run++) {
            int runStart = run < runCount ? Math.min(precedingLength + getIndex(run), endIndex) : endIndex;
            if (index < runStart) {
                document.getSlice(index - precedingLength, runStart - precedingLength)
                        .getComponents()
                        .forEach(slice::append);
                index = runStart;
            }
            int runEnd = run < runCount ? Math.min(runStart + getRunLength(run), endIndex) : endIndex;
            if (index < runEnd) {
                slice.insert(
                        new String(slotText, getTextStart(run) + index - runStart, runEnd - index),
                        slotAttributes[getSlot(run)]);
                index = runEnd;
            }
        }
        return slice.build();
    }

    /** Flushes no run. */
    @Override
    public int findNewline(int startIndex) {
        int precedingLength = 0;
        int run = 0;
        while (run < runCount && precedingLength + getIndex(run) + getRunLength(run) <= startIndex) {
            precedingLength += getRunLength(run++);
        }
        int documentIndex = document.findNewline(
                Math.min(startIndex - precedingLength, run < runCount ? getIndex(run) : Integer.MAX_VALUE));
        for (; run < runCount && getIndex(run) <= documentIndex; precedingLength += getRunLength(run++)) {
            int runStart = precedingLength + getIndex(run);
            for (int offset = Math.max(0, startIndex - runStart); offset < getRunLength(run); offset++) {
                if (slotText[getTextStart(run) + offset] == '\n') {
                    return runStart + offset;
                }
            }
        }
        return precedingLength + documentIndex;
    }

    @Override
    public int getLength() {
        return length;
    }

    public long getFormatBytes() {
        return formatBytes;
    }

    public long estimateHeapBytes() {
        return 2L * (length + slotText.length) + formatBytes;
    }

    private boolean tryBufferEdit(Delta edit) {
        int componentCount = edit.getComponentCount();
        if (componentCount != 1 && (componentCount != 2 || edit.getFormattedLength() > 0)) {
            return false;
        }
        Component last = edit.getComponent(componentCount - 1);
        int lengthChange = edit.getLengthChange();
        if (last.isInsert() && lengthChange == last.length()) {
            return lengthChange <= MAX_RUN_LENGTH && tryInsert(edit.getBaseLength(), last);
        }
        return last.isDelete()
                && lengthChange == -last.length()
                && tryDelete(edit.getBaseLength() + lengthChange, last.length());
    }

    private boolean tryInsert(int index, Component insert) {
        int documentIndex = index;
        int run = 0;
        while (run < runCount && documentIndex > getIndex(run) + getRunLength(run)) {
            documentIndex -= getRunLength(run++);
        }
        if (run == runCount || documentIndex < getIndex(run)) {
            if (runCount == slotAttributes.length && !tryAddSlots()) {
                flushRuns();
                return tryInsert(index, insert);
            }
            if (!tryOpenRun(run, documentIndex, insert.attributes())) {
                return false;
            }
        } else if (getRunLength(run) + insert.length() > MAX_RUN_LENGTH
                || !insert.attributes().equals(slotAttributes[getSlot(run)])) {
            flushRun(run);
            return tryInsert(index, insert);
        }
        int offset = documentIndex - getIndex(run);
        if (splitsSurrogatePair(run, offset)) {
            return false;
        }
        moveRunSuffix(run, offset, insert.length());
        insert.text().getChars(0, insert.length(), slotText, getTextStart(run) + offset);
        return true;
    }

    private boolean tryDelete(int index, int deletedLength) {
        int documentIndex = index;
        for (int run = 0; run < runCount && documentIndex >= getIndex(run); run++) {
            int offset = documentIndex - getIndex(run);
            int endOffset = offset + deletedLength;
            if (endOffset <= getRunLength(run)) {
                if (splitsSurrogatePair(run, offset) || splitsSurrogatePair(run, endOffset)) {
                    return false;
                }
                moveRunSuffix(run, endOffset, -deletedLength);
                return true;
            }
            if (offset < getRunLength(run)) {
                return false;
            }
            documentIndex -= getRunLength(run);
        }
        return false;
    }

    /** Applies a small, valid edit far from every limit, and flushes only the runs that it touches. */
    private boolean tryApplyBetweenRuns(Delta edit, Meter meter) {
        int startIndex = edit.getStartIndex();
        if (runCount == 0
                || edit.getComponentCount() > MAX_LOCAL_COMPONENT_COUNT
                || (long) edit.getBaseLength() - startIndex + edit.getInsertedLength() > MAX_LOCAL_LENGTH) {
            return false;
        }
        int precedingLength = 0;
        int run = 0;
        while (run < runCount && precedingLength + getIndex(run) + getRunLength(run) < startIndex) {
            precedingLength += getRunLength(run++);
        }
        while (run < runCount && precedingLength + getIndex(run) <= edit.getBaseLength()) {
            flushRun(run);
        }
        // A preceding run ends before startIndex, so that stays positive.
        Document result = document.createSnapshot();
        try {
            result.apply(precedingLength == 0 ? edit : edit.shiftBy(-precedingLength), meter);
        } catch (InvalidDeltaException exception) {
            // The caller repeats it, so that the message has the edit's own indexes.
            return false;
        }
        if (!isFarFromLimits(result, runFormatBytes)) {
            return false;
        }
        document = result;
        formatBytes = result.getFormatBytes();
        length += edit.getLengthChange();
        shiftRuns(run, edit.getLengthChange());
        return true;
    }

    private boolean tryAddSlots() {
        int capacity = slotAttributes.length;
        int maxCapacity = Math.min(MAX_RUN_COUNT, length / DOCUMENT_LENGTH_PER_RUN);
        int newCapacity = Math.max(MIN_RUN_CAPACITY, Math.min(2 * capacity, maxCapacity));
        if (newCapacity <= capacity) {
            return false;
        }
        runs = Arrays.copyOf(runs, newCapacity * STRIDE);
        slotAttributes = Arrays.copyOf(slotAttributes, newCapacity);
        slotText = Arrays.copyOf(slotText, newCapacity * MAX_RUN_LENGTH);
        for (int slot = capacity; slot < newCapacity; slot++) {
            runs[slot * STRIDE + SLOT] = slot;
        }
        return true;
    }

    /** Opens an empty run where any text may be inserted without breaking a rule or a limit. */
    private boolean tryOpenRun(int run, int documentIndex, Attributes attributes) {
        if (documentIndex >= document.getLength() || Character.isLowSurrogate(document.getCharAt(documentIndex))) {
            return false;
        }
        // The run may split one of its leaf.
        long newRunFormatBytes = runFormatBytes
                + attributes.getFormatBytes()
                + document.sumLeafFormatBytes(documentIndex, documentIndex + 1);
        if (!isFarFromLimits(document, newRunFormatBytes)) {
            return false;
        }
        runFormatBytes = newRunFormatBytes;
        int slot = getSlot(runCount);
        System.arraycopy(runs, run * STRIDE, runs, (run + 1) * STRIDE, (runCount++ - run) * STRIDE);
        runs[run * STRIDE + INDEX] = documentIndex;
        runs[run * STRIDE + LENGTH] = 0;
        runs[run * STRIDE + SLOT] = slot;
        slotAttributes[slot] = attributes;
        return true;
    }

    private static boolean isFarFromLimits(Document content, long addedFormatBytes) {
        return content.getLength() <= Schema.MAX_DOCUMENT_LENGTH - 2 * MAX_RUN_COUNT * MAX_RUN_LENGTH
                && content.getFormatBytes() + addedFormatBytes <= Schema.MAX_FORMAT_BYTES / 2;
    }

    private boolean splitsSurrogatePair(int run, int offset) {
        return offset < getRunLength(run) && Character.isLowSurrogate(slotText[getTextStart(run) + offset]);
    }

    private void moveRunSuffix(int run, int offset, int distance) {
        int start = getTextStart(run) + offset;
        System.arraycopy(slotText, start, slotText, start + distance, getRunLength(run) - offset);
        runs[run * STRIDE + LENGTH] += distance;
        length += distance;
    }

    private void flushRuns() {
        while (runCount > 0) {
            flushRun(runCount - 1);
        }
    }

    private void flushRun(int run) {
        int slot = getSlot(run);
        int runLength = getRunLength(run);
        var text = new String(slotText, getTextStart(run), runLength);
        document.applyAccepted(Delta.insertAt(getIndex(run), text, slotAttributes[slot]));
        formatBytes = document.getFormatBytes();
        System.arraycopy(runs, (run + 1) * STRIDE, runs, run * STRIDE, (--runCount - run) * STRIDE);
        runs[runCount * STRIDE + SLOT] = slot;
        shiftRuns(run, runLength);
        runFormatBytes = runCount == 0 ? 0 : runFormatBytes;
    }

    private void shiftRuns(int firstRun, int distance) {
        for (int run = firstRun; run < runCount; run++) {
            runs[run * STRIDE + INDEX] += distance;
        }
    }

    private int getIndex(int run) {
        return runs[run * STRIDE + INDEX];
    }

    private int getRunLength(int run) {
        return runs[run * STRIDE + LENGTH];
    }

    private int getSlot(int run) {
        return runs[run * STRIDE + SLOT];
    }

    private int getTextStart(int run) {
        return getSlot(run) * MAX_RUN_LENGTH;
    }

    private void refreshSize() {
        length = document.getLength();
        formatBytes = document.getFormatBytes();
    }
}
