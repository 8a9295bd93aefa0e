package dev.lattice.gateway.export;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.write.DocxExport;
import dev.lattice.ot.DisplayedFormats;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.content.Layout;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The file formats of an export. */
public enum ExportFormat {
    TEXT("text/plain; charset=utf-8", "txt"),
    HTML("text/html; charset=utf-8", "html"),
    DOCX(DocxFormat.MEDIA_TYPE, "docx"),
    /** The input of {@link ContentDigest}, so this file has the SHA-256 of a freeze. */
    JSON("application/json", "json");

    private final String contentType;
    private final String extension;

    ExportFormat(String contentType, String extension) {
        this.contentType = contentType;
        this.extension = extension;
    }

    public static Optional<ExportFormat> findFormat(String wireName) {
        return Arrays.stream(values())
                .filter(format -> format.name().toLowerCase(Locale.ROOT).equals(wireName))
                .findFirst();
    }

    public String getContentType() {
        return contentType;
    }

    public String getExtension() {
        return extension;
    }

    /**
     * @param threads only DOCX has them
     * @param meter gets the memory that the export holds beyond its input and its output
     */
    public void writeFile(
            String title,
            ChunkedDelta content,
            List<CommentThread> threads,
            Map<String, String> authorNames,
            OutputStream output,
            MemoryMeter meter) {
        var displayed = new DisplayedFormats(content);
        switch (this) {
            case TEXT -> TextExport.writeText(new Layout(displayed, meter::addBytes), output);
            case HTML -> HtmlExport.writeHtml(title, new Layout(displayed, meter::addBytes), authorNames, output);
            case DOCX -> DocxExport.writeFile(displayed, threads, authorNames, output, meter);
            case JSON -> ContentDigest.writeCanonicalForm(content, output);
        }
    }
}
