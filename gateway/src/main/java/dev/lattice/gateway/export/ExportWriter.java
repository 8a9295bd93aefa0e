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
    private final Writer writer;
    private final long maxLength;
    private long length;

    ExportWriter(OutputStream output, long maxLength) {
        this.writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
        this.maxLength = maxLength;
    }

    ExportWriter append(char unit) {
        return append(String.valueOf(unit));
    }

    ExportWriter append(String text) {
        length += text.length();
        if (length > maxLength) {
            throw new RefusalException(ErrorCode.DOCUMENT_TOO_LARGE, "The export exceeds " + maxLength + " characters");
        }
        try {
            writer.write(text);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return this;
    }

    void flush() {
        try {
            writer.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
