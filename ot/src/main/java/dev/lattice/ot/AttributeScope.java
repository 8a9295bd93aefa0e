package dev.lattice.ot;

import java.util.Locale;

/** The characters on which an attribute is valid. */
public enum AttributeScope {
    INLINE(CharacterKinds.TEXT | CharacterKinds.OBJECT),
    LINE(CharacterKinds.NEWLINE),
    /** Describes the whole document, and is read only from its final newline. */
    DOCUMENT(CharacterKinds.NEWLINE),
    /** Valid only on {@link Schema#OBJECT_CHARACTER}. */
    OBJECT(CharacterKinds.OBJECT),
    ANY(CharacterKinds.ALL);

    final int allowedKinds;

    AttributeScope(int allowedKinds) {
        this.allowedKinds = allowedKinds;
    }

    /** @throws InvalidDeltaException if the schema does not have {@code key} */
    public static AttributeScope fromKey(String key) {
        return AttributeKey.fromWireName(key).scope();
    }

    static AttributeScope fromWireName(String wireName) {
        return valueOf(wireName.toUpperCase(Locale.ROOT));
    }
}
