package dev.lattice.protocol.content;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Numbers the lines of a document in order: 1, 1.1, (a), (i), (A), (I), (1), (a), (i) by indent. A level 1 heading restarts
 * the numbering, and a skipped level counts as 1. The editor's clause-numbers.ts implements the same rule.
 */
public final class ClauseCounter {
    private static final List<String> ROMAN_DIGITS =
            List.of("m", "cm", "d", "cd", "c", "xc", "l", "xl", "x", "ix", "v", "iv", "i");
    private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
    private static final int LETTER_COUNT = 26;
    private static final int SUBCLAUSE_FORMAT_COUNT = 5;

    private final List<Integer> counters = new ArrayList<>();

    /** Counts the next line, and returns its clause number, its bullet or the empty string. */
    public String createMarker(String block, int indent) {
        if (block.equals("h1")) {
            counters.clear();
        }
        if (!block.equals("ordered")) {
            return block.equals("bullet") ? "•" : "";
        }
        int count = indent < counters.size() ? counters.get(indent) + 1 : 1;
        while (counters.size() < indent) {
            counters.add(1);
        }
        counters.subList(indent, counters.size()).clear();
        counters.add(count);
        return switch (indent) {
            case 0 -> Integer.toString(count);
            case 1 -> counters.get(0) + "." + count;
            default -> "(" + formatSubclause(indent - 2, count) + ")";
        };
    }

    private static String formatSubclause(int level, int count) {
        return switch (level % SUBCLAUSE_FORMAT_COUNT) {
            case 0 -> formatLetters(count);
            case 1 -> formatRoman(count);
            case 2 -> formatLetters(count).toUpperCase(Locale.ROOT);
            case 3 -> formatRoman(count).toUpperCase(Locale.ROOT);
            default -> Integer.toString(count);
        };
    }

    /** Counts a to z, then aa, ab and so on. */
    private static String formatLetters(int count) {
        return count == 0 ? "" : formatLetters((count - 1) / LETTER_COUNT) + (char) ('a' + (count - 1) % LETTER_COUNT);
    }

    public static String formatRoman(int count) {
        var numeral = new StringBuilder();
        int remainder = count;
        for (int index = 0; index < ROMAN_VALUES.length; index++) {
            numeral.append(ROMAN_DIGITS.get(index).repeat(remainder / ROMAN_VALUES[index]));
            remainder %= ROMAN_VALUES[index];
        }
        return numeral.toString();
    }
}
