package dev.lattice.gateway.http;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.PlainText;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentEncoder;
import java.io.Writer;

/** Normalizes imported text piece by piece, and encodes it as a document's content. */
final class PlainTextEncoder extends Writer {
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private final ContentEncoder encoder = new ContentEncoder();
    private boolean isAtStart = true;
    private boolean endsInNewline;
    private long documentLength;

    /** A last CR or high surrogate, whose meaning depends on the next character. */
    private String pendingText = "";

    @Override
    public void write(char[] units, int offset, int length) {
        if (length == 0) {
            return;
        }
        int skippedCount = isAtStart && units[offset] == BYTE_ORDER_MARK ? 1 : 0;
        isAtStart = false;
        String text = pendingText + new String(units, offset + skippedCount, length - skippedCount);
        char lastUnit = units[offset + length - 1];
        int completeLength = text.length() - (lastUnit == '\r' || Character.isHighSurrogate(lastUnit) ? 1 : 0);
        int escapeIndex = text.lastIndexOf(PlainText.ESCAPE);
        if (escapeIndex >= 0 && text.length() - escapeIndex < PlainText.MAX_TERMINAL_CODE_LENGTH) {
            completeLength = escapeIndex;
        }
        pendingText = text.substring(completeLength);
        appendText(text.substring(0, completeLength));
    }

    /** Returns the content, which ends in a newline, or throws if it is too long. */
    ByteChunks buildContent() {
        appendText(pendingText);
        if (!endsInNewline) {
            appendText("\n");
        }
        Schema.requireContentLimits(documentLength, 0);
        return encoder.build();
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}

    private void appendText(String rawText) {
        String text = PlainText.normalizeText(rawText);
        documentLength += text.length();
        if (!text.isEmpty() && documentLength <= Schema.MAX_DOCUMENT_LENGTH) {
            encoder.appendText(text, 0, text.length(), Attributes.NONE);
            endsInNewline = text.endsWith("\n");
        }
    }
}
