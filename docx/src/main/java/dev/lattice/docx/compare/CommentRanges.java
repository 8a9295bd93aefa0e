package dev.lattice.docx.compare;

import static dev.lattice.docx.compare.Alignment.NO_MATCH;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.comment.CommentThread;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Maps the threads of a returned draft to the version that has its changes as suggestions. */
public final class CommentRanges {
    private CommentRanges() {}

    /** A boundary in text without a match moves outwards to the nearest match, so a range covers a whole replacement. */
    public static List<CommentThread> mapThreads(
            List<CommentThread> threads, Delta fileContent, Delta versionContent, MemoryMeter meter) {
        var file = new Draft(fileContent, meter);
        var version = new Draft(versionContent, meter);
        int fileLength = file.text.length();
        int[] matches = new int[fileLength];
        Arrays.fill(matches, NO_MATCH);
        new TextMatcher(version, file, matches, meter).matchCharacters(listIndexes(version), listIndexes(file));

        int[] previousMatchEnds = new int[fileLength + 1];
        for (int index = 0; index < fileLength; index++) {
            previousMatchEnds[index + 1] = matches[index] == NO_MATCH ? previousMatchEnds[index] : matches[index] + 1;
        }
        int[] nextMatches = new int[fileLength + 1];
        nextMatches[fileLength] = version.text.length();
        for (int index = fileLength - 1; index >= 0; index--) {
            nextMatches[index] = matches[index] == NO_MATCH ? nextMatches[index + 1] : matches[index];
        }
        return threads.stream()
                .map(thread -> {
                    int first = thread.start();
                    int last = thread.end() - 1;
                    int start = first < fileLength && matches[first] != NO_MATCH
                            ? matches[first]
                            : previousMatchEnds[first];
                    int end = last < first ? start : matches[last] != NO_MATCH ? matches[last] + 1 : nextMatches[last];
                    return CommentThread.createThread(
                            thread.side(), start, end, thread.isResolved(), thread.comments());
                })
                .toList();
    }

    private static int[] listIndexes(Draft draft) {
        return IntStream.range(0, draft.text.length()).toArray();
    }
}
