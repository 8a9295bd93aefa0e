package dev.lattice.docx.write;

import dev.lattice.docx.Headers;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Template;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Component;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** What the writers of one file share. It reads the content once before they start. */
final class ExportContext {
    /** Word's rule for a name. Any other ID becomes a name that Word hides. */
    private static final Pattern BOOKMARK_NAME = Pattern.compile("[A-Za-z_]\\w*");

    final Layout layout;
    final Template template;
    final List<Element> styleEntries;
    final StyleSheet styles;
    final NumberingWriter lists;
    /** By the IDs of their relationships. */
    final Map<String, Element> headers;

    final TextBoxes boxes;
    final CommentWriter comments;
    final RevisionWriter revisions;
    final Map<String, String> imagePaths = new LinkedHashMap<>();
    private final Map<String, Integer> sectionEndLines = new HashMap<>();
    private final Map<String, Integer> bookmarkNumbers = new HashMap<>();

    ExportContext(
            Iterable<Component> content,
            List<CommentThread> threads,
            Map<String, String> authorNames,
            MemoryMeter meter) {
        revisions = new RevisionWriter(authorNames);
        String templateValue = "";
        for (Component component : content) {
            templateValue = component.attributes().getString("template");
        }
        layout = new Layout(content, meter::addBytes);
        template = Template.parseValue(templateValue, meter);
        styleEntries = template.listStyleEntries(content);
        styles = new StyleSheet(template);
        lists = new NumberingWriter(template.getNumbering(content), styles.getStyles());
        headers = Headers.listDisplayedParts(template, content, styles.getStyles());
        boxes = new TextBoxes(template);
        comments = new CommentWriter(content, threads, meter);
        layout.visitBlocks(block -> {
            block.visitLines(boxes::addLine);
            block.visitLines(lists::addLine);
            if (block instanceof Line line
                    && line.attributes().hasValue("section")
                    && line.getNoteId().isEmpty()) {
                sectionEndLines.put(line.attributes().getString("section"), line.index());
            }
        });
    }

    /** Returns the properties of the section that {@code line} ends, or an absent element. Enter copies a line's attributes, so only the last line with an ID counts. */
    Element findSection(Line line) {
        String id = line.attributes().getString("section");
        return sectionEndLines.getOrDefault(id, -1) == line.index()
                ? template.getEntry(id).getChild("sectPr")
                : Element.ABSENT;
    }

    int getBookmarkNumber(String id) {
        return bookmarkNumbers.computeIfAbsent(id, key -> bookmarkNumbers.size() + 1);
    }

    static String getBookmarkName(String id) {
        return BOOKMARK_NAME.matcher(id).matches() ? id : "_Ref_" + id.replace('-', '_');
    }
}
