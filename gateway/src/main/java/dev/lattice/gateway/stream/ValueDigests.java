package dev.lattice.gateway.stream;

import dev.lattice.ot.Attributes;
import dev.lattice.protocol.codec.Sha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Attributes with a digest in place of each long value, so that an image takes no more memory than a link.
 *
 * @param digestsByKey never modified. A null value removes its key
 */
record ValueDigests(Map<String, @Nullable Object> digestsByKey) {
    static final ValueDigests NONE = new ValueDigests(Map.of());

    /** A node of the map, with its key and value. */
    private static final int BYTES_PER_KEY = 160;

    private static final int MAX_VERBATIM_LENGTH = 64;

    static ValueDigests fromAttributes(Attributes attributes) {
        if (attributes.isEmpty()) {
            return NONE;
        }
        Map<String, @Nullable Object> digests = new HashMap<>();
        attributes.forEach((key, value) -> digests.put(key, value == null ? null : computeDigest(value)));
        return new ValueDigests(digests);
    }

    /** Returns an object that equals the digest of another value only if the values are equal. */
    static Object computeDigest(Object value) {
        return value instanceof String text && text.length() > MAX_VERBATIM_LENGTH
                ? ByteBuffer.wrap(Sha256.createDigest().digest(text.getBytes(StandardCharsets.UTF_8)))
                : value;
    }

    /** Applies {@code later} on top of these. Without {@code keepNull}, its null values remove their keys. */
    ValueDigests compose(ValueDigests later, boolean keepNull) {
        if (keepNull && digestsByKey.isEmpty()) {
            return later;
        }
        Map<String, @Nullable Object> result = new HashMap<>(digestsByKey);
        result.putAll(later.digestsByKey);
        result.values().removeIf(digest -> digest == null && !keepNull);
        return new ValueDigests(result);
    }

    long estimateBytes() {
        return (digestsByKey.size() + 1L) * BYTES_PER_KEY;
    }
}
