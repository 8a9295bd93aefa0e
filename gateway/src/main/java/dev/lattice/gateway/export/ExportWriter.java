package dev.lattice.gateway.export;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;

/** Writes the text of an export as UTF-8, and refuses one that is too long. */
final class ExportWriter {
    /** A line break within a paragraph. */
    static final String SOFT_BREAK = "\u2028";

    /** Stands for a newline that is a part of a suggestion. */
    static final String PARAGRAPH_SIGN = "¶";

    /** Markup can be many times larger than the content, as for millions of empty clauses. */
    static final int MAX_EXPORT_LENGTH = 32_000_000;

    private final Writer writer;
    private final long maxLength;
    private long length;
    private String softBreakReplacement = SOFT_BREAK;

    ExportWriter(OutputStream output, long maxLength) {
        this.writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
        this.maxLength = maxLength;
    }

    /** Sets what {@link #append} writes for each soft break. */
    void setSoftBreak(String replacement) {
        softBreakReplacement = replacement;
    }

    ExportWriter append(char unit) {
        return append(String.valueOf(unit));
    }

    ExportWriter append(String text) {
        int start = 0;
        for (int index = text.indexOf(SOFT_BREAK); index >= 0; index = text.indexOf(SOFT_BREAK, start)) {
            writeText(text.substring(start, index));
            writeText(softBreakReplacement);
            start = index + 1;
        }
        writeText(text.substring(start));
        return this;
    }

    /** Refuses the export if {@code addedLength} more characters would make it too long. */
    void requireCapacity(long addedLength) {
        if (length + addedLength > maxLength) {
            throw new RefusalException(ErrorCode.DOCUMENT_TOO_LARGE, "The export exceeds " + maxLength + " characters");
        }
    }

    private void writeText(String text) {
        requireCapacity(text.length());
        length += text.length();
        try {
            writer.write(text);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void flush() {
        try {
            writer.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
