package dev.lattice.docx.write;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.protocol.codec.ChunkedDelta;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.LocalDateTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes a content as a DOCX file, line by line. The bytes depend on the content alone: the entries have a fixed time, and are
 * not compressed, because the output of a compressor depends on the machine's zlib.
 */
public final class DocxExport {
    static final String RELATIONSHIPS_NAMESPACE = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    static final String NAMESPACES =
            " xmlns:w=\"http://schemas.openxmlformats.org/wordprocessingml/2006/main\" xmlns:r=\""
                    + RELATIONSHIPS_NAMESPACE + "\"";

    private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);
    private static final String RELATIONSHIPS_START =
            "<Relationships xmlns=\"http://schemas.openxmlformats.org/package/2006/relationships\">";
    private static final String CONTENT_TYPES =
            """
            <Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types">\
            <Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>\
            <Default Extension="xml" ContentType="application/xml"/>\
            <Override PartName="/word/document.xml" ContentType="%1$s.document.main+xml"/>\
            <Override PartName="/word/styles.xml" ContentType="%1$s.styles+xml"/>\
            <Override PartName="/word/numbering.xml" ContentType="%1$s.numbering+xml"/>\
            <Override PartName="/word/settings.xml" ContentType="%1$s.settings+xml"/>\
            </Types>""".formatted("application/vnd.openxmlformats-officedocument.wordprocessingml");
    /** Without it, Word opens the file in compatibility mode. */
    private static final String SETTINGS = """
            <w:settings%s><w:compat>\
            <w:compatSetting w:name="compatibilityMode" w:uri="http://schemas.microsoft.com/office/word" w:val="15"/>\
            </w:compat></w:settings>""".formatted(NAMESPACES);

    private DocxExport() {}

    /** @throws DocxException if the parts exceed {@link DocxFormat#MAX_XML_BYTES} */
    public static void writeFile(ChunkedDelta content, OutputStream output) {
        Map<String, Consumer<XmlWriter>> parts = new LinkedHashMap<>();
        parts.put("[Content_Types].xml", xml -> xml.appendMarkup(CONTENT_TYPES));
        parts.put(
                "_rels/.rels",
                xml -> xml.appendMarkup(RELATIONSHIPS_START)
                        .appendMarkup(formatRelationship("officeDocument", "word/document.xml"))
                        .appendMarkup("</Relationships>"));
        parts.put("word/document.xml", xml -> BodyWriter.writeDocument(content, xml));
        parts.put("word/_rels/document.xml.rels", xml -> {
            xml.appendMarkup(RELATIONSHIPS_START)
                    .appendMarkup(formatRelationship("styles", "styles.xml"))
                    .appendMarkup(formatRelationship("numbering", "numbering.xml"))
                    .appendMarkup(formatRelationship("settings", "settings.xml"));
            BodyWriter.writeLinkRelationships(content, xml);
            xml.appendMarkup("</Relationships>");
        });
        parts.put("word/styles.xml", StyleWriter::writeStyles);
        parts.put("word/numbering.xml", xml -> NumberingWriter.writeNumbering(content, xml));
        parts.put("word/settings.xml", xml -> xml.appendMarkup(SETTINGS));
        try (var archive = new ZipOutputStream(output)) {
            long xmlBytes = 0;
            for (Map.Entry<String, Consumer<XmlWriter>> part : parts.entrySet()) {
                // An uncompressed entry starts with its size and its checksum.
                var measure = new PartMeasure(xmlBytes);
                XmlWriter.writePart(measure, part.getValue());
                var entry = new ZipEntry(part.getKey());
                entry.setMethod(ZipEntry.STORED);
                entry.setTimeLocal(ENTRY_TIME);
                entry.setSize(measure.xmlBytes - xmlBytes);
                entry.setCrc(measure.checksum.getValue());
                archive.putNextEntry(entry);
                XmlWriter.writePart(archive, part.getValue());
                xmlBytes = measure.xmlBytes;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String formatRelationship(String type, String target) {
        return "<Relationship Id=\"%1$s\" Type=\"%2$s/%1$s\" Target=\"%3$s\"/>"
                .formatted(type, RELATIONSHIPS_NAMESPACE, target);
    }

    private static final class PartMeasure extends OutputStream {
        private final CRC32 checksum = new CRC32();
        /** Includes the earlier parts. */
        private long xmlBytes;

        PartMeasure(long xmlBytes) {
            this.xmlBytes = xmlBytes;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            xmlBytes += length;
            DocxException.requireAtMost("xmlBytes", xmlBytes, DocxFormat.MAX_XML_BYTES);
            checksum.update(bytes, offset, length);
        }
    }
}
