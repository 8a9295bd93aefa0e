package dev.lattice.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Reads a document's content from start to end, in pieces of any length. */
final class ContentCursor {
    /** Receives a range of {@code text} that has one set of attributes. */
    interface RunVisitor {
        void visitRun(ChunkedText text, int start, int end, Attributes attributes);
    }

    private final ChunkedText text;
    private final IntArrayList runEnds = new IntArrayList();
    private final List<Attributes> runAttributes = new ArrayList<>();
    private int runIndex;
    private int position;

    /** The limits of a document bound the memory, which the reader of {@code content} has reserved. */
    ContentCursor(Document content, CostMeter meter) {
        meter.addScanCost(content.getLength() + content.getFormatBytes());
        text = new ChunkedText(content);
        content.visitFormats(this::addRun);
    }

    ContentCursor(Delta inserts) {
        text = new ChunkedText(inserts.getInsertedText());
        inserts.getComponents().forEach(insert -> addRun(insert.attributes(), insert.length()));
    }

    private void addRun(Attributes attributes, int length) {
        int lastIndex = runEnds.size() - 1;
        int end = (lastIndex < 0 ? 0 : runEnds.getInt(lastIndex)) + length;
        if (lastIndex >= 0 && runAttributes.get(lastIndex).equals(attributes)) {
            runEnds.setInt(lastIndex, end);
        } else {
            runEnds.addInt(end);
            runAttributes.add(attributes);
        }
    }

    ChunkedText getText() {
        return text;
    }

    boolean hasSameContent(ContentCursor other) {
        return runEnds.equals(other.runEnds)
                && runAttributes.equals(other.runAttributes)
                && CharSequence.compare(text, other.text) == 0;
    }

    void rewind() {
        runIndex = 0;
        position = 0;
    }

    boolean hasRemaining() {
        return runIndex < runEnds.size();
    }

    /** Returns the length of the text ahead that has the same attributes. */
    int getRunLength() {
        return runEnds.getInt(runIndex) - position;
    }

    Attributes getAttributes() {
        return runAttributes.get(runIndex);
    }

    void skipText(int length) {
        position += length;
        while (hasRemaining() && getRunLength() <= 0) {
            runIndex++;
        }
    }

    void readText(int length, RunVisitor visitor) {
        int end = position + length;
        while (position < end) {
            int runLength = Math.min(end - position, getRunLength());
            visitor.visitRun(text, position, position + runLength, getAttributes());
            skipText(runLength);
        }
    }
}
