package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.LineEdits;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the lines whose text has, after a split or a join, another format than the side that changed it gave it. */
final class LineFormatComparison {
    private static final int LINE_BYTES = 96;

    /** In the version after the batch. */
    record Range(int start, int end) {}

    private final Batch batch;
    private final CostMeter meter;
    private final DocumentText base;
    private final DocumentText mine;
    private final DocumentText theirs;
    private final DocumentText merged;

    /** The lines of the base that either side splits, joins or formats. */
    private final TreeMap<Integer, Integer> newlineIndexesByStart = new TreeMap<>();

    LineFormatComparison(Batch batch, Document baseContent, Document mergedContent, CostMeter meter) {
        this.batch = batch;
        this.meter = meter;
        base = new DocumentText(baseContent, meter);
        mine = base.createVersion(batch.mine());
        theirs = base.createVersion(batch.theirs());
        merged = new DocumentText(mergedContent, meter);
    }

    /** Includes a line that one side added at the end, if it has words that the other appended to the line before it. */
    List<Range> findWrongLines() {
        List<Range> ranges = findMisformattedLines();
        String myText = LineEdits.getLastInsert(batch.mine());
        String theirText = LineEdits.getLastInsert(batch.theirs());
        int lastIndex = base.length() - 1;
        boolean areAppended = Stream.of(batch.mine(), batch.theirs())
                .allMatch(edit -> edit.transformPosition(lastIndex, true) < edit.transformPosition(lastIndex, false));
        int end = merged.length() - 1;
        boolean isMineLast = batch.myIndexes().mapEnd(mine.length() - 1) == end;
        if (areAppended
                && !base.isLineStart(lastIndex)
                && LineEdits.displacesInsert(isMineLast ? theirText : myText, isMineLast ? myText : theirText)) {
            ranges.add(new Range(Math.max(0, end - myText.length() - theirText.length()), end));
        }
        return ranges;
    }

    /** Adjacent lines are one range. */
    private List<Range> findMisformattedLines() {
        addChangedLines(batch.mine());
        addChangedLines(batch.theirs());
        IndexMap toMine = IndexMap.fromDelta(batch.mine());
        IndexMap toTheirs = IndexMap.fromDelta(batch.theirs());
        List<Range> ranges = new ArrayList<>();
        newlineIndexesByStart.forEach((lineStart, newlineIndex) -> {
            // A line is identified by its first character that both sides kept.
            int index = lineStart;
            while (index < newlineIndex && !(keepsCharacter(toMine, index) && keepsCharacter(toTheirs, index))) {
                index++;
            }
            meter.addCost(index - lineStart);
            if (index < newlineIndex && hasWrongFormat(index, toMine.mapStart(index), toTheirs.mapStart(index))) {
                int start = batch.myIndexes().mapStart(toMine.mapStart(index));
                int end = batch.myIndexes().mapEnd(toMine.mapEnd(newlineIndex));
                boolean isAdjacent =
                        !ranges.isEmpty() && ranges.get(ranges.size() - 1).end() + 1 >= start;
                ranges.add(
                        new Range(isAdjacent ? ranges.remove(ranges.size() - 1).start() : start, end));
            }
        });
        return ranges;
    }

    private void addChangedLines(Delta edit) {
        int start = 0;
        for (Component component : edit.getComponents()) {
            int end = start + (component.isInsert() ? 0 : component.length());
            if (LineEdits.formatsLines(component)
                    || (component.isInsert() && component.text().contains("\n"))) {
                addLine(start);
            } else if (component.isDelete() && findNewline(base, start, end) < end) {
                addLine(start);
                addLine(end);
            }
            start = end;
        }
    }

    private void addLine(int index) {
        Map.Entry<Integer, Integer> previous = newlineIndexesByStart.floorEntry(index);
        if (previous == null || previous.getValue() < index) {
            int start = index;
            while (!base.isLineStart(start)) {
                start--;
            }
            meter.addBytes(LINE_BYTES);
            newlineIndexesByStart.put(start, findNewline(base, index, base.length()));
        }
    }

    private boolean hasWrongFormat(int baseIndex, int myIndex, int theirIndex) {
        Map<String, @Nullable Object> baseFormat = readFormat(base, baseIndex);
        Map<String, @Nullable Object> mergedFormat =
                readFormat(merged, batch.myIndexes().mapStart(myIndex));
        List<Map<String, @Nullable Object>> sides = List.of(readFormat(mine, myIndex), readFormat(theirs, theirIndex));
        return Stream.concat(sides.stream(), Stream.of(baseFormat, mergedFormat))
                .flatMap(format -> format.keySet().stream())
                .anyMatch(key -> {
                    long equalCount = sides.stream()
                            .filter(side -> Objects.equals(side.get(key), mergedFormat.get(key)))
                            .count();
                    // The base's value must be both sides', and any other value one side's.
                    return equalCount < (Objects.equals(baseFormat.get(key), mergedFormat.get(key)) ? 2 : 1);
                });
    }

    private static boolean keepsCharacter(IndexMap map, int index) {
        return map.mapEnd(index + 1) == map.mapStart(index) + 1;
    }

    private static Map<String, @Nullable Object> readFormat(DocumentText text, int index) {
        int newlineIndex = findNewline(text, index, text.length());
        return text.getSlice(newlineIndex, newlineIndex + 1)
                .getComponent(0)
                .attributes()
                .toMap();
    }

    /** Returns {@code limit} if there is none before it. */
    private static int findNewline(DocumentText text, int start, int limit) {
        int index = start;
        while (index < limit && text.charAt(index) != '\n') {
            index++;
        }
        return index;
    }
}
