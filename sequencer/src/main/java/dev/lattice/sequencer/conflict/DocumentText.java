package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;

/** A view of a document's text that copies only what is read, and charges that to a meter. One thread at a time may use it. */
final class DocumentText implements CharSequence {
    private static final String SENTENCE_ENDS = "\n.;!?。；！？";

    /** Reading one character of a stored version decodes its whole run, so {@link #charAt} reads a window around it. */
    private static final int WINDOW_MARGIN = 256;

    private static final int READ_COST = 32;
    private static final int HEAP_BYTES_PER_FORMAT_BYTE = 6;

    private final Document content;
    private final CostMeter meter;
    private String window = "";
    private int windowStart;

    /** For a caller that reads a bounded number of characters. */
    DocumentText(Document content) {
        this(content, new CostMeter(Job.createUnmetered(Job.NO_USER)));
    }

    DocumentText(Document content, CostMeter meter) {
        this.content = content;
        this.meter = meter;
    }

    /** Includes newlines and no-break spaces. */
    static boolean isSpace(int codePoint) {
        return Character.isWhitespace(codePoint) || Character.isSpaceChar(codePoint);
    }

    static boolean isSentenceEnd(int codePoint) {
        return SENTENCE_ENDS.indexOf(codePoint) >= 0;
    }

    Document getContent() {
        return content;
    }

    DocumentText createVersion(Delta delta) {
        return new DocumentText(DeltaCosts.createVersion(content, delta, meter), meter);
    }

    /** Returns the index after the spaces from {@code index} toward {@code limit}. */
    int skipSpaces(int index, int limit) {
        int position = index;
        while (position != limit && isSpace(charAt(limit < index ? position - 1 : position))) {
            position += Integer.signum(limit - index);
        }
        return position;
    }

    Delta getSlice(int start, int end) {
        // A run has at least one character, and shares its link with the document.
        long formatBytes =
                Math.min(content.sumLeafFormatBytes(start, end), 2L * Schema.FORMAT_BYTES_PER_RUN * (end - start));
        chargeRead(start, end);
        meter.addBytes(2L * (end - start) + HEAP_BYTES_PER_FORMAT_BYTE * formatBytes);
        meter.addScanCost(formatBytes);
        return content.getSlice(start, end);
    }

    boolean isLineStart(int index) {
        return index == 0 || charAt(index - 1) == '\n';
    }

    boolean isBoundary(int index) {
        return WordBoundaries.isBoundary(this, index);
    }

    /** Returns the first word boundary from {@code index} toward {@code limit}, or {@code limit}. */
    int findBoundary(int index, int limit) {
        int boundary = index;
        while (boundary != limit && !isBoundary(boundary)) {
            boundary += Integer.signum(limit - index);
        }
        return boundary;
    }

    @Override
    public int length() {
        return content.getLength();
    }

    @Override
    public char charAt(int index) {
        if (index < windowStart || index >= windowStart + window.length()) {
            windowStart = Math.max(0, index - WINDOW_MARGIN);
            // Also pays for the callers' loops over these characters.
            meter.addCost(WINDOW_MARGIN);
            window = content.getText(windowStart, Math.min(length(), index + WINDOW_MARGIN));
        }
        return window.charAt(index - windowStart);
    }

    @Override
    public String subSequence(int start, int end) {
        chargeRead(start, end);
        meter.addBytes(2L * (end - start));
        return content.getText(start, end);
    }

    @Override
    public String toString() {
        return subSequence(0, length());
    }

    private void chargeRead(int start, int end) {
        meter.addCost(READ_COST);
        meter.addScanCost(end - start);
    }
}
