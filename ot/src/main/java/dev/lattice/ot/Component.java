package dev.lattice.ot;

/**
 * One step of a {@link Delta}.
 *
 * @param length in UTF-16 code units, positive
 * @param text empty unless this is an insert
 * @param attributes empty for a delete
 */
public record Component(Kind kind, int length, String text, Attributes attributes) {
    /** What a component does at its position. */
    public enum Kind {
        RETAIN,
        INSERT,
        DELETE
    }

    public Component {
        if (length <= 0) {
            throw InvalidDeltaException.createInvalidDelta(
                    "Component kind=" + kind + " has length=" + length + ", which must be positive");
        }
        if (text.length() != (kind == Kind.INSERT ? length : 0)) {
            throw InvalidDeltaException.createInvalidDelta(
                    "Component kind=" + kind + " with length=" + length + " has textLength=" + text.length());
        }
        if (kind == Kind.DELETE && !attributes.isEmpty()) {
            throw InvalidDeltaException.createInvalidDelta("Component kind=DELETE must not have attributes");
        }
    }

    public static Component retain(int length, Attributes attributes) {
        return new Component(Kind.RETAIN, length, "", attributes);
    }

    public static Component insert(String text, Attributes attributes) {
        return new Component(Kind.INSERT, text.length(), text, attributes);
    }

    public static Component delete(int length) {
        return new Component(Kind.DELETE, length, "", Attributes.NONE);
    }

    public boolean isRetain() {
        return kind == Kind.RETAIN;
    }

    public boolean isInsert() {
        return kind == Kind.INSERT;
    }

    public boolean isDelete() {
        return kind == Kind.DELETE;
    }

    boolean isPlainRetain() {
        return kind == Kind.RETAIN && attributes.isEmpty();
    }

    @Override
    public String toString() {
        String operation = switch (kind) {
            case RETAIN -> "r" + length;
            case INSERT -> "i\"" + text + "\"";
            case DELETE -> "d" + length;
        };
        return attributes.isEmpty() ? operation : operation + attributes;
    }
}
