package dev.lattice.protocol.content;

import dev.lattice.ot.Attributes;
import java.util.List;
import java.util.function.Consumer;

/**
 * The displayed rows and columns of a table, of which it has at least one each.
 *
 * @param columnWidths in twips, or 0 where no cell gives one
 * @param rows each has one cell for each column
 */
public record Table(String noteId, List<Integer> columnWidths, List<List<Cell>> rows) implements Block {
    /** One position of the grid. */
    public static final class Cell {
        final List<Line> lines;
        final Attributes attributes;
        List<Block> blocks = List.of();
        int rowSpan = 1;
        int columnSpan = 1;
        Cell origin = this;

        Cell(List<Line> lines, Attributes attributes) {
            this.lines = List.copyOf(lines);
            this.attributes = attributes;
        }

        /** Returns the attributes of its last line, or none if that is in a nested table. */
        public Attributes getAttributes() {
            return attributes;
        }

        /** Returns no blocks if the cell is covered or has no line. */
        public List<Block> getBlocks() {
            return blocks;
        }

        public int getRowSpan() {
            return rowSpan;
        }

        public int getColumnSpan() {
            return columnSpan;
        }

        /** Returns the cell that spans this one, or this one. */
        public Cell getOrigin() {
            return origin;
        }

        public boolean isCovered() {
            return origin != this;
        }

        /** Returns false if its row has no line for its column. */
        public boolean hasLines() {
            return !lines.isEmpty();
        }

        boolean hasText() {
            return lines.stream().anyMatch(line -> !line.runs().isEmpty());
        }
    }

    @Override
    public String getNoteId() {
        return noteId;
    }

    @Override
    public void visitLines(Consumer<Line> visitor) {
        rows.forEach(row -> row.forEach(cell -> cell.blocks.forEach(block -> block.visitLines(visitor))));
    }
}
