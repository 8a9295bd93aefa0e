package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.history.WordBoundaries;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Carries the format changes of one side from a passage of the base to the wording that the other side replaces it by. */
final class FormatTransfer {
    /** The changed attributes from each index of the base to the next key. */
    private final TreeMap<Integer, Attributes> changes = new TreeMap<>();

    private final CostMeter meter;

    FormatTransfer(Delta side, CostMeter meter) {
        this.meter = meter;
        meter.addBytes((long) DeltaCosts.BYTES_PER_COMPONENT * side.getComponentCount());
        int index = 0;
        for (Component component : side.getComponents()) {
            if (!component.isInsert()) {
                changes.put(index, component.attributes());
                index += component.length();
            }
        }
        changes.put(index, Attributes.NONE);
    }

    boolean hasFormatIn(TextChange change) {
        return !change.isInsert()
                && changes.subMap(changes.floorKey(change.start()), change.end()).values().stream()
                        .anyMatch(attributes -> !attributes.isEmpty());
    }

    /**
     * Returns the formats for the text of {@code change}, which replaces {@code passage}. If {@code matchesWords}, a word that
     * the passage has too takes the changes of those characters. Other text takes those of the whole passage.
     */
    Delta formatReplacement(TextChange change, String passage, boolean matchesWords) {
        String text = change.text();
        meter.addCost((long) text.length() + passage.length());
        Attributes textAttributes = findCommonAttributes(change, passage, false);
        Attributes lineAttributes = findCommonAttributes(change, passage, true);
        DeltaBuilder formats = Delta.builder();
        int passageIndex =
                matchesWords ? Math.max(0, TextSearch.findFirstIndex(passage, text, meter)) : passage.length();
        for (int start = 0, end = 1; start < text.length(); start = end++) {
            while (end < text.length() && !WordBoundaries.isBoundary(text, end)) {
                end++;
            }
            String word = text.substring(start, end);
            int distance = TextSearch.findFirstIndex(passage.substring(passageIndex), word, meter);
            // A space that is further on belongs to another word.
            boolean isMatch = distance == 0 || (distance > 0 && (!word.isBlank() || word.equals("\n")));
            passageIndex += isMatch ? distance : 0;
            for (int index = start; index < end; index++) {
                Attributes common = text.charAt(index) == '\n' ? lineAttributes : textAttributes;
                formats.retain(1, isMatch ? getAttributes(change.start() + passageIndex++) : common);
            }
        }
        return formats.build();
    }

    /** Returns the changes that all newlines of {@code passage} have, or else all of its other characters. */
    private Attributes findCommonAttributes(TextChange change, String passage, boolean isForNewlines) {
        List<Attributes> all = IntStream.range(0, passage.length())
                .filter(index -> (passage.charAt(index) == '\n') == isForNewlines)
                .mapToObj(index -> getAttributes(change.start() + index))
                .distinct()
                .toList();
        Attributes common = Attributes.NONE;
        for (var attribute : (all.isEmpty() ? common : all.get(0)).toMap().entrySet()) {
            if (all.stream().allMatch(other -> other.toMap().entrySet().contains(attribute))) {
                common = common.with(attribute.getKey(), attribute.getValue());
            }
        }
        return common;
    }

    private Attributes getAttributes(int index) {
        return Objects.requireNonNull(changes.floorEntry(index)).getValue();
    }
}
