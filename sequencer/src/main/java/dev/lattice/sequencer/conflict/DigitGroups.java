package dev.lattice.sequencer.conflict;

/** Joins the words of one value, such as {@code 1 000 000}, {@code 2027-03-15} and {@code 一百五十}. */
public final class DigitGroups {
    private static final int GROUP_LENGTH = 3;

    /** These join any two digits. A space or a fullwidth comma joins only groups of {@link #GROUP_LENGTH}. */
    private static final String FIELD_SEPARATORS = "-‐‑–/:٫٬．";

    private static final String IDEOGRAPHIC_NUMERALS = "〇零一二两三四五六七八九十百千万萬亿億兆壹贰貳叁參肆伍陆陸柒捌玖拾佰仟";

    private DigitGroups() {}

    public static boolean isIdeographicNumeral(char unit) {
        return IDEOGRAPHIC_NUMERALS.indexOf(unit) >= 0;
    }

    /** Returns whether {@code index} is at either side of a separator, or between two ideographic numerals. */
    static boolean isBetweenGroups(CharSequence text, int index) {
        return index > 0
                && index < text.length()
                && (isSeparator(text, index)
                        || isSeparator(text, index - 1)
                        || (isIdeographicNumeral(text.charAt(index - 1)) && isIdeographicNumeral(text.charAt(index))));
    }

    /** Returns the end toward {@code limit} of the value that {@code index} is between two groups of, or else {@code index}. */
    static int skipGroups(DocumentText text, int index, int limit) {
        int boundary = index;
        while (boundary != limit && isBetweenGroups(text, boundary)) {
            boundary = text.findBoundary(boundary + Integer.signum(limit - index), limit);
        }
        return boundary;
    }

    private static boolean isSeparator(CharSequence text, int index) {
        int earlierCount = countDigits(text, index - 1, -1);
        if (earlierCount == 0) {
            return false;
        }
        char unit = text.charAt(index);
        int laterCount = countDigits(text, index + 1, 1);
        return (Character.isSpaceChar(unit) || unit == '，')
                ? earlierCount <= GROUP_LENGTH && laterCount == GROUP_LENGTH
                : laterCount > 0 && FIELD_SEPARATORS.indexOf(unit) >= 0;
    }

    /** Counts up to one more than {@link #GROUP_LENGTH}. */
    private static int countDigits(CharSequence text, int firstIndex, int step) {
        int count = 0;
        for (int index = firstIndex;
                count <= GROUP_LENGTH && index >= 0 && index < text.length() && Character.isDigit(text.charAt(index));
                index += step) {
            count++;
        }
        return count;
    }
}
