package dev.lattice.ot;

import dev.lattice.ot.SuggestionResolver.Decision;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the newlines that a decision must not delete, because other text would join the next cell. See the SDK's kept-newlines.ts. */
final class KeptNewlines {
    /**
     * @param insertion the value of {@code ins} that a rejection leaves on the newline, or that it deletes; otherwise empty
     * @param textInsertion null if the decision keeps none of the line's text. It is the {@code ins} of that text if all of it has one,
     *     and otherwise empty
     */
    record Line(
            int newlineIndex,
            String cell,
            boolean isDeleted,
            String insertion,
            @Nullable String textInsertion) {}

    private KeptNewlines() {}

    /**
     * Returns, by index, the attributes that each kept newline gets. One that only an open suggestion needs becomes a part of it, so that
     * rejecting that one too leaves nothing.
     */
    static Map<Integer, Attributes> findNewlines(List<Line> lines, Decision decision) {
        Set<String> keptPaths = new HashSet<>();
        lines.stream()
                .filter(line -> !line.isDeleted)
                .forEach(line -> keptPaths.addAll(List.of(line.cell, getParentPath(line.cell))));
        // The tables whose deleted cells are only marked as removed, and the insertion that needs them.
        Map<String, String> keptTables = new HashMap<>();
        for (Line line : lines) {
            String table = getParentPath(getParentPath(line.cell));
            if (decision == Decision.ACCEPT && (!line.isDeleted || line.textInsertion != null)) {
                keptTables.put(table, "");
            } else if (line.textInsertion != null && !keptPaths.contains(line.cell)) {
                keptTables.put(table, mergeInsertions(keptTables.get(table), line.textInsertion));
            }
        }
        Map<Integer, Attributes> changes = new HashMap<>();
        String nextCell = "";
        String nextInsertion = "";
        boolean isNextKept = false;
        for (int index = lines.size() - 1; index >= 0; index--) {
            Line line = lines.get(index);
            String insertion = line.insertion;
            if (line.isDeleted) {
                String row = getParentPath(line.cell);
                String tableInsertion = line.cell.isEmpty() || keptPaths.contains(line.cell)
                        ? null
                        : keptTables.get(getParentPath(row));
                boolean precedesSuggestedCell = !nextCell.isEmpty() && !nextInsertion.isEmpty();
                Attributes change = Attributes.NONE;
                if (line.cell.equals(nextCell)) {
                    continue;
                } else if (decision == Decision.WITHDRAW) {
                    if (line.textInsertion == null || !precedesSuggestedCell) {
                        continue;
                    }
                } else if (tableInsertion != null) {
                    change = Attributes.of("removed", keptPaths.contains(row) ? "column" : "row");
                    insertion = tableInsertion;
                } else if (line.textInsertion != null
                        && (isNextKept || precedesSuggestedCell || !line.cell.isEmpty())) {
                    insertion =
                            nextInsertion.isEmpty() && decision == Decision.REJECT ? line.textInsertion : nextInsertion;
                } else {
                    continue;
                }
                changes.put(
                        line.newlineIndex,
                        insertion.isEmpty() ? change : change.with(SuggestionMark.INSERTION_KEY, insertion));
            }
            nextCell = line.cell;
            nextInsertion = insertion;
            isNextKept = line.isDeleted;
        }
        return changes;
    }

    /** Adds text with the {@code ins} of {@code added}, or none if that is empty, to a {@link Line#textInsertion}. */
    static String mergeInsertions(@Nullable String earlier, String added) {
        return earlier == null || added.isEmpty() ? added : earlier;
    }

    private static String getParentPath(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }
}
