package dev.lattice.docx;

import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.model.WordDocument;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Attributes;
import dev.lattice.protocol.content.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Turns the nested blocks of a document into lines, whose attributes say which cell, note or section they end. */
final class LineFlattener {
    /** The {@code note} of an empty line after the bodies, so that a new body does not change the final newline. */
    private static final String END_NOTE_ID = "end";

    private static final int MAX_TABLE_DEPTH = 8;
    private static final int MAX_CELL_WIDTH = 100_000;
    private static final int LINE_BYTES = 400;
    private static final Block.Paragraph EMPTY_PARAGRAPH =
            new Block.Paragraph(ParagraphFormat.PLAIN, null, List.of(), Element.ABSENT, Tracking.NONE, null);

    private final TemplateBuilder template;
    private final MemoryMeter meter;
    private final Omissions omissions;
    private final List<DraftLine> lines = new ArrayList<>();
    private int tableCount;

    private LineFlattener(TemplateBuilder template, MemoryMeter meter, Omissions omissions) {
        this.template = template;
        this.meter = meter;
        this.omissions = omissions;
    }

    static List<DraftLine> flattenDocument(
            WordDocument document, NoteMapper notes, TemplateBuilder template, MemoryMeter meter, Omissions omissions) {
        var flattener = new LineFlattener(template, meter, omissions);
        flattener.addContainer(document.body(), Attributes.NONE, 0);
        document.notes()
                .forEach(
                        (id, note) -> flattener.addContainer(note.blocks(), Attributes.of("note", notes.getId(id)), 0));
        if (!document.notes().isEmpty()) {
            flattener.addLine(EMPTY_PARAGRAPH, Attributes.of("note", END_NOTE_ID));
        }
        return flattener.lines;
    }

    /** Adds the body, a note or a cell. As in Word, it ends in a paragraph. */
    private void addContainer(List<Block> blocks, Attributes location, int depth) {
        int firstLine = lines.size();
        addBlocks(blocks, location, depth);
        if (lines.size() == firstLine || !isLastLineIn(location)) {
            addLine(EMPTY_PARAGRAPH, location);
        }
    }

    private boolean isLastLineIn(Attributes location) {
        return lines.get(lines.size() - 1).attributes.getString("cell").equals(location.getString("cell"));
    }

    private void addBlocks(List<Block> blocks, Attributes location, int depth) {
        for (Block block : blocks) {
            if (block instanceof Block.Paragraph paragraph) {
                addLine(paragraph, location);
                for (Inline inline : paragraph.inlines()) {
                    if (inline instanceof Inline.TextBox box) {
                        addTextBox(box, location, depth);
                    }
                }
            } else if (block instanceof Block.Table table) {
                addTable(table, location, depth);
            } else if (block instanceof Block.SectionEnd section && location.isEmpty()) {
                if (lines.isEmpty()
                        || !isLastLineIn(location)
                        || !lines.get(lines.size() - 1).boxId.isEmpty()
                        || lines.get(lines.size() - 1).attributes.hasValue("section")) {
                    addLine(EMPTY_PARAGRAPH, location);
                }
                // Equal sections need different IDs, because only the last line with an ID ends a section.
                String id = template.addEntry(Map.of("line", Integer.toString(lines.size())), section.properties());
                lines.get(lines.size() - 1).attributes = Attributes.of("section", id);
            }
        }
    }

    private void addTextBox(Inline.TextBox box, Attributes location, int depth) {
        omissions.addOmission(Omission.TEXT_BOXES);
        int firstLine = lines.size();
        addBlocks(box.blocks(), location, depth);
        List<DraftLine> boxLines = lines.subList(firstLine, lines.size());
        long length = boxLines.size()
                + boxLines.stream()
                        .flatMap(line -> line.paragraph.inlines().stream())
                        .mapToLong(inline ->
                                inline instanceof Inline.Run run ? run.text().length() : 1)
                        .sum();
        Map<String, String> state = Map.of("line", Integer.toString(firstLine), "length", Long.toString(length));
        String id = box.drawing().isPresent()
                ? template.addEntry(state, Descriptions.removeDescriptions(box.drawing()))
                : "";
        boxLines.forEach(line -> line.boxId = id);
    }

    private void addLine(Block.Paragraph paragraph, Attributes location) {
        meter.addBytes(LINE_BYTES);
        lines.add(new DraftLine(paragraph, location));
    }

    private void addTable(Block.Table table, Attributes outer, int depth) {
        int columnCount = table.rows().stream()
                .mapToInt(LineFlattener::getEndColumn)
                .max()
                .orElse(0);
        if (depth == MAX_TABLE_DEPTH || columnCount > Layout.MAX_COLUMN_COUNT) {
            omissions.addOmission(Omission.TABLES);
            table.rows().forEach(row -> row.cells().forEach(cell -> addBlocks(cell.blocks(), outer, depth)));
            return;
        }
        String path = (outer.hasValue("cell") ? outer.getString("cell") + "/" : "") + "t" + ++tableCount;
        Attributes base = outer.hasValue("note") ? Attributes.of("note", outer.getString("note")) : Attributes.NONE;
        long totalWidth = table.columnWidths().stream()
                .limit(columnCount)
                .mapToLong(width -> width)
                .sum();
        Map<String, String> tableState = Map.of("width", Long.toString(totalWidth));
        // The order of the columns is known only from a row that has them all.
        boolean needsFullRow =
                table.rows().stream().noneMatch(row -> row.firstColumn() == 0 && getEndColumn(row) == columnCount);
        for (int rowIndex = 0; rowIndex < table.rows().size(); rowIndex++) {
            Block.Row row = table.rows().get(rowIndex);
            String rowPath = path + "/" + rowIndex + "/";
            boolean isPadded = needsFullRow && rowIndex == 0;
            int column = isPadded ? 0 : row.firstColumn();
            for (; column < row.firstColumn(); column++) {
                addLine(EMPTY_PARAGRAPH, locateCell(base, table, rowPath, column));
            }
            for (Block.Cell cell : row.cells()) {
                String styleId = template.addEntry(tableState, table.properties(), row.properties(), cell.properties());
                Attributes styled = base.with("cellStyle", styleId);
                Attributes location = locateCell(styled, table, rowPath, column++);
                addContainer(
                        cell.blocks(),
                        cell.merged().isEmpty() ? location : location.with("merged", cell.merged()),
                        depth + 1);
                for (int offset = 1; offset < cell.columnSpan(); offset++) {
                    addLine(
                            EMPTY_PARAGRAPH,
                            locateCell(styled, table, rowPath, column++).with("merged", "left"));
                }
            }
            for (; isPadded && column < columnCount; column++) {
                addLine(EMPTY_PARAGRAPH, locateCell(base, table, rowPath, column));
            }
        }
    }

    private static int getEndColumn(Block.Row row) {
        return row.firstColumn()
                + row.cells().stream().mapToInt(Block.Cell::columnSpan).sum();
    }

    private static Attributes locateCell(Attributes base, Block.Table table, String rowPath, int column) {
        int width = column < table.columnWidths().size() ? table.columnWidths().get(column) : 0;
        Attributes location = base.with("cell", rowPath + column);
        return width > 0 ? location.with("cellWidth", Math.min(width, MAX_CELL_WIDTH)) : location;
    }
}
