package dev.lattice.docx.write;

import dev.lattice.docx.Descriptions;
import dev.lattice.docx.Template;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Component;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which imported text boxes an export writes again. A box clips its text, so the lines of one that has grown stay
 * paragraphs. So do those that other lines have separated, or that have what Word does not allow in a box.
 */
final class TextBoxes {
    private static final String CONTENT_TAG = "<w:txbxContent/>";
    /** Above the IDs of {@link DrawingWriter}. */
    private static final int FIRST_DRAWING_ID = 100_000_000;

    /** The markup before and after the paragraphs of a box. */
    record Frame(String start, String end) {}

    private final Template template;
    private final Map<String, Long> lengths = new HashMap<>();
    private final Map<String, Integer> drawingIds = new HashMap<>();
    private final Set<String> refusedIds = new HashSet<>();
    private final Map<String, List<String>> markups = new HashMap<>();
    private String previousId = "";

    TextBoxes(Template template) {
        this.template = template;
    }

    /** Must get all displayed lines, in order, before any other method is called. */
    void addLine(Line line) {
        String id = getSourceId(line);
        if (!id.isEmpty()) {
            boolean hasMark = line.runs().stream()
                    .anyMatch(run -> ObjectKind.fromAttributes(run.attributes()).isNote());
            if (hasMark
                    || line.attributes().hasValue("section")
                    || (!id.equals(previousId) && lengths.containsKey(id))) {
                refusedIds.add(id);
            }
            lengths.merge(id, line.runs().stream().mapToLong(Component::length).sum() + 1, Long::sum);
            drawingIds.putIfAbsent(id, FIRST_DRAWING_ID + drawingIds.size());
        }
        previousId = id;
    }

    /** Returns the ID of the box that has all lines of {@code block}, or the empty string. */
    String findBoxId(Block block) {
        Set<String> ids = new HashSet<>();
        block.visitLines(line -> ids.add(getSourceId(line)));
        String id = ids.size() == 1 ? ids.iterator().next() : "";
        Element entry = template.getEntry(id);
        boolean fits = entry.isPresent()
                && !refusedIds.contains(id)
                && lengths.getOrDefault(id, 0L) <= entry.findInteger("length").orElse(0);
        return fits && splitMarkup(id).size() == 2 ? id : "";
    }

    Frame getFrame(String id) {
        List<String> parts = splitMarkup(id);
        return new Frame("<w:r>" + parts.get(0) + "<w:txbxContent>", "</w:txbxContent>" + parts.get(1) + "</w:r>");
    }

    private List<String> splitMarkup(String id) {
        return markups.computeIfAbsent(id, key -> {
            String drawingId = Integer.toString(drawingIds.getOrDefault(id, FIRST_DRAWING_ID));
            Element entry = template.getEntry(id);
            Element drawing = Descriptions.removeDescriptions(
                            entry.getChild(entry.getChild("pict").isPresent() ? "pict" : "drawing"))
                    .replaceAll(element ->
                            element.name().equals("other:docPr") ? element.withAttribute("id", drawingId) : element);
            return List.of(XmlWriter.formatFragment(xml -> ElementWriter.writeElement(xml, drawing))
                    .split(CONTENT_TAG, -1));
        });
    }

    private String getSourceId(Line line) {
        return template.getEntry(line.attributes().getString("style")).getAttribute("box");
    }
}
