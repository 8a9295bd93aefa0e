package dev.lattice.docx.write;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.read.Styles.Properties;
import dev.lattice.docx.read.Styles.Style;
import dev.lattice.docx.xml.Element;
import dev.lattice.protocol.content.Line;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives the properties of a paragraph from the template's entry for its line. An entry records the attributes that the line was
 * imported with, and the line's current attributes replace the properties of those that have changed.
 */
final class ParagraphStyles {
    /** @param runProperties those of the line's text that has no {@code runStyle} */
    record ParagraphStyle(Element properties, Style style, Element runProperties, boolean isRightToLeft) {}

    private final ExportContext context;
    /** The first entry of each list, level and kind of block. */
    private final Map<List<String>, Element> listEntries = new HashMap<>();

    ParagraphStyles(ExportContext context) {
        this.context = context;
        for (Element entry : context.styleEntries) {
            listEntries.putIfAbsent(
                    List.of(
                            entry.getAttribute("list"),
                            entry.getAttribute("indent"),
                            getStyleName(entry.getAttribute("block"))),
                    entry);
        }
    }

    /** Returns the instruction of the table of contents that {@code line} is an entry of, or the empty string. */
    String getContentsInstruction(Line line) {
        String instruction = getOwnEntry(line).getAttribute("contents");
        return instruction.matches("TOC( .*)?") ? instruction : "";
    }

    ParagraphStyle resolveStyle(Line line) {
        String listId =
                line.label() == null ? "" : line.attributes().getString("list").split("\\|", 2)[0];
        String indent = Integer.toString(line.getIndent());
        String styleName = getStyleName(line.getBlock());
        Element entry = selectEntry(line, listId, indent, styleName);
        var properties = new PropertyList("pPr", entry.getChild("pPr"));
        String styleId = entry.getChild("pPr").getChild("pStyle").getValue();
        if (!entry.isPresent() && !context.styles.findStyleId(styleName).isEmpty()) {
            styleId = context.styles.findStyleId(styleName);
            properties.setValue("pStyle", styleId);
        }
        Style style = context.styles.getStyles().getParagraphStyle(styleId);
        Properties resolved = style.resolveParagraph(entry.getChild("pPr"));
        int numberId = context.lists.getNumberId(line);
        boolean isSameList = entry.isPresent()
                && entry.getAttribute("list").equals(listId)
                && numberId == resolved.getProperty("numId").findInteger().orElse(0);
        boolean isSameIndent = entry.getAttribute("indent").equals(indent);
        if (!isSameList || !isSameIndent) {
            setNumbering(properties, line, numberId, resolved);
            boolean wasInList = !entry.getAttribute("list").isEmpty();
            if (numberId != 0 && !(wasInList && isSameIndent)) {
                properties.removeProperty("ind");
            } else if (numberId == 0 && (entry.isPresent() ? wasInList || !isSameIndent : line.getIndent() > 0)) {
                String left = Integer.toString(line.getIndent() * DocxFormat.INDENT_TWIPS);
                properties.setAttributes("ind", Map.of("left", left, "firstLine", "0"));
            }
        }
        boolean isRightToLeft = entry.isPresent() ? resolved.getProperty("bidi").isOn() : line.isRightToLeft();
        if (isRightToLeft && !entry.isPresent()) {
            properties.setAttributes("bidi", Map.of());
        }
        String align = line.attributes().getString("align");
        if (entry.isPresent()
                ? !entry.getAttribute("align").equals(align)
                : !align.isEmpty() || resolved.getProperty("jc").isPresent()) {
            setAlignment(properties, align, isRightToLeft);
        }
        properties.removeProperty("sectPr");
        properties.setProperty(context.findSection(line));
        return new ParagraphStyle(properties.toElement(), style, entry.getChild("rPr"), isRightToLeft);
    }

    private Element getOwnEntry(Line line) {
        return context.template.getEntry(line.attributes().getString("style"));
    }

    /** A line that has become another kind of block, or has moved to another level, looks like the others there. */
    private Element selectEntry(Line line, String listId, String indent, String styleName) {
        Element own = getOwnEntry(line);
        if (!getStyleName(own.getAttribute("block")).equals(styleName)) {
            own = Element.ABSENT;
        }
        boolean isUnchanged = own.getAttribute("list").equals(listId)
                && own.getAttribute("indent").equals(indent);
        return isUnchanged || listId.isEmpty()
                ? own
                : listEntries.getOrDefault(List.of(listId, indent, styleName), own);
    }

    private static String getStyleName(String block) {
        if (block.startsWith("h")) {
            return "heading " + block.substring(1);
        }
        return block.equals("quote") ? "quote" : "";
    }

    private static void setNumbering(PropertyList properties, Line line, int numberId, Properties resolved) {
        if (numberId != 0 || resolved.getProperty("numId").isPresent()) {
            properties.setProperty(Element.create(
                    "numPr",
                    Map.of(),
                    List.of(
                            Element.createProperty("ilvl", numberId == 0 ? 0 : line.getIndent()),
                            Element.createProperty("numId", numberId))));
        }
    }

    private static void setAlignment(PropertyList properties, String align, boolean isRightToLeft) {
        switch (align) {
            case "center" -> properties.setValue("jc", "center");
            case "justify" -> properties.setValue("jc", "both");
            // Word's "left" is the start of a line.
            case "right" -> properties.setValue("jc", isRightToLeft ? "left" : "right");
            default -> properties.setValue("jc", "left");
        }
    }
}
