package dev.lattice.ot;

import static dev.lattice.ot.SuggestionMark.INSERTION_KEY;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a suggestion from moving existing text into a new cell. A rejection could not tell that text from what others have typed into
 * the cell, and would keep the cell's newline. The SDK's cell-separation.ts implements the same.
 */
final class CellSeparator {
    /** Where a change of newlines follows text, in the base and in the result. */
    private record Split(int baseIndex, int resultIndex) {}

    /** A line that must end at {@code resultIndex} of the edit's result, with the attributes {@code newline}. */
    private record Separator(int resultIndex, Attributes newline) {}

    private final ContentReader base;
    private final Meter meter;
    private final List<Separator> separators = new ArrayList<>();

    /** Those whose line in the result has not ended yet. */
    private final List<Split> splits = new ArrayList<>();

    private final AttributesCache<String> newCells;
    private final AttributesCache<Attributes> originalNewlines;

    /** The last result of {@link #findNewline}, which is the first newline from {@code searchStart}. */
    private int newlineIndex = -1;

    private int searchStart;

    private CellSeparator(ContentReader base, Meter meter) {
        this.base = base;
        this.meter = meter;
        newCells = new AttributesCache<>(meter, CellSeparator::getOriginalCell);
        originalNewlines =
                new AttributesCache<>(meter, newline -> revertMarks(newline).without("template"));
    }

    /** Returns the edit of the result of {@code edit} that ends the line of each such text with a newline whose {@code ins} is {@code insertion}. */
    static Delta createSeparators(Delta edit, ContentReader base, String insertion, Meter meter) {
        var suggestedNewlines = new AttributesCache<>(meter, newline -> newline.with(INSERTION_KEY, insertion));
        DeltaBuilder result = Delta.builder();
        int index = 0;
        for (Separator separator : new CellSeparator(base, meter).readEdit(edit)) {
            result.retain(separator.resultIndex - index).insert("\n", suggestedNewlines.getResult(separator.newline));
            index = separator.resultIndex;
        }
        return result.build();
    }

    /** Returns the first index at which {@link #createSeparators} inserts, or -1. */
    static int findFirstSeparator(Delta edit, ContentReader base, Meter meter) {
        List<Separator> separators = new CellSeparator(base, meter).readEdit(edit);
        return separators.isEmpty() ? -1 : separators.get(0).resultIndex;
    }

    /** Returns the cell that {@code newline} has once its suggested formats are rejected. */
    static String getOriginalCell(Attributes newline) {
        return revertMarks(newline).getString("cell");
    }

    private List<Separator> readEdit(Delta edit) {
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
        return separators;
    }

    private boolean hasNewline(Component change, int index) {
        return change.isInsert() ? change.text().indexOf('\n') >= 0 : findNewline(index) < index + change.length();
    }

    private void endAtBaseNewline(int start, int end) {
        if (!splits.isEmpty() && findNewline(start) < end) {
            endLine(readAttributes(newlineIndex));
        }
    }

    private void endLine(Attributes newline) {
        String cell = !splits.isEmpty() && newline.hasValue(INSERTION_KEY) ? newCells.getResult(newline) : "";
        for (Split split : cell.isEmpty() ? List.<Split>of() : splits) {
            Attributes original = originalNewlines.getResult(readAttributes(findNewline(split.baseIndex)));
            if (!original.getString("cell").equals(cell)) {
                separators.add(new Separator(split.resultIndex, original));
            }
        }
        splits.clear();
    }

    /** Returns the index of the first newline from {@code start}, or of the last one. */
    private int findNewline(int start) {
        if (start < searchStart || start > newlineIndex) {
            meter.addCost(Meter.SEARCH_COST);
            searchStart = start;
            newlineIndex = base.findNewline(Math.min(start, base.getLength() - 1));
        }
        return newlineIndex;
    }

    private Attributes readAttributes(int index) {
        meter.addCost(Meter.SEARCH_COST);
        return base.getSlice(index, index + 1).getComponent(0).attributes();
    }

    private static Attributes revertMarks(Attributes attributes) {
        return SuggestionMark.revertMarks(attributes, SuggestionMark.listMarks(attributes));
    }
}
