package dev.lattice.docx.compare;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** One side of a comparison, by character. */
final class Draft {
    /** The ID of the story that is no note. */
    static final String BODY = "";

    /** Of this class, of the matches and of the tokens. */
    private static final int BYTES_PER_CHARACTER = 48;

    final String text;
    final Attributes[] attributes;
    final Layout layout;

    /** With the length as the last element. */
    private final int[] lineStarts;

    private final Map<String, int[]> stories = new HashMap<>();

    Draft(Delta content, MemoryMeter meter) {
        meter.addBytes((long) BYTES_PER_CHARACTER * content.getInsertedLength());
        text = content.getInsertedText();
        attributes = new Attributes[text.length()];
        int index = 0;
        for (Component run : content.getComponents()) {
            Arrays.fill(attributes, index, index + run.length(), run.attributes());
            index += run.length();
        }
        layout = new Layout(content.getComponents(), meter::addBytes);
        lineStarts = IntStream.rangeClosed(0, text.length())
                .filter(start -> start == 0 || text.charAt(start - 1) == '\n')
                .toArray();
        Map<String, IntStream.Builder> builders = new HashMap<>();
        layout.visitBlocks(block -> block.visitLines(line -> {
            String story = layout.findNote(line.getNoteId()).isPresent() ? line.getNoteId() : BODY;
            streamIndexes(line).forEach(builders.computeIfAbsent(story, id -> IntStream.builder()));
        }));
        builders.forEach(
                (id, builder) -> stories.put(id, builder.build().sorted().toArray()));
    }

    /** Returns the indexes of the displayed characters of the body or of a note. */
    int[] getStory(String id) {
        return stories.getOrDefault(id, new int[0]);
    }

    IntStream streamIndexes(Line line) {
        return IntStream.range(lineStarts[line.index()], lineStarts[line.index() + 1]);
    }

    int findLineIndex(int index) {
        int found = Arrays.binarySearch(lineStarts, index);
        return found >= 0 ? found : -found - 2;
    }

    int findNewlineIndex(int index) {
        return lineStarts[findLineIndex(index) + 1] - 1;
    }

    boolean isNewline(int index) {
        return text.charAt(index) == '\n';
    }
}
