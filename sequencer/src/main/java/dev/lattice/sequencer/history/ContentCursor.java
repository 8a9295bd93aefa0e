package dev.lattice.sequencer.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import java.util.List;

/** Reads a document's content from start to end, in pieces of any length. */
final class ContentCursor {
    private final List<Component> runs;
    private int runIndex;
    private int offset;

    ContentCursor(Delta content) {
        runs = content.getComponents();
    }

    boolean hasRemaining() {
        return runIndex < runs.size();
    }

    /** Returns the length of the text ahead that has the same attributes. */
    int getRunLength() {
        return runs.get(runIndex).length() - offset;
    }

    Attributes getAttributes() {
        return runs.get(runIndex).attributes();
    }

    /** {@code length} must not exceed {@link #getRunLength}. */
    Component readRun(int length) {
        Component run = runs.get(runIndex);
        String text = run.text().substring(offset, offset + length);
        offset += length;
        if (offset == run.length()) {
            runIndex++;
            offset = 0;
        }
        return Component.insert(text, run.attributes());
    }

    Delta readSlice(int length) {
        DeltaBuilder slice = Delta.builder();
        int remainingLength = length;
        while (remainingLength > 0) {
            Component run = readRun(Math.min(remainingLength, getRunLength()));
            slice.append(run);
            remainingLength -= run.length();
        }
        return slice.build();
    }
}
