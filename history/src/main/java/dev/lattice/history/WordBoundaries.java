package dev.lattice.history;

/**
 * Where a redline or a conflict may begin or end a change. A word is a run of letters and digits, with inner punctuation as in {@code
 * 1,000.50} and {@code Buyer's}. Any other character, including an ideograph, is a word by itself. Unlike a {@code
 * BreakIterator}, this answers for any index in constant time.
 */
public final class WordBoundaries {
    private static final String INNER_PUNCTUATION = ".,'’";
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

    private static boolean isInnerPunctuation(CharSequence text, int index) {
        return INNER_PUNCTUATION.indexOf(text.charAt(index)) >= 0
                && index > 0
                && index + 1 < text.length()
                && isWordPart(Character.codePointBefore(text, index))
                && isWordPart(Character.codePointAt(text, index + 1));
    }

    private static boolean isWordPart(int codePoint) {
        boolean isFlagHalf = codePoint >= 0x1F1E6 && codePoint <= 0x1F1FF;
        return (Character.isLetterOrDigit(codePoint) && !Character.isIdeographic(codePoint))
                || isExtension(codePoint)
                || isFlagHalf;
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
