package dev.lattice.docx.write;

import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import dev.lattice.protocol.content.ClauseCounter;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the suggestions of one file as tracked changes (ECMA-376, 17.13.5). */
final class RevisionWriter {
    /** Bookmarks and comments have lower IDs than any part. */
    private static final int IDS_PER_PART = 100_000_000;

    private final Map<String, String> authorNames;
    private int nextId;

    RevisionWriter(Map<String, String> authorNames) {
        this.authorNames = authorNames;
    }

    /** A part is written twice, for its checksum, and must get the same IDs. */
    void startPart(int partIndex) {
        nextId = (partIndex + 1) * IDS_PER_PART;
    }

    /** Returns {@code line} without the suggested changes of its format, or null if it has none. Its label has no real count. */
    static @Nullable Line findPreviousLine(Line line) {
        Attributes previous = revertFormats(line.attributes());
        return previous.equals(line.attributes())
                ? null
                : new Line(line.index(), line.runs(), previous, new ClauseCounter().countLine(previous));
    }

    /** Opens the tracked changes of a run, and returns their end tags. */
    String startRuns(XmlWriter xml, Attributes attributes) {
        String endTags = "";
        for (SuggestionMark mark : listTextMarks(attributes)) {
            String name = getElementName(mark);
            xml.appendMarkup(formatStartTag(name, mark));
            endTags = "</w:" + name + ">" + endTags;
        }
        return endTags;
    }

    /** Returns the {@code rPr} of a run that has {@code attributes}. {@code formatProperties} returns one without tracked changes. */
    String formatRunProperties(Attributes attributes, Function<Attributes, String> formatProperties) {
        String current = formatProperties.apply(SuggestionMark.removeMarks(attributes));
        SuggestionMark mark = SuggestionMark.findMark(attributes, Kind.FORMAT);
        String previous =
                mark == null ? current : formatProperties.apply(SuggestionMark.removeMarks(revertFormats(attributes)));
        if (mark == null || previous.equals(current)) {
            return current;
        }
        return (current.isEmpty() ? "<w:rPr>" : current.substring(0, current.lastIndexOf('<')))
                + formatStartTag("rPrChange", mark)
                + (previous.isEmpty() ? "<w:rPr/>" : previous)
                + "</w:rPrChange></w:rPr>";
    }

    /** Adds the tracked changes of {@code line} to {@code properties}, which {@code getProperties} has returned for it. */
    Element addParagraphChanges(Line line, Element properties, Function<Line, Element> getProperties) {
        if (!line.attributes().hasSuggestion()) {
            return properties;
        }
        var result = new PropertyList("pPr", properties);
        List<Element> markProperties = new ArrayList<>();
        listTextMarks(line.attributes())
                .forEach(mark -> markProperties.add(createElement(getElementName(mark), mark, List.of())));
        if (!markProperties.isEmpty()) {
            markProperties.addAll(properties.getChild("rPr").children());
            result.setProperty(Element.create("rPr", Map.of(), markProperties));
        }
        Line previousLine = findPreviousLine(line);
        SuggestionMark mark = SuggestionMark.findMark(line.attributes(), Kind.FORMAT);
        if (previousLine != null && mark != null) {
            Element previous = selectBaseProperties(getProperties.apply(previousLine));
            if (!previous.equals(selectBaseProperties(properties))) {
                result.setProperty(createElement("pPrChange", mark, List.of(previous)));
            }
        }
        return result.toElement();
    }

    /** Returns the child of {@code trPr} that tracks the insertion or removal of all of {@code cells}, or an absent element. */
    Element findRowChange(List<Table.Cell> cells) {
        List<SuggestionMark> marks = new ArrayList<>();
        for (Table.Cell cell : cells) {
            SuggestionMark mark = findCellMark(cell);
            if (mark == null && cell.hasLines() && !cell.isCovered()) {
                return Element.ABSENT;
            } else if (mark != null) {
                marks.add(mark);
            }
        }
        return marks.stream().map(RevisionWriter::getElementName).distinct().count() == 1
                ? createElement(getElementName(marks.get(0)), marks.get(0), List.of())
                : Element.ABSENT;
    }

    /** Like {@link #findRowChange}, for {@code tcPr}. */
    Element findCellChange(Table.Cell cell) {
        SuggestionMark mark = findCellMark(cell);
        return mark == null
                ? Element.ABSENT
                : createElement(mark.kind() == Kind.INSERTION ? "cellIns" : "cellDel", mark, List.of());
    }

    private static @Nullable SuggestionMark findCellMark(Table.Cell cell) {
        SuggestionMark found = null;
        for (SuggestionMark mark : SuggestionMark.listMarks(cell.getAttributes())) {
            boolean removesCell = mark.changes().containsKey("removed")
                    && cell.getAttributes().hasValue("removed");
            found = found == null && (mark.kind() != Kind.FORMAT || removesCell) ? mark : found;
        }
        return found;
    }

    private static Element selectBaseProperties(Element properties) {
        return Element.create("pPr", Map.of(), properties.children())
                .removeChildren(
                        child -> child.name().equals("rPr") || child.name().equals("sectPr"));
    }

    private static Attributes revertFormats(Attributes attributes) {
        Attributes result = attributes;
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            result = mark.revertFormats(result);
        }
        return result;
    }

    /** Word has at most one insertion and one deletion for a character, in that order. */
    private static List<SuggestionMark> listTextMarks(Attributes attributes) {
        if (!attributes.hasSuggestion()) {
            return List.of();
        }
        List<SuggestionMark> marks = new ArrayList<>(2);
        for (Kind kind : List.of(Kind.INSERTION, Kind.DELETION)) {
            SuggestionMark mark = SuggestionMark.findMark(attributes, kind);
            if (mark != null) {
                marks.add(mark);
            }
        }
        return marks;
    }

    private static String getElementName(SuggestionMark mark) {
        return mark.kind() == Kind.INSERTION ? "ins" : "del";
    }

    private String formatStartTag(String name, SuggestionMark mark) {
        return XmlWriter.formatFragment(xml -> xml.appendMarkup("<w:" + name + " w:id=\"" + nextId++ + "\" w:author=\"")
                .appendText(SuggestionMark.getAuthorName(mark.author(), authorNames))
                .appendMarkup("\">"));
    }

    private Element createElement(String name, SuggestionMark mark, List<Element> children) {
        return Element.create(
                name,
                Map.of(
                        "id",
                        Integer.toString(nextId++),
                        "author",
                        SuggestionMark.getAuthorName(mark.author(), authorNames)),
                children);
    }
}
