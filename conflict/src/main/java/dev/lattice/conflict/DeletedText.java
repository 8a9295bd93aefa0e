package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import java.util.Arrays;

/**
 * A copy of the text that one change deleted, with its formats. A snapshot of the document would be cheaper to take, but keeps every
 * leaf that later edits replace, which no function of the log can count.
 */
final class DeletedText {
    private final Delta content;
    /** The index of each component in the version that had the text. */
    private final int[] starts;

    DeletedText(Delta content, int start) {
        this.content = content;
        starts = new int[content.getComponentCount()];
        for (int index = 0, runStart = start; index < starts.length; index++) {
            starts[index] = runStart;
            runStart += content.getComponent(index).length();
        }
    }

    int getRunCount() {
        return starts.length;
    }

    /** The indexes are in the version that had the text. */
    Delta getSlice(int start, int end) {
        DeltaBuilder slice = Delta.builder();
        int found = Arrays.binarySearch(starts, start);
        for (int index = found >= 0 ? found : Math.max(0, -found - 2);
                index < starts.length && starts[index] < end;
                index++) {
            Component run = content.getComponent(index);
            int partStart = Math.max(0, start - starts[index]);
            int partEnd = Math.min(run.length(), end - starts[index]);
            if (partStart < partEnd) {
                slice.insert(run.text().substring(partStart, partEnd), run.attributes());
            }
        }
        return slice.build();
    }
}
