package dev.lattice.docx.write;

import dev.lattice.docx.Template;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Table;
import dev.lattice.protocol.content.Table.Cell;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a table, with the properties of the first cell in it, and in each row, that the template has an entry for. */
final class TableWriter {
    /** The width of the text on a letter page with margins of an inch. */
    private static final int PAGE_TWIPS = 9_360;

    private static final int MIN_COLUMN_TWIPS = 720;
    private static final String DEFAULT_PROPERTIES = Stream.of("top", "left", "bottom", "right", "insideH", "insideV")
            .map(side -> "<w:" + side + " w:val=\"single\" w:sz=\"4\" w:space=\"0\" w:color=\"auto\"/>")
            .collect(Collectors.joining(
                    "", "<w:tblPr><w:tblW w:w=\"5000\" w:type=\"pct\"/><w:tblBorders>", "</w:tblBorders></w:tblPr>"));

    private final Template template;
    private final RevisionWriter revisions;
    private final XmlWriter xml;
    private final Consumer<List<Block>> writeBlocks;

    TableWriter(ExportContext context, XmlWriter xml, Consumer<List<Block>> writeBlocks) {
        this.template = context.template;
        this.revisions = context.revisions;
        this.xml = xml;
        this.writeBlocks = writeBlocks;
    }

    void writeTable(Table table) {
        Element entry = findEntry(table.rows().stream().flatMap(List::stream));
        xml.appendMarkup("<w:tbl>");
        if (entry.getChild("tblPr").isPresent()) {
            ElementWriter.writeElement(xml, entry.getChild("tblPr"));
        } else {
            xml.appendMarkup(entry.isPresent() ? "<w:tblPr/>" : DEFAULT_PROPERTIES);
        }
        List<Integer> widths = computeWidths(table, entry);
        xml.appendMarkup("<w:tblGrid>");
        widths.forEach(width -> xml.appendMarkup("<w:gridCol w:w=\"" + width + "\"/>"));
        xml.appendMarkup("</w:tblGrid>");
        boolean isResized =
                !Integer.toString(widths.stream().mapToInt(width -> width).sum())
                                .equals(entry.getAttribute("width"))
                        || !widths.equals(table.columnWidths());
        for (int rowIndex = 0; rowIndex < table.rows().size(); rowIndex++) {
            writeRow(table.rows().get(rowIndex), widths, isResized, entry.isPresent());
        }
        xml.appendMarkup("</w:tbl>");
    }

    /** Columns without a width share the rest of the page. Added columns do not make a table wider than it was, or than the page. */
    private static List<Integer> computeWidths(Table table, Element entry) {
        List<Integer> given = table.columnWidths();
        int maxTwips = Math.max(PAGE_TWIPS, entry.findInteger("width").orElse(0));
        long missingCount = given.stream().filter(width -> width == 0).count();
        long givenTwips = given.stream().mapToLong(width -> width).sum();
        int defaultWidth = (int) Math.max(MIN_COLUMN_TWIPS, (maxTwips - givenTwips) / Math.max(1, missingCount));
        long totalTwips = Math.max(maxTwips, givenTwips + missingCount * defaultWidth);
        return given.stream()
                .map(width -> (int) ((long) (width == 0 ? defaultWidth : width) * maxTwips / totalTwips))
                .toList();
    }

    private Element findEntry(Stream<Cell> cells) {
        return cells.map(cell -> template.getEntry(cell.getAttributes().getString("cellStyle")))
                .filter(Element::isPresent)
                .findFirst()
                .orElse(Element.ABSENT);
    }

    /** A row of an exact height would clip text that the editor displays. */
    private static Element allowGrowth(Element rowProperty) {
        return rowProperty.getAttribute("hRule").equals("exact")
                ? rowProperty.withAttribute("hRule", "atLeast")
                : rowProperty;
    }

    /** @param allowsGaps whether a row may start or end within the grid, as in the source */
    private void writeRow(List<Cell> cells, List<Integer> widths, boolean isResized, boolean allowsGaps) {
        int start = 0;
        int end = cells.size();
        while (allowsGaps && start < end - 1 && isGap(cells.get(start))) {
            start++;
        }
        while (allowsGaps && end - 1 > start && isGap(cells.get(end - 1))) {
            end--;
        }
        xml.appendMarkup("<w:tr><w:trPr>");
        if (start > 0) {
            xml.appendProperty("gridBefore", start);
        }
        if (end < cells.size()) {
            xml.appendProperty("gridAfter", cells.size() - end);
        }
        findEntry(cells.stream())
                .getChild("trPr")
                .children()
                .forEach(child -> ElementWriter.writeElement(xml, allowGrowth(child)));
        Element rowChange = revisions.findRowChange(cells);
        ElementWriter.writeElement(xml, rowChange);
        xml.appendMarkup("</w:trPr>");
        for (int index = start;
                index < end;
                index += cells.get(index).getOrigin().getColumnSpan()) {
            Cell cell = cells.get(index);
            int span = cell.getOrigin().getColumnSpan();
            int width = widths.subList(index, index + span).stream()
                    .mapToInt(twips -> twips)
                    .sum();
            writeCell(cell, width, isResized, rowChange.isPresent() ? Element.ABSENT : revisions.findCellChange(cell));
        }
        xml.appendMarkup("</w:tr>");
    }

    private static boolean isGap(Cell cell) {
        return !cell.hasLines() && cell.getColumnSpan() == 1 && cell.getRowSpan() == 1;
    }

    private void writeCell(Cell cell, int width, boolean isResized, Element change) {
        Element entry = findEntry(Stream.of(cell));
        Element source = entry.getChild("tcPr");
        int span = cell.getOrigin().getColumnSpan();
        var properties = new PropertyList("tcPr", source);
        if (isResized
                || !entry.isPresent()
                || span != source.getChild("gridSpan").findInteger().orElse(1)) {
            properties.setAttributes("tcW", Map.of("w", Integer.toString(width), "type", "dxa"));
        }
        properties.setProperty(change);
        properties.removeProperty("gridSpan");
        properties.removeProperty("vMerge");
        if (span > 1) {
            properties.setValue("gridSpan", span);
        }
        if (cell.getOrigin().getRowSpan() > 1) {
            properties.setValue("vMerge", cell.isCovered() ? "continue" : "restart");
        }
        ElementWriter.writeElement(xml.appendMarkup("<w:tc>"), properties.toElement());
        writeBlocks.accept(cell.getBlocks());
        xml.appendMarkup("</w:tc>");
    }
}
