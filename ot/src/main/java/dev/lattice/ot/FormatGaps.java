package dev.lattice.ot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A format covers only the characters that its author saw, so a concurrent insert, replacement or move lacks it. */
public final class FormatGaps {
    /** A replacement with more runs counts as lacking each format, which keeps the comparison linear. */
    private static final int MAX_COMPARED_RUN_COUNT = 16;

    /**
     * An edit replaces {@code [start, end)} of the base, of which the other edit formats {@code [formatStart, formatEnd)}.
     * For an insert, that range reaches to the nearest formatted character on each side that has one within two.
     *
     * @param lacksFormat whether it inserts text there that lacks that format
     */
    public record Gap(int start, int end, int formatStart, int formatEnd, Attributes format, boolean lacksFormat) {}

    private record Run(Attributes attributes, boolean hasText, boolean hasNewline) {}

    private FormatGaps() {}

    public static boolean hasGap(Delta first, Delta second) {
        return !findGaps(first, second).isEmpty() || !findGaps(second, first).isEmpty();
    }

    /** Returns, in order, where {@code edit} deletes text that {@code formatEdit} formats, or inserts at it without that format. */
    public static List<Gap> findGaps(Delta edit, Delta formatEdit) {
        if (formatEdit.getFormattedLength() == 0) {
            return List.of();
        }
        NavigableMap<Integer, Component> formatsByEnd = findFormats(formatEdit);
        List<Gap> gaps = new ArrayList<>();
        List<Run> inserts = new ArrayList<>();
        int start = 0;
        int end = 0;
        for (Component component : edit.getComponents()) {
            if (component.isInsert()) {
                inserts.add(new Run(
                        component.attributes(),
                        component.text().chars().anyMatch(character -> character != '\n'),
                        component.text().contains("\n")));
            } else if (component.isDelete()) {
                end += component.length();
            } else {
                addGaps(start, end, inserts, formatsByEnd, gaps);
                inserts.clear();
                end += component.length();
                start = end;
            }
        }
        addGaps(start, end, inserts, formatsByEnd, gaps);
        return gaps;
    }

    private static NavigableMap<Integer, Component> findFormats(Delta edit) {
        var formatsByEnd = new TreeMap<Integer, Component>();
        int index = 0;
        for (Component component : edit.getComponents()) {
            index += component.isInsert() ? 0 : component.length();
            if (component.isRetain() && !component.attributes().isEmpty()) {
                formatsByEnd.put(index, component);
            }
        }
        return formatsByEnd;
    }

    private static void addGaps(
            int start, int end, List<Run> inserts, NavigableMap<Integer, Component> formatsByEnd, List<Gap> gaps) {
        if (start == end) {
            boolean lacksBefore = lacksFormatAt(start - 1, inserts, formatsByEnd);
            boolean lacksAfter = lacksFormatAt(start, inserts, formatsByEnd);
            if (lacksBefore || lacksAfter) {
                int lengthBefore = lacksBefore ? 1 : lacksFormatAt(start - 2, inserts, formatsByEnd) ? 2 : 0;
                int lengthAfter = lacksAfter ? 1 : lacksFormatAt(start + 1, inserts, formatsByEnd) ? 2 : 0;
                Attributes format = formatsByEnd
                        .ceilingEntry(lacksBefore ? start : start + 1)
                        .getValue()
                        .attributes();
                gaps.add(new Gap(start, end, start - lengthBefore, end + lengthAfter, format, true));
            }
            return;
        }
        for (Map.Entry<Integer, Component> format :
                formatsByEnd.tailMap(start, false).entrySet()) {
            int formatStart = format.getKey() - format.getValue().length();
            if (formatStart >= end) {
                break;
            }
            gaps.add(new Gap(
                    start,
                    end,
                    Math.max(start, formatStart),
                    Math.min(end, format.getKey()),
                    format.getValue().attributes(),
                    lacksFormat(inserts, format.getValue().attributes())));
        }
    }

    /** Returns whether {@code inserts} lack the inline format that the character at {@code index} gets. */
    private static boolean lacksFormatAt(int index, List<Run> inserts, NavigableMap<Integer, Component> formatsByEnd) {
        Map.Entry<Integer, Component> format = formatsByEnd.higherEntry(index);
        return format != null
                && format.getKey() - format.getValue().length() <= index
                && !format.getValue().attributes().setsLineAttribute()
                && lacksFormat(inserts, format.getValue().attributes());
    }

    private static boolean lacksFormat(List<Run> inserts, Attributes format) {
        return inserts.size() > MAX_COMPARED_RUN_COUNT
                || inserts.stream()
                        .filter(insert -> (format.hasLineAttribute() && insert.hasNewline())
                                || (!format.setsLineAttribute() && insert.hasText()))
                        .anyMatch(insert ->
                                !insert.attributes().compose(format, false).equals(insert.attributes()));
    }
}
