package dev.lattice.docx.model;

/**
 * @param styleName in lower case, or empty
 * @param outlineLevel from 0 for a top heading to 9 for body text
 * @param indentTwips where the first line or the others start, whichever is less
 */
public record ParagraphFormat(String styleName, int outlineLevel, Alignment alignment, int indentTwips) {
    public static final int BODY_LEVEL = 9;
    public static final ParagraphFormat PLAIN = new ParagraphFormat("", BODY_LEVEL, Alignment.DEFAULT, 0);

    /** {@code RIGHT} is the right of the page in either direction of writing. */
    public enum Alignment {
        DEFAULT,
        CENTER,
        RIGHT,
        JUSTIFY
    }
}
