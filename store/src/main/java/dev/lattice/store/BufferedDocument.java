package dev.lattice.store;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;

/**
 * A {@link Document} that collects consecutive keystrokes in a few small buffers, and inserts each buffer into the rope as
 * one edit. A rope edit copies a leaf and its path, which for thousands of documents means cache misses and garbage that
 * survives collections. See journal/sequencer-hot-path.md.
 *
 * <p>Only an edit that is certainly valid is buffered. Any other goes to the document, which decides.
 */
public final class BufferedDocument {
    private static final int MAX_RUN_COUNT = 4;
    private static final int MAX_RUN_LENGTH = 64;

    private final Document document;

    // Run r inserts runLengths[r] units from runText[r * MAX_RUN_LENGTH] at runIndexes[r] of the document. Indexes
    // ascend.
    private final int[] runIndexes = new int[MAX_RUN_COUNT];
    private final int[] runLengths = new int[MAX_RUN_COUNT];
    private final Attributes[] runAttributes = new Attributes[MAX_RUN_COUNT];
    private final char[] runText = new char[MAX_RUN_COUNT * MAX_RUN_LENGTH];
    private int runCount;
    private int length;
    private long formatBytes;

    /** Takes ownership of {@code document}. */
    public BufferedDocument(Document document) {
        this.document = document;
        refreshSize();
    }

    /** Like {@link Document#apply}, for an edit whose inserts have passed {@link Schema#validateEdit}. */
    public void apply(Delta edit) {
        if (!tryBufferEdit(edit)) {
            document.apply(edit);
            refreshSize();
        }
    }

    /** Like {@link Document#applyAccepted}. */
    public void applyAccepted(Delta edit) {
        if (!tryBufferEdit(edit)) {
            document.applyAccepted(edit);
            refreshSize();
        }
    }

    /** Returns an independent copy of the content. */
    public Document createSnapshot() {
        flushRuns();
        return document.createSnapshot();
    }

    public int getLength() {
        return length;
    }

    public long getFormatBytes() {
        return formatBytes;
    }

    public long estimateHeapBytes() {
        return 2L * (length + MAX_RUN_COUNT * MAX_RUN_LENGTH) + formatBytes;
    }

    /** Buffers {@code edit} and returns true, or else empties the buffers. */
    private boolean tryBufferEdit(Delta edit) {
        int componentCount = edit.getComponentCount();
        if (componentCount == 1 || (componentCount == 2 && edit.getFormattedLength() == 0)) {
            Component last = edit.getComponent(componentCount - 1);
            int lengthChange = edit.getLengthChange();
            if (last.isInsert() && lengthChange == last.length()) {
                if (tryInsert(edit.getBaseLength(), last)) {
                    return true;
                }
                flushRuns();
                return tryInsert(edit.getBaseLength(), last);
            }
            if (last.isDelete()
                    && lengthChange == -last.length()
                    && tryDelete(edit.getBaseLength() + lengthChange, last.length())) {
                return true;
            }
        }
        flushRuns();
        return false;
    }

    private boolean tryInsert(int index, Component insert) {
        int documentIndex = index;
        int run = 0;
        while (run < runCount && documentIndex > runIndexes[run] + runLengths[run]) {
            documentIndex -= runLengths[run++];
        }
        boolean isInRun = run < runCount && documentIndex >= runIndexes[run];
        if (!isInRun && !tryOpenRun(run, documentIndex, insert.attributes())) {
            return false;
        }
        int offset = documentIndex - runIndexes[run];
        if (runLengths[run] + insert.length() > MAX_RUN_LENGTH
                || !insert.attributes().equals(runAttributes[run])
                || splitsSurrogatePair(run, offset)) {
            return false;
        }
        moveRunSuffix(run, offset, insert.length());
        insert.text().getChars(0, insert.length(), runText, run * MAX_RUN_LENGTH + offset);
        return true;
    }

    private boolean tryDelete(int index, int deletedLength) {
        int documentIndex = index;
        for (int run = 0; run < runCount && documentIndex >= runIndexes[run]; run++) {
            int offset = documentIndex - runIndexes[run];
            int endOffset = offset + deletedLength;
            if (endOffset <= runLengths[run]) {
                if (splitsSurrogatePair(run, offset) || splitsSurrogatePair(run, endOffset)) {
                    return false;
                }
                moveRunSuffix(run, endOffset, -deletedLength);
                return true;
            }
            if (offset < runLengths[run]) {
                return false;
            }
            documentIndex -= runLengths[run];
        }
        return false;
    }

    /** Opens an empty run where any text may be inserted without breaking a rule or a limit. */
    private boolean tryOpenRun(int run, int documentIndex, Attributes attributes) {
        if (runCount == MAX_RUN_COUNT
                || documentIndex >= document.getLength()
                || document.getLength() > Schema.MAX_DOCUMENT_LENGTH - runText.length
                || formatBytes > Schema.MAX_FORMAT_BYTES / 2
                || Character.isLowSurrogate(document.getCharAt(documentIndex))) {
            return false;
        }
        int laterCount = runCount++ - run;
        System.arraycopy(runIndexes, run, runIndexes, run + 1, laterCount);
        System.arraycopy(runLengths, run, runLengths, run + 1, laterCount);
        System.arraycopy(runAttributes, run, runAttributes, run + 1, laterCount);
        System.arraycopy(
                runText, run * MAX_RUN_LENGTH, runText, (run + 1) * MAX_RUN_LENGTH, laterCount * MAX_RUN_LENGTH);
        runIndexes[run] = documentIndex;
        runLengths[run] = 0;
        runAttributes[run] = attributes;
        return true;
    }

    private boolean splitsSurrogatePair(int run, int offset) {
        return offset < runLengths[run] && Character.isLowSurrogate(runText[run * MAX_RUN_LENGTH + offset]);
    }

    private void moveRunSuffix(int run, int offset, int distance) {
        int start = run * MAX_RUN_LENGTH + offset;
        System.arraycopy(runText, start, runText, start + distance, runLengths[run] - offset);
        runLengths[run] += distance;
        length += distance;
    }

    private void flushRuns() {
        while (runCount > 0) {
            int run = --runCount;
            var text = new String(runText, run * MAX_RUN_LENGTH, runLengths[run]);
            document.applyAccepted(Delta.insertAt(runIndexes[run], text, runAttributes[run]));
        }
        refreshSize();
    }

    private void refreshSize() {
        length = document.getLength();
        formatBytes = document.getFormatBytes();
    }
}
