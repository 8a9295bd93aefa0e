package dev.lattice.protocol.content;

import dev.lattice.ot.Attributes;

/** What a character stands for. If it has the attributes of several kinds, the first kind applies. */
public enum ObjectKind {
    FOOTNOTE("footnote"),
    ENDNOTE("endnote"),
    REFERENCE("ref"),
    IMAGE("image"),
    BREAK("break"),
    TEXT("");

    private static final ObjectKind[] KINDS = values();

    private final String key;

    ObjectKind(String key) {
        this.key = key;
    }

    public static ObjectKind fromAttributes(Attributes attributes) {
        for (ObjectKind kind : KINDS) {
            if (attributes.hasValue(kind.key)) {
                return kind;
            }
        }
        return TEXT;
    }

    public boolean isNote() {
        return this == FOOTNOTE || this == ENDNOTE;
    }

    /** Returns the attribute that makes a character this kind of object. */
    public String getKey() {
        return key;
    }
}
