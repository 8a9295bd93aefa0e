package dev.lattice.ot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A format covers only the text that its author saw, so a concurrent insert leaves a gap in it. */
public final class FormatGaps {
    private FormatGaps() {}

    /** Returns the base indexes at which one edit inserts within text whose strikethrough or script the other changes. */
    public static List<Integer> findGapIndexes(Delta first, Delta second) {
        if (first.getFormattedLength() == 0 && second.getFormattedLength() == 0) {
            return List.of();
        }
        List<Integer> indexes = new ArrayList<>();
        addInsertIndexes(first, findFormattedRanges(second), indexes);
        addInsertIndexes(second, findFormattedRanges(first), indexes);
        return indexes.stream().distinct().sorted().toList();
    }

    /** Returns the start of each range by its end. */
    private static NavigableMap<Integer, Integer> findFormattedRanges(Delta edit) {
        var startsByEnd = new TreeMap<Integer, Integer>();
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (component.isRetain() && component.attributes().changesMeaning()) {
                Integer start = startsByEnd.remove(index);
                startsByEnd.put(index + component.length(), start == null ? index : start);
            }
            index += component.isInsert() ? 0 : component.length();
        }
        return startsByEnd;
    }

    private static void addInsertIndexes(
            Delta edit, NavigableMap<Integer, Integer> startsByEnd, List<Integer> indexes) {
        int index = 0;
        for (Component component : edit.getComponents()) {
            Map.Entry<Integer, Integer> range = component.isInsert() ? startsByEnd.higherEntry(index) : null;
            if (range != null && range.getValue() < index && !component.text().isBlank()) {
                indexes.add(index);
            }
            index += component.isInsert() ? 0 : component.length();
        }
    }
}
