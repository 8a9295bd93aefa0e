package dev.lattice.ot;

/** The bits of a set of the kinds of character that {@link AttributeScope} distinguishes. */
final class CharacterKinds {
    static final int NEWLINE = 1;
    static final int OBJECT = 2;
    static final int TEXT = 4;
    static final int ALL = NEWLINE | OBJECT | TEXT;

    private CharacterKinds() {}

    static int getKind(char unit) {
        if (unit == '\n') {
            return NEWLINE;
        }
        return unit == Schema.OBJECT_CHARACTER ? OBJECT : TEXT;
    }
}
