package dev.lattice.coordination.zookeeper;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The encoding of stored records and control messages. Unknown fields are ignored, so adjacent releases can mix. */
final class Json {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private Json() {}

    static byte[] encodeValue(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot encode type=" + value.getClass(), exception);
        }
    }

    static <T> T decodeValue(byte[] json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot decode JSON as type=" + type.getSimpleName(), exception);
        }
    }
}
