package dev.lattice.docx.compare;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Template;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One side of a comparison, by character. */
final class Draft {
    /** The ID of the story that is no note. */
    static final String BODY = "";

    /** Of this class, of the matches and of the tokens. */
    private static final int BYTES_PER_CHARACTER = 48;

    /** @param styleId the {@code cellStyle} of the table's first cell that has one */
    record CellPosition(
            int rowIndex,
            int columnIndex,
            int columnCount,
            boolean isInLastRow,
            boolean isInLastColumn,
            String styleId) {}

    final Delta content;
    final String text;
    final Attributes[] attributes;
    final Layout layout;
    final Template template;

    /** By the path of each displayed cell. */
    final Map<String, CellPosition> cellPositions = new HashMap<>();

    /** With the length as the last element. */
    private final int[] lineStarts;

    private final Map<String, int[]> stories = new HashMap<>();

    Draft(Delta content, MemoryMeter meter) {
        meter.addBytes((long) BYTES_PER_CHARACTER * content.getInsertedLength());
        this.content = content;
        text = content.getInsertedText();
        attributes = new Attributes[text.length()];
        int index = 0;
        for (Component run : content.getComponents()) {
            Arrays.fill(attributes, index, index + run.length(), run.attributes());
            index += run.length();
        }
        layout = new Layout(content.getComponents(), meter::addBytes);
        lineStarts = IntStream.rangeClosed(0, text.length())
                .filter(start -> start == 0 || text.charAt(start - 1) == '\n')
                .toArray();
        Map<String, IntStream.Builder> builders = new HashMap<>();
        layout.visitBlocks(block -> block.visitLines(line -> {
            String story = layout.findNote(line.getNoteId()).isPresent() ? line.getNoteId() : BODY;
            streamIndexes(line).forEach(builders.computeIfAbsent(story, id -> IntStream.builder()));
        }));
        builders.forEach(
                (id, builder) -> stories.put(id, builder.build().sorted().toArray()));
        template = Template.parseValue(attributes[text.length() - 1].getString("template"), meter);
        layout.visitBlocks(this::addCellPositions);
    }

    private void addCellPositions(Block block) {
        if (!(block instanceof Table table)) {
            return;
        }
        List<List<Table.Cell>> rows = table.rows();
        int columnCount = table.columnWidths().size();
        String styleId = rows.stream()
                .flatMap(List::stream)
                .map(cell -> cell.getAttributes().getString("cellStyle"))
                .filter(id -> !id.isEmpty())
                .findFirst()
                .orElse("");
        for (int row = 0; row < rows.size(); row++) {
            for (int column = 0; column < columnCount; column++) {
                Table.Cell cell = rows.get(row).get(column);
                if (cell.getAttributes().hasValue("cell")) {
                    cellPositions.put(
                            cell.getAttributes().getString("cell"),
                            new CellPosition(
                                    row,
                                    column,
                                    columnCount,
                                    row + cell.getRowSpan() == rows.size(),
                                    column + cell.getColumnSpan() == columnCount,
                                    styleId));
                }
                cell.getBlocks().forEach(this::addCellPositions);
            }
        }
    }

    /** Returns the indexes of the displayed characters of the body or of a note. */
    int[] getStory(String id) {
        return stories.getOrDefault(id, new int[0]);
    }

    IntStream streamIndexes(Line line) {
        return IntStream.range(lineStarts[line.index()], lineStarts[line.index() + 1]);
    }

    int findLineIndex(int index) {
        int found = Arrays.binarySearch(lineStarts, index);
        return found >= 0 ? found : -found - 2;
    }

    int findNewlineIndex(int index) {
        return lineStarts[findLineIndex(index) + 1] - 1;
    }

    /** Returns the attributes of the newline that ends the line of {@code index}. */
    Attributes getLine(int index) {
        return attributes[findNewlineIndex(index)];
    }

    Element getStyleEntry(Attributes line) {
        return template.getEntry(line.getString("style"));
    }

    /** Returns whether {@code index} is the newline of a line that has no label, and no content but page and column breaks. */
    boolean isBlankLine(int index) {
        return isNewline(index)
                && !List.of("ordered", "bullet").contains(attributes[index].getString("block"))
                && !attributes[index].hasValue("list")
                && IntStream.range(lineStarts[findLineIndex(index)], index)
                        .allMatch(other -> attributes[other].hasValue("break"));
    }

    /** Returns whether {@code index} is a blank line that ends a section, or is beside one that does. Programs add and remove those. */
    boolean adjoinsSectionEnd(int index) {
        return isBlankLine(index)
                && IntStream.of(index - 1, index, index + 1)
                        .anyMatch(other -> other >= 0
                                && other < text.length()
                                && attributes[other].hasValue("section")
                                && isBlankLine(other));
    }

    boolean isNewline(int index) {
        return text.charAt(index) == '\n';
    }
}
