package dev.lattice.docx;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.content.Line;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds a DOCX file from XML whose default namespace is WordprocessingML. An attribute written as {@code @name} gets its prefix. */
final class TestFile {
    private static final String RELATIONSHIPS = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    private static final String NAMESPACES =
            """
             xmlns='%1$s' xmlns:w='%1$s' xmlns:r='%2$s' xmlns:m='http://schemas.openxmlformats.org/officeDocument/2006/math'\
             xmlns:mc='http://schemas.openxmlformats.org/markup-compatibility/2006' xmlns:x='urn:example'\
            """.formatted("http://schemas.openxmlformats.org/wordprocessingml/2006/main", RELATIONSHIPS);

    final Map<String, String> entries = new LinkedHashMap<>();
    private String relationships = "";

    TestFile(String body) {
        entries.put("[Content_Types].xml", """
                <Types xmlns='http://schemas.openxmlformats.org/package/2006/content-types'>\
                <Default Extension='rels' ContentType='application/vnd.openxmlformats-package.relationships+xml'/>\
                <Default Extension='xml' ContentType='application/xml'/>\
                <Override PartName='/word/main.xml' ContentType='%s.main+xml'/></Types>""".formatted(DocxFormat.MEDIA_TYPE));
        entries.put(
                "_rels/.rels",
                wrapRelationships(formatRelationship("main", "officeDocument", "word/main.xml", "Internal")));
        entries.put("word/main.xml", wrapPart("document", "<body>" + body + "</body>"));
    }

    static String createRun(String text) {
        return createRun("", text);
    }

    static String createRun(String properties, String text) {
        return "<r><rPr>" + properties + "</rPr><t xml:space='preserve'>" + text + "</t></r>";
    }

    static String createParagraph(String properties, String text) {
        return "<p><pPr>" + properties + "</pPr>" + createRun(text) + "</p>";
    }

    /** The part's relationship has {@code type} as its ID. */
    TestFile withPart(String type, String xml) {
        entries.put("word/" + type + ".xml", wrapPart(type, xml));
        return withRelationship(formatRelationship(type, type, type + ".xml", "Internal"));
    }

    TestFile withLink(String id, String target) {
        return withRelationship(formatRelationship(id, "hyperlink", target, "External"));
    }

    TestFile withReplacement(UnaryOperator<String> replacement) {
        entries.replaceAll((name, xml) -> replacement.apply(xml));
        return this;
    }

    byte[] toBytes() {
        var output = new ByteArrayOutputStream();
        try (var archive = new ZipOutputStream(output)) {
            for (Map.Entry<String, String> entry : entries.entrySet()) {
                archive.putNextEntry(new ZipEntry(entry.getKey()));
                archive.write(entry.getValue().getBytes(StandardCharsets.UTF_8));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    DocxImport importFile() {
        return DocxImport.convertFile(toBytes(), byteCount -> {});
    }

    static Delta decodeContent(DocxImport result) {
        Delta content = DeltaCodec.decode(result.content().joinChunks());
        Schema.validateContent(content);
        return content;
    }

    /** Returns the lines as the editor shows them, with an automatic label in brackets. */
    static List<String> renderLines(DocxImport result) {
        decodeContent(result);
        List<String> lines = new ArrayList<>();
        Line.visitLines(
                new ChunkedDelta(result.content()),
                line -> lines.add((line.marker().isEmpty() ? "" : "[" + line.marker() + "]")
                        + line.runs().stream().map(run -> run.text()).collect(Collectors.joining())));
        return lines;
    }

    private TestFile withRelationship(String relationship) {
        relationships += relationship;
        entries.put("word/_rels/main.xml.rels", wrapRelationships(relationships));
        return this;
    }

    private static String wrapPart(String root, String xml) {
        return "<" + root + NAMESPACES + ">" + xml.replace(" @", " w:") + "</" + root + ">";
    }

    private static String wrapRelationships(String xml) {
        return "<Relationships xmlns='http://schemas.openxmlformats.org/package/2006/relationships'>" + xml
                + "</Relationships>";
    }

    private static String formatRelationship(String id, String type, String target, String mode) {
        return "<Relationship Id='%s' Type='%s/%s' Target='%s' TargetMode='%s'/>"
                .formatted(id, RELATIONSHIPS, type, target, mode);
    }
}
