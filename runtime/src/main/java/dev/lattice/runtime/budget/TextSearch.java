package dev.lattice.runtime.budget;

import java.util.function.IntPredicate;

/**
 * Metered substring search in linear time (Knuth-Morris-Pratt). {@link String#indexOf(String)} and {@link String#contains}
 * take quadratic time on repetitive text and have no safepoint, so one call on users' text can stop every thread.
 */
public final class TextSearch {
    private TextSearch() {}

    /** Returns the first index of {@code pattern} in {@code text}, or -1. */
    public static int findFirstIndex(String text, String pattern, CostMeter meter) {
        int[] firstIndex = {-1};
        visitMatches(text, pattern, meter, index -> {
            firstIndex[0] = index;
            return false;
        });
        return firstIndex[0];
    }

    public static boolean containsText(String text, String pattern, CostMeter meter) {
        return findFirstIndex(text, pattern, meter) >= 0;
    }

    /** Passes each index of {@code pattern} in {@code text} to {@code visitor} until it returns false. Matches may overlap. */
    public static void visitMatches(String text, String pattern, CostMeter meter, IntPredicate visitor) {
        if (pattern.length() > text.length()) {
            meter.addCost(1);
            return;
        }
        meter.addScanCost((long) text.length() + pattern.length());
        long tableBytes = (long) Integer.BYTES * pattern.length();
        meter.addBytes(tableBytes);
        try {
            int[] borderLengths = computeBorderLengths(pattern);
            int matchedLength = 0;
            for (int index = 0; index <= text.length(); index++) {
                if (matchedLength == pattern.length()) {
                    if (!visitor.test(index - matchedLength)) {
                        return;
                    }
                    matchedLength = borderLengths[matchedLength];
                }
                if (index < text.length()) {
                    matchedLength = extendMatch(pattern, borderLengths, matchedLength, text.charAt(index));
                }
            }
        } finally {
            meter.releaseBytes(tableBytes);
        }
    }

    /** Element {@code n} is the length of the longest proper prefix of the first {@code n} characters that is their suffix too. */
    private static int[] computeBorderLengths(String pattern) {
        var borderLengths = new int[pattern.length() + 1];
        borderLengths[0] = -1;
        for (int index = 0; index < pattern.length(); index++) {
            borderLengths[index + 1] = extendMatch(pattern, borderLengths, borderLengths[index], pattern.charAt(index));
        }
        return borderLengths;
    }

    private static int extendMatch(String pattern, int[] borderLengths, int matchedLength, char next) {
        int length = matchedLength;
        while (length >= 0 && pattern.charAt(length) != next) {
            length = borderLengths[length];
        }
        return length + 1;
    }
}
