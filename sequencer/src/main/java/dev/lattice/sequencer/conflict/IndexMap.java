package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.Arrays;

/** Maps the characters of one version to those of another, in logarithmic time. Each span is text that both have. */
record IndexMap(int[] sourceStarts, int[] targetStarts, int[] lengths) {
    /** Returns the map from the version before {@code delta} to the one after it. */
    static IndexMap fromDelta(Delta delta) {
        int count = 1
                + (int) delta.getComponents().stream()
                        .filter(Component::isRetain)
                        .count();
        var map = new IndexMap(new int[count], new int[count], new int[count]);
        int span = 0;
        for (Component component : delta.getComponents()) {
            if (component.isRetain()) {
                map.lengths[span++] = component.length();
                map.sourceStarts[span] = map.sourceStarts[span - 1];
                map.targetStarts[span] = map.targetStarts[span - 1];
            }
            map.sourceStarts[span] += component.isInsert() ? 0 : component.length();
            map.targetStarts[span] += component.isDelete() ? 0 : component.length();
        }
        map.lengths[span] = Integer.MAX_VALUE;
        return map;
    }

    IndexMap createInverse() {
        return new IndexMap(/* sourceStarts= */ targetStarts, /* targetStarts= */ sourceStarts, lengths);
    }

    /** Returns the target index of the first character from {@code index} that both versions have. */
    int mapStart(int index) {
        int span = findSpan(index);
        return span >= 0 && index - sourceStarts[span] < lengths[span]
                ? targetStarts[span] + index - sourceStarts[span]
                : targetStarts[span + 1];
    }

    /** Returns the target index after the last character before {@code index} that both versions have. */
    int mapEnd(int index) {
        int span = findSpan(index - 1);
        return span < 0 ? 0 : targetStarts[span] + Math.min(lengths[span], index - sourceStarts[span]);
    }

    private int findSpan(int index) {
        int match = Arrays.binarySearch(sourceStarts, index);
        return match >= 0 ? match : -match - 2;
    }
}
