package dev.lattice.ot;

/** Makes imported text valid, by the rules of the SDK's {@code normalizeText}. */
public final class PlainText {
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private PlainText() {}

    /**
     * CRLF, CR, vertical tab and form feed become a newline, other C0 controls except tab are removed, and lone surrogates
     * become U+FFFD.
     */
    public static String normalizeText(String text) {
        var result = new StringBuilder(text.length());
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            index += text.startsWith("\r\n", index) ? 2 : Character.charCount(codePoint);
            if (codePoint >= '\n' && codePoint <= '\r') {
                result.append('\n');
            } else if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                result.appendCodePoint(REPLACEMENT_CHARACTER);
            } else if (codePoint >= ' ' || codePoint == '\t') {
                result.appendCodePoint(codePoint);
            }
        }
        return result.toString();
    }
}
