package dev.lattice.protocol.content;

import dev.lattice.ot.Attributes;
import dev.lattice.protocol.content.Table.Cell;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives tables from flat lines. Any sequence of lines has exactly one result. The SDK's blocks.ts implements the same, and
 * both pass test-vectors/layout.json.
 */
final class TableBuilder {
    private static final int SEGMENTS_PER_DEPTH = 3;

    private record StoredCell(String columnId, Cell cell) {}

    private record Column(String id, Map<Integer, Cell> cellsByRow) {}

    private final UnaryOperator<Line> addLabel;
    private final IntConsumer reserveCells;
    private int cellCount;

    /**
     * @param addLabel gets each displayed line, in order
     * @param reserveCells gets the number of cells in each row before it is built
     */
    TableBuilder(UnaryOperator<Line> addLabel, IntConsumer reserveCells) {
        this.reserveCells = reserveCells;
        this.addLabel = addLabel;
    }

    /** Returns one segment of the line's {@code cell} path, or the empty string. */
    static String getSegment(Line line, int segmentIndex) {
        String[] segments = line.attributes().getString("cell").split("/", -1);
        return segmentIndex < segments.length ? segments[segmentIndex] : "";
    }

    List<Block> buildBlocks(List<Line> lines, int segmentIndex) {
        List<Block> blocks = new ArrayList<>();
        for (List<Line> group : groupLines(lines, segmentIndex)) {
            Table table = getSegment(group.get(0), segmentIndex).isEmpty() ? null : buildTable(group, segmentIndex);
            if (table == null) {
                group.forEach(line -> blocks.add(addLabel.apply(line)));
            } else if (!table.rows().isEmpty() && !table.columnWidths().isEmpty()) {
                blocks.add(table);
            }
        }
        return blocks;
    }

    private static List<List<Line>> groupLines(List<Line> lines, int segmentIndex) {
        List<List<Line>> groups = new ArrayList<>();
        int start = 0;
        for (int index = 1; index <= lines.size(); index++) {
            if (index == lines.size()
                    || !getSegment(lines.get(index), segmentIndex).equals(getSegment(lines.get(start), segmentIndex))) {
                groups.add(lines.subList(start, index));
                start = index;
            }
        }
        return groups;
    }

    private static StoredCell readCell(List<Line> lines, int segmentIndex) {
        Line last = lines.get(lines.size() - 1);
        boolean isNested = !getSegment(last, segmentIndex + SEGMENTS_PER_DEPTH).isEmpty();
        return new StoredCell(
                getSegment(last, segmentIndex + 2), new Cell(lines, isNested ? Attributes.NONE : last.attributes()));
    }

    private @Nullable Table buildTable(List<Line> lines, int segmentIndex) {
        List<List<StoredCell>> storedRows = groupLines(lines, segmentIndex + 1).stream()
                .map(row -> groupLines(row, segmentIndex + 2).stream()
                        .map(cell -> readCell(cell, segmentIndex))
                        .toList())
                .toList();
        List<Column> columns = alignColumns(storedRows);
        if (columns.size() > Layout.MAX_COLUMN_COUNT) {
            return null;
        }
        columns.removeIf(column -> isRemoved(column.cellsByRow.values(), "column"));
        List<List<Cell>> rows = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < storedRows.size(); rowIndex++) {
            if (!isRemoved(
                    storedRows.get(rowIndex).stream().map(StoredCell::cell).toList(), "row")) {
                cellCount += columns.size();
                Layout.requireBufferedCount("tableCellCount", cellCount);
                reserveCells.accept(columns.size());
                List<Cell> row = new ArrayList<>();
                for (Column column : columns) {
                    row.add(column.cellsByRow.computeIfAbsent(rowIndex, key -> new Cell(List.of(), Attributes.NONE)));
                }
                rows.add(row);
            }
        }
        for (int top = 0; top < rows.size(); top++) {
            for (int left = 0; left < columns.size(); left++) {
                Cell cell = rows.get(top).get(left);
                if (!cell.isCovered()) {
                    computeSpan(rows, top, left);
                    cell.blocks = buildBlocks(cell.lines, segmentIndex + SEGMENTS_PER_DEPTH);
                }
            }
        }
        List<Integer> widths = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            int width = 0;
            for (int rowIndex = 0; width == 0 && rowIndex < rows.size(); rowIndex++) {
                width = rows.get(rowIndex).get(index).attributes.getInteger("cellWidth", 0);
            }
            widths.add(width);
        }
        return new Table(lines.get(0).getNoteId(), widths, rows);
    }

    /** Starts with the columns of the longest row, and adds each other one after the column of the cell before it. */
    private static List<Column> alignColumns(List<List<StoredCell>> rows) {
        List<Column> columns = new ArrayList<>();
        rows.stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow()
                .forEach(cell -> columns.add(new Column(cell.columnId, new HashMap<>())));
        for (int rowIndex = 0; rowIndex < rows.size() && columns.size() <= Layout.MAX_COLUMN_COUNT; rowIndex++) {
            int nextIndex = 0;
            for (StoredCell cell : rows.get(rowIndex)) {
                int index = nextIndex;
                while (index < columns.size() && !columns.get(index).id.equals(cell.columnId)) {
                    index++;
                }
                if (index == columns.size()) {
                    index = nextIndex;
                    columns.add(index, new Column(cell.columnId, new HashMap<>()));
                }
                columns.get(index).cellsByRow.put(rowIndex, cell.cell);
                nextIndex = index + 1;
            }
        }
        return columns;
    }

    /** Text is never hidden. One cell decides, because a cell that was added concurrently has no {@code removed}. */
    private static boolean isRemoved(Collection<Cell> cells, String kind) {
        return cells.stream().noneMatch(Cell::hasText)
                && cells.stream().anyMatch(cell -> kind.equals(cell.attributes.getValue("removed")));
    }

    private static void computeSpan(List<List<Cell>> rows, int top, int left) {
        List<Cell> row = rows.get(top);
        Cell cell = row.get(left);
        while (left + cell.columnSpan < row.size()
                && getDirection(row.get(left + cell.columnSpan)).equals("left")) {
            row.get(left + cell.columnSpan++).origin = cell;
        }
        for (int bottom = top + 1; bottom < rows.size(); bottom++) {
            List<Cell> covered = rows.get(bottom).subList(left, left + cell.columnSpan);
            if (!getDirection(covered.get(0)).equals("up")
                    || covered.stream().anyMatch(other -> getDirection(other).isEmpty())) {
                break;
            }
            covered.forEach(other -> other.origin = cell);
            cell.rowSpan++;
        }
    }

    private static String getDirection(Cell cell) {
        return cell.isCovered() || cell.hasText() ? "" : cell.attributes.getString("merged");
    }
}
