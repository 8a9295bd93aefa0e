package dev.lattice.ot;

/**
 * The one definition of a word, for redlines, conflicts and the editor's comparisons; see test-vectors/words.json. A word is a run of
 * letters and digits, with inner punctuation as in {@code 1,000.50} and {@code Buyer's}, or a number in groups, as in {@code 1 000 000}
 * and {@code 2027-03-15}. Any other character, including an ideograph that is no numeral, is a word by itself. Unlike a {@code
 * BreakIterator}, this answers for any index in constant time.
 */
public final class WordBoundaries {
    /** {@link #isBoundary} reads at most this many UTF-16 code units on each side. */
    public static final int CONTEXT_LENGTH = 5;

    private static final String DIGIT_SEPARATORS = "-/:";
    private static final String GROUP_SPACES = " \u00A0\u2009\u202F";
    private static final int GROUP_LENGTH = 3;
    private static final String IDEOGRAPHIC_NUMERALS = "〇零一二三四五六七八九十百千万萬亿億两兩";
    private static final String INNER_PUNCTUATION = ".,'’\u066B\u066C";
    private static final int ZERO_WIDTH_JOINER = 0x200D;

    private WordBoundaries() {}

    public static boolean isBoundary(CharSequence text, int index) {
        if (index == 0 || index == text.length()) {
            return true;
        }
        if (isAsciiLetter(text.charAt(index - 1)) && isAsciiLetter(text.charAt(index))) {
            return false;
        }
        int previous = Character.codePointBefore(text, index);
        int next = Character.codePointAt(text, index);
        if (previous == '\n' || next == '\n') {
            return true;
        }
        if (Character.isLowSurrogate(text.charAt(index)) || isExtension(next) || previous == ZERO_WIDTH_JOINER) {
            return false;
        }
        boolean continuesFromLeft = isWordPart(previous) || isInnerPunctuation(text, index - 1);
        return !continuesFromLeft || !(isWordPart(next) || isInnerPunctuation(text, index));
    }

    private static boolean isAsciiLetter(char unit) {
        return (unit >= 'a' && unit <= 'z') || (unit >= 'A' && unit <= 'Z');
    }

    /** Counts the digits beside {@code index} in the direction of {@code step}, up to one more than a group has. */
    private static int countDigits(CharSequence text, int index, int step) {
        int count = 0;
        while (count <= GROUP_LENGTH && isDigit(text, index + step * (count + 1))) {
            count++;
        }
        return count;
    }

    private static boolean isDigit(CharSequence text, int index) {
        return index >= 0 && index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }

    private static boolean isInnerPunctuation(CharSequence text, int index) {
        char unit = text.charAt(index);
        if (isDigit(text, index - 1) && isDigit(text, index + 1)) {
            if (DIGIT_SEPARATORS.indexOf(unit) >= 0) {
                return true;
            }
            if (GROUP_SPACES.indexOf(unit) >= 0) {
                return countDigits(text, index, 1) == GROUP_LENGTH && countDigits(text, index, -1) <= GROUP_LENGTH;
            }
        }
        return INNER_PUNCTUATION.indexOf(unit) >= 0
                && index > 0
                && index + 1 < text.length()
                && isWordPart(Character.codePointBefore(text, index))
                && isWordPart(Character.codePointAt(text, index + 1));
    }

    private static boolean isWordPart(int codePoint) {
        boolean isFlagHalf = codePoint >= 0x1F1E6 && codePoint <= 0x1F1FF;
        return (Character.isLetterOrDigit(codePoint) && !Character.isIdeographic(codePoint))
                || isExtension(codePoint)
                || isFlagHalf
                || IDEOGRAPHIC_NUMERALS.indexOf(codePoint) >= 0;
    }

    /** Returns whether {@code codePoint} modifies the character before it. */
    private static boolean isExtension(int codePoint) {
        int type = Character.getType(codePoint);
        boolean isSkinTone = codePoint >= 0x1F3FB && codePoint <= 0x1F3FF;
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || type == Character.ENCLOSING_MARK
                || codePoint == ZERO_WIDTH_JOINER
                || isSkinTone;
    }
}
