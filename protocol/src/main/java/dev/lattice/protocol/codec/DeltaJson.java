package dev.lattice.protocol.codec;

import static dev.lattice.ot.InvalidDeltaException.createInvalidDelta;
import static dev.lattice.ot.InvalidDeltaException.createSchemaViolation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.InvalidDeltaException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Quill's JSON form of a delta, {@code {"ops": [...]}}. Reading throws {@link InvalidDeltaException} for anything but
 * a canonical delta with attributes of the schema.
 */
public final class DeltaJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private DeltaJson() {}

    public static ObjectNode toJson(Delta delta) {
        ObjectNode json = NODES.objectNode();
        ArrayNode operations = json.putArray("ops");
        delta.getComponents().forEach(component -> operations.add(toJson(component)));
        return json;
    }

    public static Delta fromJson(JsonNode json) {
        try (JsonParser parser = json.traverse()) {
            parser.nextToken();
            return readDelta(parser);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Writes a delta without building its whole tree. {@code generator} must come from an {@code ObjectMapper}. */
    public static void writeDelta(JsonGenerator generator, Delta delta) throws IOException {
        generator.writeStartObject();
        generator.writeArrayFieldStart("ops");
        for (Component component : delta.getComponents()) {
            generator.writeTree(toJson(component));
        }
        generator.writeEndArray();
        generator.writeEndObject();
    }

    /**
     * Like {@link #writeDelta}, and never holds a whole component. Returns the sum of the components' lengths.
     *
     * @param pieces passes the pieces of a {@link ChunkedDelta} to its argument
     */
    public static int writePieces(JsonGenerator generator, Consumer<Consumer<Component>> pieces) throws IOException {
        generator.writeStartObject();
        generator.writeArrayFieldStart("ops");
        var writer = new PieceWriter(generator);
        pieces.accept(writer::writePiece);
        writer.finishInsert();
        generator.writeEndArray();
        generator.writeEndObject();
        return writer.length;
    }

    /** Reads the delta that starts at the current token, and leaves {@code parser} at its last token. */
    public static Delta readDelta(JsonParser parser) throws IOException {
        return Delta.fromCanonical(readComponents(parser, true));
    }

    /** Like {@link #readDelta}, but merges adjacent inserts, and drops empty ones and empty attributes. */
    public static Delta readContent(JsonParser parser) throws IOException {
        DeltaBuilder content = Delta.builder();
        for (Component component : readComponents(parser, false)) {
            if (!component.isInsert()) {
                throw createInvalidDelta(
                        "Content must have only inserts, but has a component of kind=" + component.kind());
            }
            content.append(component);
        }
        return content.build();
    }

    private static List<Component> readComponents(JsonParser parser, boolean isStrict) throws IOException {
        if (!parser.isExpectedStartObjectToken()
                || !"ops".equals(parser.nextFieldName())
                || parser.nextToken() != JsonToken.START_ARRAY) {
            throw createInvalidDelta("A delta must be an object whose only field is the array \"ops\"");
        }
        var components = new ArrayList<Component>();
        for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
            DeltaCodec.requireComponentCount(index + 1L);
            try {
                readComponent(parser, isStrict).ifPresent(components::add);
            } catch (InvalidDeltaException exception) {
                throw new InvalidDeltaException(exception.getReason(), "ops[" + index + "]: " + exception.getMessage());
            }
        }
        if (parser.nextToken() != JsonToken.END_OBJECT) {
            throw createInvalidDelta("A delta must have no field other than \"ops\"");
        }
        return components;
    }

    /** Returns nothing for an empty insert, which only {@code isStrict} false admits. */
    private static Optional<Component> readComponent(JsonParser parser, boolean isStrict) throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw createInvalidDelta("A component must be an object");
        }
        Component component = null;
        boolean hasOperation = false;
        Attributes attributes = Attributes.NONE;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            if (field.equals("attributes") && attributes.isEmpty()) {
                attributes = readAttributes(parser, isStrict);
            } else if (!hasOperation) {
                hasOperation = true;
                boolean isEmptyInsert = field.equals("insert") && parser.getTextLength() == 0;
                component = isEmptyInsert && !isStrict ? null : readOperation(field, parser);
            } else {
                throw createFieldException();
            }
        }
        if (!hasOperation) {
            throw createFieldException();
        }
        return component == null
                ? Optional.empty()
                : Optional.of(new Component(component.kind(), component.length(), component.text(), attributes));
    }

    private static Component readOperation(String field, JsonParser parser) throws IOException {
        return switch (field) {
            case "retain" -> Component.retain(readLength(field, parser), Attributes.NONE);
            case "delete" -> Component.delete(readLength(field, parser));
            case "insert" -> Component.insert(readText(parser), Attributes.NONE);
            default -> throw createFieldException();
        };
    }

    private static int readLength(String field, JsonParser parser) throws IOException {
        if (!isInt(parser)) {
            throw createInvalidDelta("Field \"" + field + "\" must be a positive integer below 2^31");
        }
        return parser.getIntValue();
    }

    private static String readText(JsonParser parser) throws IOException {
        if (parser.hasToken(JsonToken.START_OBJECT)) {
            throw createSchemaViolation("The schema has no embeds: an object is U+FFFC with attributes");
        }
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw createInvalidDelta("Field \"insert\" must be a string");
        }
        return parser.getText();
    }

    private static Attributes readAttributes(JsonParser parser, boolean isStrict) throws IOException {
        Attributes.Builder builder = Attributes.NONE.toBuilder();
        if (parser.isExpectedStartObjectToken()) {
            var keys = new HashSet<String>();
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                builder.put(key, readAttributeValue(parser));
                if (!keys.add(key)) {
                    throw createInvalidDelta("Attribute key=" + key + " appears twice");
                }
            }
        }
        Attributes attributes = builder.build();
        boolean isObjectOrNull = parser.hasToken(JsonToken.END_OBJECT) || parser.hasToken(JsonToken.VALUE_NULL);
        if (attributes.isEmpty() && (isStrict || !isObjectOrNull)) {
            throw createInvalidDelta("Field \"attributes\" must be a non-empty object");
        }
        return attributes;
    }

    /** For a JSON type that no attribute has, returns the token, which {@link Attributes#with} then rejects. */
    private static @Nullable Object readAttributeValue(JsonParser parser) throws IOException {
        JsonToken token = parser.nextToken();
        if (isInt(parser)) {
            return parser.getIntValue();
        }
        return switch (token) {
            case VALUE_NULL -> null;
            case VALUE_TRUE -> true;
            case VALUE_STRING -> parser.getText();
            default -> token;
        };
    }

    private static boolean isInt(JsonParser parser) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT) && parser.getNumberType() == JsonParser.NumberType.INT;
    }

    private static InvalidDeltaException createFieldException() {
        return createInvalidDelta("A component must have exactly one of the fields \"retain\", \"insert\" and"
                + " \"delete\", optionally \"attributes\", and no other field");
    }

    private static ObjectNode toJson(Component component) {
        ObjectNode json = NODES.objectNode();
        switch (component.kind()) {
            case RETAIN -> json.put("retain", component.length());
            case INSERT -> json.put("insert", component.text());
            case DELETE -> json.put("delete", component.length());
        }
        if (!component.attributes().isEmpty()) {
            json.set("attributes", toJson(component.attributes()));
        }
        return json;
    }

    private static ObjectNode toJson(Attributes attributes) {
        ObjectNode json = NODES.objectNode();
        attributes.toMap().forEach((key, value) -> json.set(key, toJsonValue(value)));
        return json;
    }

    private static JsonNode toJsonValue(@Nullable Object value) {
        if (value instanceof String text) {
            return NODES.textNode(text);
        }
        if (value instanceof Integer number) {
            return NODES.numberNode(number);
        }
        return value == null ? NODES.nullNode() : NODES.booleanNode(true);
    }

    /** Joins the pieces of an insert in one JSON string. */
    private static final class PieceWriter {
        private final JsonGenerator generator;
        private @Nullable Component openInsert;
        private int length;

        PieceWriter(JsonGenerator generator) {
            this.generator = generator;
        }

        void writePiece(Component piece) {
            length += piece.length();
            try {
                if (openInsert == null || !ChunkedDelta.continuesComponent(openInsert, piece)) {
                    finishInsert();
                    startComponent(piece);
                }
                if (piece.isInsert()) {
                    char[] escaped = JsonStringEncoder.getInstance().quoteAsString(piece.text());
                    generator.writeRaw(escaped, 0, escaped.length);
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        void finishInsert() throws IOException {
            if (openInsert != null) {
                generator.writeRaw('"');
                if (!openInsert.attributes().isEmpty()) {
                    generator.writeFieldName("attributes");
                    generator.writeTree(toJson(openInsert.attributes()));
                }
                generator.writeEndObject();
                openInsert = null;
            }
        }

        private void startComponent(Component piece) throws IOException {
            if (piece.isInsert()) {
                generator.writeStartObject();
                generator.writeFieldName("insert");
                generator.writeRawValue("\"");
                openInsert = piece;
            } else {
                generator.writeTree(toJson(piece));
            }
        }
    }
}
