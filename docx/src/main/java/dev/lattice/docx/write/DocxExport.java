package dev.lattice.docx.write;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Template;
import dev.lattice.docx.model.ImageType;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Component;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.content.ObjectKind;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes a content as a DOCX file, line by line. The bytes depend on the arguments alone: the entries have a fixed time, and are
 * not compressed, because the output of a compressor depends on the machine's zlib.
 */
public final class DocxExport {
    private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);
    private static final String TYPE_PREFIX = "application/vnd.openxmlformats-officedocument.";
    /** Without it, Word opens the file in compatibility mode. */
    private static final Element DEFAULT_SETTINGS = Element.parseXml("""
            <w:settings%s><w:compat>\
            <w:compatSetting w:name="compatibilityMode" w:uri="http://schemas.microsoft.com/office/word" w:val="15"/>\
            </w:compat></w:settings>""".formatted(Namespaces.DECLARATIONS));

    /** A part in the directory {@code word}. */
    private record Part(String name, String contentType, Relationships relationships, Consumer<XmlWriter> writeRoot) {}

    private final ExportContext context;
    private final ZipOutputStream archive;
    private final List<Part> parts = new ArrayList<>();
    private final Set<String> headerIds = new HashSet<>();
    private final Relationships mainRelationships;
    private long writtenBytes;

    private DocxExport(ExportContext context, ZipOutputStream archive) {
        this.context = context;
        this.archive = archive;
        mainRelationships = new Relationships(context.imagePaths);
    }

    /** @throws DocxException if the parts exceed {@link DocxFormat#MAX_XML_BYTES} */
    public static void writeFile(Iterable<Component> content, OutputStream output, MemoryMeter meter) {
        writeFile(content, List.of(), Map.of(), output, meter);
    }

    /** Also writes {@code threads}, which are in document order, as comments. {@code authorNames} has the display names of the users with suggestions. */
    public static void writeFile(
            Iterable<Component> content,
            List<CommentThread> threads,
            Map<String, String> authorNames,
            OutputStream output,
            MemoryMeter meter) {
        var context = new ExportContext(content, threads, authorNames, meter);
        try (var archive = new ZipOutputStream(output)) {
            var export = new DocxExport(context, archive);
            export.addContentParts();
            export.addTemplateParts();
            export.writePackage();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void addContentParts() {
        var notes = new NoteWriter(context.layout);
        Element lastSection = context.template.isEmpty() ? notes.createSection() : context.template.getPart("sectPr");
        parts.add(new Part(
                "document",
                "wordprocessingml.document.main",
                mainRelationships,
                xml -> createBlockWriter(xml, mainRelationships, notes, 0).writeDocument(lastSection)));
        for (ObjectKind kind : NoteWriter.KINDS) {
            if (notes.hasNotes(kind)) {
                var relationships = new Relationships(context.imagePaths);
                int partIndex = parts.size();
                String type = kind.getKey() + "s";
                addPart(
                        type,
                        type,
                        relationships,
                        xml -> notes.writeNotes(xml, kind, createBlockWriter(xml, relationships, notes, partIndex)));
            }
        }
        if (context.comments.hasComments()) {
            addPart("comments", "comments", new Relationships(context.imagePaths), context.comments::writeComments);
            addPart(
                    "commentsExtended",
                    "commentsExtended",
                    new Relationships(context.imagePaths),
                    context.comments::writeExtensions);
        }
        List<Element> permanentParts = new ArrayList<>(context.headers.values());
        permanentParts.add(context.styles.getRoot());
        addPart(
                "numbering",
                "numbering",
                new Relationships(context.imagePaths),
                xml -> context.lists.writeNumbering(xml, permanentParts));
    }

    private BlockWriter createBlockWriter(XmlWriter xml, Relationships relationships, NoteWriter notes, int partIndex) {
        context.revisions.startPart(partIndex);
        return new BlockWriter(
                context, xml, new RunWriter(context, xml, relationships, notes, partIndex), headerIds::contains);
    }

    private void addTemplateParts() {
        Template template = context.template;
        addElementPart("styles", context.styles.getRoot());
        addElementPart("settings", template.isEmpty() ? DEFAULT_SETTINGS : template.getPart("settings"));
        addElementPart("theme", template.getPart("other:theme"));
        addElementPart("fontTable", template.getPart("fonts"));
        context.headers.forEach(this::addHeader);
    }

    private void addElementPart(String type, Element root) {
        if (!root.prefix().isEmpty()) {
            addPart(
                    type,
                    type,
                    new Relationships(context.imagePaths),
                    xml -> ElementWriter.writeElement(xml, root, Namespaces.DECLARATIONS, id -> false));
        }
    }

    /** Adds a header or a footer. The sections name it by {@code id}. */
    private void addHeader(String id, Element part) {
        String type = part.getChild("hdr").isPresent() ? "header" : "footer";
        Element source = part.getChild(type.equals("header") ? "hdr" : "ftr");
        if (!source.isPresent() || !id.matches("(?!part-)[A-Za-z_][\\w.-]*") || !headerIds.add(id)) {
            return;
        }
        var relationships = new Relationships(context.imagePaths);
        Map<String, String> newIds = new HashMap<>();
        for (Element target : part.children()) {
            Optional<String> newId = target.name().equals("link")
                    ? relationships.addLink(target.getAttribute("target"))
                    : relationships.addImage(target.getAttribute("url"));
            newId.ifPresent(value -> newIds.put(target.getAttribute("id"), value));
        }
        Element root = source.replaceAll(element -> replaceRelationships(element, newIds));
        String name = type + headerIds.size();
        mainRelationships.addPart(id, type, name + ".xml");
        parts.add(new Part(
                name,
                "wordprocessingml." + type,
                relationships,
                xml -> ElementWriter.writeElement(xml, root, Namespaces.DECLARATIONS, relationships::hasId)));
    }

    /** A hyperlink without a target keeps its text. */
    private static Element replaceRelationships(Element element, Map<String, String> newIds) {
        if (element.name().equals("hyperlink") && !newIds.containsKey(element.getAttribute("r:id"))) {
            return Element.create("hyperlink", Map.of(), element.children());
        }
        Element result = element;
        for (Map.Entry<String, String> attribute : element.attributes().entrySet()) {
            if (attribute.getKey().startsWith("r:")) {
                result = result.withAttribute(attribute.getKey(), newIds.getOrDefault(attribute.getValue(), ""));
            }
        }
        return result;
    }

    private void addPart(String name, String type, Relationships relationships, Consumer<XmlWriter> writeRoot) {
        mainRelationships.addPart("part-" + name, type, name + ".xml");
        parts.add(new Part(name, type.equals("theme") ? type : "wordprocessingml." + type, relationships, writeRoot));
    }

    private void writePackage() throws IOException {
        writeXml("[Content_Types].xml", this::writeContentTypes);
        var root = new Relationships(context.imagePaths);
        root.addPart("main", "officeDocument", "word/document.xml");
        writeXml("_rels/.rels", root::writeTo);
        for (Part part : parts) {
            writeXml("word/" + part.name + ".xml", part.writeRoot);
            if (!part.relationships.isEmpty()) {
                writeXml("word/_rels/" + part.name + ".xml.rels", part.relationships::writeTo);
            }
        }
        for (Map.Entry<String, String> image : context.imagePaths.entrySet()) {
            byte[] bytes = Relationships.decodeImage(image.getKey());
            var measure = new PartMeasure(writtenBytes);
            measure.write(bytes);
            startEntry("word/" + image.getValue(), measure);
            archive.write(bytes);
        }
    }

    private void writeContentTypes(XmlWriter xml) {
        xml.appendMarkup("""
                <Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types">\
                <Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>\
                <Default Extension="xml" ContentType="application/xml"/>""");
        for (ImageType type : ImageType.values()) {
            xml.appendMarkup("<Default Extension=\"%s\" ContentType=\"%s\"/>"
                    .formatted(type.getExtension(), type.getMediaType()));
        }
        parts.forEach(part -> xml.appendMarkup("<Override PartName=\"/word/%s.xml\" ContentType=\"%s%s+xml\"/>"
                .formatted(part.name, TYPE_PREFIX, part.contentType)));
        xml.appendMarkup("</Types>");
    }

    private void writeXml(String path, Consumer<XmlWriter> writeRoot) throws IOException {
        var measure = new PartMeasure(writtenBytes);
        XmlWriter.writePart(measure, writeRoot);
        startEntry(path, measure);
        XmlWriter.writePart(archive, writeRoot);
    }

    /** An uncompressed entry starts with its size and its checksum. */
    private void startEntry(String path, PartMeasure measure) throws IOException {
        var entry = new ZipEntry(path);
        entry.setMethod(ZipEntry.STORED);
        entry.setTimeLocal(ENTRY_TIME);
        entry.setSize(measure.xmlBytes - writtenBytes);
        entry.setCrc(measure.checksum.getValue());
        archive.putNextEntry(entry);
        writtenBytes = measure.xmlBytes;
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
