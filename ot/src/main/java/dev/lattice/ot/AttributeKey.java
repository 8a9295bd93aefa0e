package dev.lattice.ot;

import static dev.lattice.ot.InvalidDeltaException.createSchemaViolation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row of schema.txt, the attribute allowlist.
 *
 * @param name ends in a colon if an ID follows it
 * @param valueDescription completes the message for an invalid value
 */
record AttributeKey(
        String name, int schemaVersion, AttributeScope scope, Predicate<Object> isValidValue, String valueDescription) {
    private static final int MAX_REPORTED_NAME_LENGTH = 32;
    private static final int MAX_ID_LENGTH = 32;
    private static final String ID_EXPRESSION = "[\\w-]{1," + MAX_ID_LENGTH + "}";
    private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");
    private static final Map<String, AttributeKey> KEYS = loadKeys();

    static @Nullable AttributeKey findKey(String wireName) {
        int idIndex = wireName.indexOf(':') + 1;
        if (idIndex == 0) {
            return KEYS.get(wireName);
        }
        return isId(wireName, idIndex) ? KEYS.get(wireName.substring(0, idIndex)) : null;
    }

    /** Matches {@link #ID_EXPRESSION} from {@code start}. A matcher for each key would be most of the cost of parsing a mark. */
    private static boolean isId(String text, int start) {
        for (int index = start; index < text.length(); index++) {
            char unit = text.charAt(index);
            if (unit != '_' && unit != '-' && (unit >= 0x80 || !Character.isLetterOrDigit(unit))) {
                return false;
            }
        }
        return text.length() > start && text.length() - start <= MAX_ID_LENGTH;
    }

    /** @throws InvalidDeltaException if the schema does not have the key */
    static AttributeKey fromWireName(String wireName) {
        AttributeKey key = findKey(wireName);
        if (key != null) {
            return key;
        }
        String printableName = wireName.substring(0, Math.min(wireName.length(), MAX_REPORTED_NAME_LENGTH))
                .replaceAll("[^\\w:-]", "?");
        throw createSchemaViolation("Attribute key=" + printableName + " is not in schema version " + Schema.VERSION);
    }

    /** @throws InvalidDeltaException if the schema does not allow {@code value} */
    void validateValue(Object value) {
        if (!isValidValue.test(value)) {
            throw createSchemaViolation(
                    "The value of attribute key=" + name + " must be " + valueDescription + ", or null");
        }
        if (value instanceof String text) {
            Schema.requireWellFormed(text);
        }
    }

    /** Returns the valid value whose text is {@code text}, or null. */
    @Nullable
    Object parseValue(String text) {
        if (text.isEmpty()) {
            return null;
        }
        Object value = isValidValue.test(text)
                ? text
                : text.equals("true") ? true : INTEGER.matcher(text).matches() ? Integer.valueOf(text) : text;
        return isValidValue.test(value) ? value : null;
    }

    private static Map<String, AttributeKey> loadKeys() {
        try (InputStream file = Objects.requireNonNull(AttributeKey.class.getResourceAsStream("schema.txt"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(row -> !row.isBlank() && !row.startsWith("#"))
                    .map(row -> parseRow(List.of(row.split(" +", -1))))
                    .collect(Collectors.toMap(AttributeKey::name, key -> key));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static AttributeKey parseRow(List<String> columns) {
        String name = columns.get(0);
        int version = Integer.parseInt(columns.get(1));
        AttributeScope scope = AttributeScope.fromWireName(columns.get(2));
        List<String> arguments = columns.subList(4, columns.size());
        return switch (columns.get(3)) {
            case "flag" -> new AttributeKey(name, version, scope, Boolean.TRUE::equals, "true");
            case "enum" -> new AttributeKey(name, version, scope, arguments::contains, "one of " + arguments);
            case "integer" -> {
                int min = Integer.parseInt(arguments.get(0));
                int max = Integer.parseInt(arguments.get(1));
                yield new AttributeKey(
                        name,
                        version,
                        scope,
                        value -> value instanceof Integer number && number >= min && number <= max,
                        "an integer from " + min + " to " + max);
            }
            case "text" -> {
                int maxLength = Integer.parseInt(arguments.get(0));
                Pattern pattern = Pattern.compile(arguments.get(1).replace("ID", ID_EXPRESSION));
                yield new AttributeKey(
                        name,
                        version,
                        scope,
                        value -> value instanceof String text
                                && text.length() <= maxLength
                                && pattern.matcher(text).matches(),
                        String.join(" ", arguments.subList(3, arguments.size())) + ", of up to " + maxLength
                                + " characters");
            }
            default -> throw new IllegalStateException("schema.txt has the unknown value type=" + columns.get(3));
        };
    }
}
