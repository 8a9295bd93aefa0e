package dev.lattice.ot;

/** The bits of a set of the kinds of character that {@link AttributeScope} distinguishes. */
final class CharacterKinds {
    static final int NEWLINE = 1;
    static final int OBJECT = 2;
    static final int TEXT = 4;
    static final int ALL = NEWLINE | OBJECT | TEXT;

    private CharacterKinds() {}

    /** Returns the end of the newlines, or of the other characters, that {@code text} has from {@code start}. */
    static int findPieceEnd(String text, int start) {
        boolean isNewline = text.charAt(start) == '\n';
        int end = start + 1;
        while (end < text.length() && (text.charAt(end) == '\n') == isNewline) {
            end++;
        }
        return end;
    }

    static int getKinds(String text, int start, int end) {
        int kinds = 0;
        for (int index = start; index < end; index++) {
            kinds |= getKind(text.charAt(index));
        }
        return kinds;
    }

    static int getKind(char unit) {
        if (unit == '\n') {
            return NEWLINE;
        }
        return unit == Schema.OBJECT_CHARACTER ? OBJECT : TEXT;
    }
}
