package dev.lattice.ot;

import java.util.List;
import java.util.Locale;

/** The attribute allowlist of the schema, in ascending order of name. Mutually exclusive formats share one key. */
enum AttributeKey {
    ALIGN(true, "center", "right", "justify"),
    BLOCK(true, "h1", "h2", "h3", "h4", "h5", "h6", "quote", "ordered", "bullet"),
    BOLD(false, true),
    INDENT(true, 1, 2, 3, 4, 5, 6, 7, 8),
    ITALIC(false, true),
    LINK(false),
    SCRIPT(false, "sub", "super"),
    STRIKE(false, true),
    UNDERLINE(false, true);

    static final List<AttributeKey> ALL = List.of(values());

    private static final int MAX_REPORTED_NAME_LENGTH = 32;

    final String wireName = name().toLowerCase(Locale.ROOT);
    final boolean isLineAttribute;

    /** The schema version that introduced the key. */
    final int schemaVersion = Schema.INITIAL_VERSION;

    /** Empty for {@link #LINK}, whose values are not enumerable. */
    @SuppressWarnings("ImmutableEnumChecker") // List.of of strings, integers and booleans.
    final List<Object> allowedValues;

    AttributeKey(boolean isLineAttribute, Object... allowedValues) {
        this.isLineAttribute = isLineAttribute;
        this.allowedValues = List.of(allowedValues);
    }

    static AttributeKey fromWireName(String wireName) {
        for (AttributeKey key : ALL) {
            if (key.wireName.equals(wireName)) {
                return key;
            }
        }
        String printableName = wireName.substring(0, Math.min(wireName.length(), MAX_REPORTED_NAME_LENGTH))
                .replaceAll("[^\\w-]", "?");
        throw InvalidDeltaException.createSchemaViolation(
                "Attribute key=" + printableName + " is not in schema version " + Schema.VERSION);
    }
}
