package dev.lattice.docx.write;

import dev.lattice.docx.DocxFormat;
import dev.lattice.ot.Component;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.content.Line;
import java.net.URI;
import java.net.URISyntaxException;
import java.text.Bidi;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the paragraphs of a content. Each linked run has its own relationship, so that no table of links is needed. */
final class BodyWriter {
    private static final char SOFT_BREAK = '\u2028';

    private final XmlWriter xml;
    private final NumberingWriter lists = new NumberingWriter();
    private int linkCount;

    private BodyWriter(XmlWriter xml) {
        this.xml = xml;
    }

    static void writeDocument(ChunkedDelta content, XmlWriter xml) {
        xml.appendMarkup("<w:document" + DocxExport.NAMESPACES + "><w:body>");
        Line.visitLines(content, new BodyWriter(xml)::writeParagraph);
        xml.appendMarkup("<w:sectPr/></w:body></w:document>");
    }

    static void writeLinkRelationships(ChunkedDelta content, XmlWriter xml) {
        int linkCount = 0;
        for (Component run : content) {
            if (run.attributes().toMap().get("link") instanceof String link && isValidUri(link)) {
                xml.appendMarkup("<Relationship Id=\"link" + ++linkCount + "\" Type=\""
                                + DocxExport.RELATIONSHIPS_NAMESPACE)
                        .appendMarkup("/hyperlink\" TargetMode=\"External\" Target=\"")
                        .appendText(link)
                        .appendMarkup("\"/>");
            }
        }
    }

    /** A relationship to anything else would make the package invalid. */
    private static boolean isValidUri(String link) {
        try {
            return new URI(link).isAbsolute();
        } catch (URISyntaxException exception) {
            return false;
        }
    }

    private void writeParagraph(Line line) {
        boolean isRightToLeft = line.isRightToLeft();
        int numberId = lists.assignNumberId(line);
        xml.appendMarkup("<w:p><w:pPr>");
        if (line.block().startsWith("h")) {
            xml.appendProperty("pStyle", "Heading" + line.block().substring(1));
        } else if (line.block().equals("quote")) {
            xml.appendProperty("pStyle", "Quote");
        }
        if (numberId != 0) {
            xml.appendMarkup("<w:numPr>")
                    .appendProperty("ilvl", line.indent())
                    .appendProperty("numId", numberId)
                    .appendMarkup("</w:numPr>");
        }
        xml.appendMarkup(isRightToLeft ? "<w:bidi/>" : "");
        if (numberId == 0 && line.indent() > 0) {
            xml.appendMarkup("<w:ind w:left=\"" + line.indent() * DocxFormat.INDENT_TWIPS + "\"/>");
        }
        switch (line.align()) {
            case "center" -> xml.appendProperty("jc", "center");
            case "justify" -> xml.appendProperty("jc", "both");
            // Word's "left" is the start of a line.
            case "right" -> xml.appendProperty("jc", isRightToLeft ? "left" : "right");
            default -> {}
        }
        xml.appendMarkup("</w:pPr>");
        line.runs().forEach(run -> writeLinkedRun(run, isRightToLeft));
        xml.appendMarkup("</w:p>");
    }

    private void writeLinkedRun(Component run, boolean isRightToLeft) {
        Map<String, @Nullable Object> format = run.attributes().toMap();
        String endTag = "";
        if (format.get("link") instanceof String link) {
            if (isValidUri(link)) {
                xml.appendMarkup("<w:hyperlink r:id=\"link" + ++linkCount + "\">");
                endTag = "</w:hyperlink>";
            } else {
                xml.appendMarkup("<w:fldSimple w:instr=\"")
                        .appendText("HYPERLINK \"" + link.replace("\\", "\\\\").replace("\"", "\\\"") + "\"")
                        .appendMarkup("\">");
                endTag = "</w:fldSimple>";
            }
        }
        String text = run.text();
        if (isRightToLeft || Bidi.requiresBidi(text.toCharArray(), 0, text.length())) {
            // Word orders the runs of a line by their property, not by their characters.
            var bidi = new Bidi(text, isRightToLeft ? Bidi.DIRECTION_RIGHT_TO_LEFT : Bidi.DIRECTION_LEFT_TO_RIGHT);
            int start = 0;
            for (int index = 1; index <= text.length(); index++) {
                if (index == text.length()
                        || (bidi.getLevelAt(index) != bidi.getLevelAt(start)
                                && !Character.isLowSurrogate(text.charAt(index)))) {
                    writeRun(text.substring(start, index), format, bidi.getLevelAt(start) % 2 == 1);
                    start = index;
                }
            }
        } else {
            writeRun(text, format, false);
        }
        xml.appendMarkup(endTag);
    }

    private void writeRun(String text, Map<String, @Nullable Object> format, boolean isRightToLeft) {
        String script = Objects.toString(format.get("script"), "");
        String properties = (format.containsKey("link") ? "<w:rStyle w:val=\"Hyperlink\"/>" : "")
                + (format.containsKey("bold") ? "<w:b/><w:bCs/>" : "")
                + (format.containsKey("italic") ? "<w:i/><w:iCs/>" : "")
                + (format.containsKey("strike") ? "<w:strike/>" : "")
                + (format.containsKey("underline") ? "<w:u w:val=\"single\"/>" : "")
                + (script.isEmpty() ? "" : "<w:vertAlign w:val=\"" + script + "script\"/>")
                + (isRightToLeft ? "<w:rtl/>" : "");
        xml.appendMarkup(properties.isEmpty() ? "<w:r>" : "<w:r><w:rPr>" + properties + "</w:rPr>");
        int start = 0;
        for (int index = 0; index < text.length(); index++) {
            char unit = text.charAt(index);
            if (unit == '\t' || unit == SOFT_BREAK) {
                writeText(text.substring(start, index));
                xml.appendMarkup(unit == '\t' ? "<w:tab/>" : "<w:br/>");
                start = index + 1;
            }
        }
        writeText(text.substring(start));
        xml.appendMarkup("</w:r>");
    }

    private void writeText(String text) {
        if (!text.isEmpty()) {
            xml.appendMarkup("<w:t xml:space=\"preserve\">").appendText(text).appendMarkup("</w:t>");
        }
    }
}
