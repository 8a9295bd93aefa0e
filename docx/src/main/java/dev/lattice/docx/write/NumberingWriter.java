package dev.lattice.docx.write;

import static dev.lattice.docx.DocxFormat.INDENT_TWIPS;
import static dev.lattice.docx.DocxFormat.LEVEL_COUNT;

import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.content.Line;
import java.util.List;

/**
 * Assigns Word's list definitions to the lines of a content, in order. The clauses after each level 1 heading are a list of their
 * own, whose abstract and concrete definitions have the same ID.
 */
final class NumberingWriter {
    private static final int BULLET_LIST_ID = 1;
    private static final List<String> FORMATS = List.of(
            "decimal",
            "decimal",
            "lowerLetter",
            "lowerRoman",
            "upperLetter",
            "upperRoman",
            "decimal",
            "lowerLetter",
            "lowerRoman");

    private int lastId = BULLET_LIST_ID;
    /** 0 until the first clause after a restart. */
    private int listId;

    /** Returns the {@code numId} of the next line, or 0. */
    int assignNumberId(Line line) {
        if (line.block().equals("h1")) {
            listId = 0;
        }
        if (!line.block().equals("ordered")) {
            return line.block().equals("bullet") ? BULLET_LIST_ID : 0;
        }
        if (listId == 0) {
            listId = ++lastId;
        }
        return needsFixedLabel(line) ? ++lastId : listId;
    }

    /** After (aa), Word counts (bb) where Lattice counts (ab). Such a clause overrides its level's pattern, and still counts. */
    private static boolean needsFixedLabel(Line line) {
        String marker = line.marker();
        return FORMATS.get(line.indent()).endsWith("Letter")
                && marker.length() > "(z)".length()
                && !marker.equalsIgnoreCase("(aa)");
    }

    static void writeNumbering(ChunkedDelta content, XmlWriter xml) {
        xml.appendMarkup("<w:numbering" + DocxExport.NAMESPACES + ">");
        writeAbstractList(xml, BULLET_LIST_ID);
        visitDefinitions(content, (listId, numberId, line) -> {
            if (numberId == listId) {
                writeAbstractList(xml, listId);
            }
        });
        startList(xml, BULLET_LIST_ID, BULLET_LIST_ID).appendMarkup("</w:num>");
        visitDefinitions(content, (listId, numberId, line) -> {
            startList(xml, numberId, listId);
            if (numberId != listId) {
                xml.appendMarkup("<w:lvlOverride w:ilvl=\"" + line.indent() + "\">");
                writeClauseLevel(xml, line.indent(), line.marker());
                xml.appendMarkup("</w:lvlOverride>");
            }
            xml.appendMarkup("</w:num>");
        });
        xml.appendMarkup("</w:numbering>");
    }

    private interface DefinitionVisitor {
        void visitDefinition(int listId, int numberId, Line firstLine);
    }

    private static void visitDefinitions(ChunkedDelta content, DefinitionVisitor visitor) {
        var lists = new NumberingWriter();
        Line.visitLines(content, line -> {
            int previousId = lists.lastId;
            int numberId = lists.assignNumberId(line);
            if (numberId > previousId) {
                visitor.visitDefinition(lists.listId, numberId, line);
            }
        });
    }

    private static XmlWriter startList(XmlWriter xml, int numberId, int listId) {
        return xml.appendMarkup("<w:num w:numId=\"" + numberId + "\">").appendProperty("abstractNumId", listId);
    }

    private static void writeAbstractList(XmlWriter xml, int listId) {
        xml.appendMarkup("<w:abstractNum w:abstractNumId=\"" + listId + "\">")
                .appendProperty("nsid", "%08X".formatted(listId))
                .appendProperty("multiLevelType", "multilevel");
        for (int level = 0; level < LEVEL_COUNT; level++) {
            if (listId == BULLET_LIST_ID) {
                writeLevel(xml, level, "bullet", "•", (level + 1) * INDENT_TWIPS, INDENT_TWIPS / 2);
            } else {
                writeClauseLevel(xml, level, level == 0 ? "%1" : level == 1 ? "%1.%2" : "(%" + (level + 1) + ")");
            }
        }
        xml.appendMarkup("</w:abstractNum>");
    }

    /** As in the editor, clause 1.1 is not indented under clause 1. */
    private static void writeClauseLevel(XmlWriter xml, int level, String pattern) {
        writeLevel(xml, level, FORMATS.get(level), pattern, Math.max(level, 1) * INDENT_TWIPS, INDENT_TWIPS);
    }

    private static void writeLevel(
            XmlWriter xml, int level, String format, String pattern, int leftTwips, int hangingTwips) {
        xml.appendMarkup("<w:lvl w:ilvl=\"" + level + "\">")
                .appendProperty("start", 1)
                .appendProperty("numFmt", format)
                .appendProperty("lvlText", pattern)
                .appendProperty("lvlJc", "left")
                .appendMarkup("<w:pPr><w:ind w:left=\"" + leftTwips + "\" w:hanging=\"" + hangingTwips + "\"/></w:pPr>")
                .appendMarkup(pattern.equals("%1") ? "<w:rPr><w:b/></w:rPr>" : "")
                .appendMarkup("</w:lvl>");
    }
}
