package dev.lattice.ot;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Joins the parts of each run, which may span leaves of both kinds, and passes it on in UTF-8 pieces of bounded size. */
final class Utf8RunMerger implements RopeNode.RunVisitor {
    private static final int PIECE_BYTES = 32 << 10;

    private final Utf8RunVisitor visitor;

    /** Follows {@link #utf8}. Consecutive parts are encoded together, because they may split a surrogate pair. */
    private final StringBuilder pendingText = new StringBuilder();

    private byte[] utf8 = new byte[RopeLeaf.MAX_LENGTH];
    private int byteCount;
    private Attributes runAttributes = Attributes.NONE;

    Utf8RunMerger(Utf8RunVisitor visitor) {
        this.visitor = visitor;
    }

    @Override
    public void visitRun(String text, int start, int end, Attributes attributes) {
        continueRun(attributes);
        // Appending a range copies one character at a time.
        String part = text.substring(start, end);
        pendingText.append(part);
        if (pendingText.length() >= RopeLeaf.MAX_LENGTH && !Character.isHighSurrogate(text.charAt(end - 1))) {
            encodePendingText();
        }
    }

    void addBytes(byte[] source, int start, int end, Attributes attributes) {
        continueRun(attributes);
        encodePendingText();
        appendBytes(source, start, end - start);
    }

    void finishRun() {
        encodePendingText();
        finishPiece();
    }

    private void finishPiece() {
        if (byteCount > 0) {
            visitor.visitRun(utf8, 0, byteCount, runAttributes);
            byteCount = 0;
        }
    }

    private void continueRun(Attributes attributes) {
        if (!attributes.equals(runAttributes)) {
            finishRun();
            runAttributes = attributes;
        }
    }

    private void encodePendingText() {
        if (!pendingText.isEmpty()) {
            byte[] encoded = pendingText.toString().getBytes(StandardCharsets.UTF_8);
            appendBytes(encoded, 0, encoded.length);
            pendingText.setLength(0);
        }
    }

    private void appendBytes(byte[] source, int start, int count) {
        if (utf8.length - byteCount < count) {
            utf8 = Arrays.copyOf(utf8, Math.max(byteCount + count, utf8.length / 2 * 3));
        }
        System.arraycopy(source, start, utf8, byteCount, count);
        byteCount += count;
        if (byteCount >= PIECE_BYTES) {
            finishPiece();
        }
    }
}
