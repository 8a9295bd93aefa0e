package dev.lattice.ot;

import static dev.lattice.ot.SuggestionMark.INSERTION_KEY;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a suggestion from moving existing text into a new cell. A rejection could not tell that text from what others have typed into
 * the cell, and would keep the cell's newline. The SDK's cell-separation.ts implements the same.
 */
final class CellSeparator {
    private static final int SLICE_LENGTH = 256;

    /** Where a change of newlines follows text, in the base and in the result. */
    private record Split(int baseIndex, int resultIndex) {}

    private final ContentReader base;
    private final String insertion;
    private final DeltaBuilder separators = Delta.builder();

    /** Those whose line in the result has not ended yet. */
    private final List<Split> splits = new ArrayList<>();

    private int separatedIndex;

    /** The last result of {@link #findNewline}, which is the first newline from {@code searchStart}. */
    private int newlineIndex = -1;

    private int searchStart;

    private CellSeparator(ContentReader base, String insertion) {
        this.base = base;
        this.insertion = insertion;
    }

    /** Returns the edit of the result of {@code edit} that ends the line of each such text with a newline whose {@code ins} is {@code insertion}. */
    static Delta createSeparators(Delta edit, ContentReader base, String insertion) {
        return new CellSeparator(base, insertion).readEdit(edit);
    }

    /** Returns the cell that {@code newline} has once its suggested formats are rejected. */
    static String getOriginalCell(Attributes newline) {
        return revertMarks(newline).getString("cell");
    }

    private Delta readEdit(Delta edit) {
        int index = 0;
        int resultIndex = 0;
        // Null once the current replacement has changed a newline.
        var split = new Split(0, 0);
        for (Component component : edit.getComponents()) {
            if (component.isRetain()) {
                endAtBaseNewline(index, index + component.length());
            } else if (split != null && hasNewline(component, index)) {
                if (split.baseIndex > 0 && findNewline(split.baseIndex - 1) >= split.baseIndex) {
                    splits.add(split);
                }
                split = null;
            }
            if (component.isInsert() && component.text().indexOf('\n') >= 0) {
                endLine(component.attributes());
            }
            index += component.isInsert() ? 0 : component.length();
            resultIndex += component.isDelete() ? 0 : component.length();
            split = component.isRetain() ? new Split(index, resultIndex) : split;
        }
        endAtBaseNewline(index, base.getLength());
        return separators.build();
    }

    private boolean hasNewline(Component change, int index) {
        return (change.isInsert() ? change.text() : readText(index, index + change.length())).indexOf('\n') >= 0;
    }

    private void endAtBaseNewline(int start, int end) {
        if (!splits.isEmpty() && findNewline(start) < end) {
            endLine(readAttributes(newlineIndex));
        }
    }

    private void endLine(Attributes newline) {
        String cell = newline.hasValue(INSERTION_KEY) ? getOriginalCell(newline) : "";
        for (Split split : cell.isEmpty() ? List.<Split>of() : splits) {
            Attributes original = revertMarks(readAttributes(findNewline(split.baseIndex)));
            if (!original.getString("cell").equals(cell)) {
                separators
                        .retain(split.resultIndex - separatedIndex)
                        .insert("\n", original.without("template").with(INSERTION_KEY, insertion));
                separatedIndex = split.resultIndex;
            }
        }
        splits.clear();
    }

    /** Returns the index of the first newline from {@code start}, or of the last one. */
    private int findNewline(int start) {
        if (start < searchStart || start > newlineIndex) {
            searchStart = start;
            newlineIndex = base.getLength() - 1;
            for (int index = start; index < newlineIndex; index += SLICE_LENGTH) {
                int offset = readText(index, Math.min(index + SLICE_LENGTH, newlineIndex))
                        .indexOf('\n');
                newlineIndex = offset < 0 ? newlineIndex : index + offset;
            }
        }
        return newlineIndex;
    }

    private String readText(int start, int end) {
        return base.getSlice(start, end).getInsertedText();
    }

    private Attributes readAttributes(int index) {
        return base.getSlice(index, index + 1).getComponent(0).attributes();
    }

    private static Attributes revertMarks(Attributes attributes) {
        return SuggestionMark.revertMarks(attributes, SuggestionMark.listMarks(attributes));
    }
}
