package dev.lattice.loadgen.position;

import java.util.ArrayList;
import java.util.List;

/**
 * The result of comparing a document with the runs that its typists typed.
 *
 * @param splitRuns the runs that the text does not hold in one piece
 * @param hasExpectedCharacters whether the text has each typed character as often as it was typed, and no other
 */
record RunCheck(int runCount, List<String> splitRuns, boolean hasExpectedCharacters) {
    /** Each element of {@code runsByTypist} is in the order of typing, which is also the order in {@code text}. */
    static RunCheck checkText(String text, List<List<String>> runsByTypist) {
        var splitRuns = new ArrayList<String>();
        var typedText = new StringBuilder();
        int runCount = 0;
        for (List<String> runs : runsByTypist) {
            int searchIndex = 0;
            for (String run : runs) {
                int index = text.indexOf(run, searchIndex);
                if (index < 0) {
                    splitRuns.add(run);
                } else {
                    searchIndex = index + run.length();
                }
                typedText.append(run);
                runCount++;
            }
        }
        return new RunCheck(runCount, splitRuns, sortCharacters(text).equals(sortCharacters(typedText.toString())));
    }

    private static List<Integer> sortCharacters(String text) {
        return text.chars().sorted().boxed().toList();
    }
}
