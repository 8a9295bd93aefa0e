package dev.lattice.docx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.docx.write.DocxExport;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Builds a DOCX file from XML whose default namespace is WordprocessingML. An attribute written as {@code @name} gets its prefix. */
final class TestFile {
    private static final String RELATIONSHIPS = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    private static final String NAMESPACES =
            """
             xmlns='%1$s' xmlns:w='%1$s' xmlns:r='%2$s' xmlns:m='http://schemas.openxmlformats.org/officeDocument/2006/math'\
             xmlns:mc='http://schemas.openxmlformats.org/markup-compatibility/2006' xmlns:x='urn:example'\
             xmlns:a='http://schemas.openxmlformats.org/drawingml/2006/main' xmlns:v='urn:schemas-microsoft-com:vml'\
             xmlns:wp='http://schemas.openxmlformats.org/drawingml/2006/wordprocessingDrawing'\
             xmlns:pic='http://schemas.openxmlformats.org/drawingml/2006/picture'\
            """.formatted("http://schemas.openxmlformats.org/wordprocessingml/2006/main", RELATIONSHIPS);

    private static final Map<String, String> ROOT_NAMES = Map.of("header", "hdr", "footer", "ftr");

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

    static String createField(String instruction, String result) {
        return "<r><fldChar @fldCharType='begin'/><instrText>" + instruction
                + "</instrText><fldChar @fldCharType='separate'/></r>" + result
                + "<r><fldChar @fldCharType='end'/></r>";
    }

    static String createList(int id, String levels) {
        return "<abstractNum @abstractNumId='%1$d'>%2$s</abstractNum><num @numId='%1$d'><abstractNumId @val='%1$d'/></num>"
                .formatted(id, levels);
    }

    static String createLevel(int index, String format, String pattern, String properties) {
        return "<lvl @ilvl='%d'><start @val='1'/><numFmt @val='%s'/><lvlText @val='%s'/>%s</lvl>"
                .formatted(index, format, pattern, properties);
    }

    /** The part's relationship has {@code type} as its ID. */
    TestFile withPart(String type, String xml) {
        entries.put("word/" + type + ".xml", wrapPart(ROOT_NAMES.getOrDefault(type, type), xml));
        return withRelationship(formatRelationship(type, type, type + ".xml", "Internal"));
    }

    /** Adds an image to the main part. {@code bytes} must be ASCII. */
    TestFile withImage(String id, String bytes) {
        entries.put("word/media/" + id + ".gif", bytes);
        return withRelationship(formatRelationship(id, "image", "media/" + id + ".gif", "Internal"));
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

    /** Returns the content without the attributes that only an export reads. */
    static Delta decodeDisplayedContent(DocxImport result) {
        return removeAttributes(decodeContent(result), "style", "runStyle", "cellStyle", "template");
    }

    static Delta removeAttributes(Delta content, String... keys) {
        DeltaBuilder result = Delta.builder();
        for (Component run : content.getComponents()) {
            Attributes attributes = run.attributes();
            for (String key : keys) {
                attributes = attributes.without(key);
            }
            result.insert(run.text(), attributes);
        }
        return result.build();
    }

    static byte[] exportContent(Delta content) {
        var output = new ByteArrayOutputStream();
        DocxExport.writeFile(content.getComponents(), output, byteCount -> {});
        return output.toByteArray();
    }

    static DocxImport importExport(Delta content) {
        return DocxImport.convertFile(exportContent(content), byteCount -> {});
    }

    /** Returns the entries of an export, as ISO 8859-1. */
    static Map<String, String> exportEntries(Delta content) {
        Map<String, String> exported = new LinkedHashMap<>();
        try (var archive = new ZipInputStream(new ByteArrayInputStream(exportContent(content)))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                exported.put(entry.getName(), new String(archive.readAllBytes(), StandardCharsets.ISO_8859_1));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return exported;
    }

    /** Returns what the editor shows, as {@link LayoutRenderer} writes it, and checks that the export of the content shows the same. */
    static List<String> renderLines(DocxImport result) {
        Delta content = decodeContent(result);
        List<String> lines = LayoutRenderer.renderBlocks(content);
        assertThat(LayoutRenderer.renderBlocks(decodeContent(importExport(content))))
                .as("the import of the export")
                .isEqualTo(lines);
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
