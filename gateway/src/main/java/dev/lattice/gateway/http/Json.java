package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads request bodies and writes response bodies as streams, so that no input is expanded into a tree. */
public final class Json {
    private static final int MAX_NESTING_DEPTH = 16;
    private static final int MAX_FIELD_NAME_LENGTH = 256;
    private static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNameLength(MAX_FIELD_NAME_LENGTH)
                    .maxStringLength(DocumentRoutes.MAX_CREATE_BODY_BYTES)
                    .build())
            .build());

    /** Writes the fields of an object. */
    @FunctionalInterface
    public interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    /** Reads the value at the parser's current token, through its last token. */
    @FunctionalInterface
    public interface FieldReader {
        void readField(String name, JsonParser parser) throws IOException;
    }

    private Json() {}

    public static byte[] writeObject(FieldWriter fields) {
        var output = new ByteArrayOutputStream();
        writeObject(fields, output);
        return output.toByteArray();
    }

    static void writeObject(FieldWriter fields, OutputStream output) {
        try (JsonGenerator json = MAPPER.createGenerator(output)) {
            json.writeStartObject();
            fields.writeFields(json);
            json.writeEndObject();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Passes each field of the object in {@code body} to {@code reader}, or throws {@code MALFORMED_REQUEST}. */
    public static void readObject(ByteChunks body, FieldReader reader) {
        try (JsonParser parser = MAPPER.createParser(body.openStream())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw createMalformed("The body must be a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                reader.readField(name, parser);
            }
            if (parser.nextToken() != null) {
                throw createMalformed("The body has data after its JSON object");
            }
        } catch (JsonProcessingException exception) {
            throw createMalformed("Invalid JSON: " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw createMalformed("Invalid JSON encoding: " + exception.getMessage());
        }
    }

    public static String readString(String name, JsonParser parser) throws IOException {
        requireString(name, parser);
        return parser.getText();
    }

    static void requireString(String name, JsonParser parser) {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw createMalformed("Field " + name + " must be a string");
        }
    }

    static boolean readBoolean(String name, JsonParser parser) throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw createMalformed("Field " + name + " must be true or false");
        }
        return parser.getBooleanValue();
    }

    public static long readPositiveLong(String name, JsonParser parser) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT) || parser.getLongValue() < 1) {
            throw createMalformed("Field " + name + " must be a positive integer");
        }
        return parser.getLongValue();
    }

    /** Reads an object that has exactly the fields {@code names}, and returns their values in that order. */
    public static List<Long> readPositiveLongs(ByteChunks body, List<String> names) {
        Map<String, Long> values = new HashMap<>();
        readObject(body, (name, parser) -> {
            if (!names.contains(name)) {
                throw createMalformed("Unknown field " + name);
            }
            values.put(name, readPositiveLong(name, parser));
        });
        if (values.size() < names.size()) {
            throw createMalformed("The body needs the fields " + String.join(", ", names));
        }
        return names.stream().map(values::get).toList();
    }

    public static RefusalException createMalformed(String message) {
        return new RefusalException(ErrorCode.MALFORMED_REQUEST, message);
    }
}
