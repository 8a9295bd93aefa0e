package dev.lattice.protocol.content;

import dev.lattice.ot.Component;
import dev.lattice.ot.Schema;
import dev.lattice.ot.SuggestionMark;
import java.util.List;

/** Indexes the runs of a line, so that a cross-reference to any range of them takes constant time. */
final class ReferencedLine {
    /** Without objects, and without text whose deletion is suggested. */
    private final StringBuilder text = new StringBuilder();

    /** Of each run in {@link #text}, and last its length. */
    private final int[] textOffsets;

    /** For each run, the first run from it that is the mark of a note, or the number of runs. */
    private final int[] nextNoteRuns;

    ReferencedLine(List<Component> runs) {
        textOffsets = new int[runs.size() + 1];
        nextNoteRuns = new int[runs.size() + 1];
        for (int index = 0; index < runs.size(); index++) {
            Component run = runs.get(index);
            if (!SuggestionMark.isDeleted(run.attributes())) {
                text.append(run.text().replace(String.valueOf(Schema.OBJECT_CHARACTER), ""));
            }
            textOffsets[index + 1] = text.length();
        }
        nextNoteRuns[runs.size()] = runs.size();
        for (int index = runs.size() - 1; index >= 0; index--) {
            boolean isNote =
                    ObjectKind.fromAttributes(runs.get(index).attributes()).isNote();
            nextNoteRuns[index] = isNote ? index : nextNoteRuns[index + 1];
        }
    }

    /** Returns the start of the text of the runs from {@code firstRun} to before {@code endRun}. */
    String getText(int firstRun, int endRun) {
        int start = textOffsets[firstRun];
        int end = Math.min(textOffsets[endRun], start + Layout.MAX_REFERENCE_TEXT_LENGTH);
        return text.substring(start, end > start && Character.isHighSurrogate(text.charAt(end - 1)) ? end - 1 : end);
    }

    /** Returns the first run from {@code firstRun} that is the mark of a note, or the number of runs. */
    int findNoteRun(int firstRun) {
        return nextNoteRuns[firstRun];
    }
}
