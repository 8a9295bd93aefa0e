package dev.lattice.ot;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes imported text valid, by the rules of the SDK's {@code normalizeText}. */
public final class PlainText {
    public static final char ESCAPE = 0x1B;
    public static final int MAX_TERMINAL_CODE_LENGTH = 67;

    private static final Pattern TERMINAL_CODE = Pattern.compile("\\e(?:\\[[0-?]{0,64}[@-~]|\\(B)");
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private PlainText() {}

    /**
     * CRLF, CR, vertical tab and form feed become a newline, other C0 controls except tab are removed, as are a terminal's
     * color and cursor codes, and lone surrogates become U+FFFD.
     */
    public static String normalizeText(String text) {
        var result = new StringBuilder(text.length());
        Matcher terminalCode = TERMINAL_CODE.matcher(text);
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            index += text.startsWith("\r\n", index) ? 2 : Character.charCount(codePoint);
            if (codePoint == ESCAPE
                    && terminalCode.region(index - 1, text.length()).lookingAt()) {
                index = terminalCode.end();
            } else if (codePoint >= '\n' && codePoint <= '\r') {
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
