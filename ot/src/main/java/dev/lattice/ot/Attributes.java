package dev.lattice.ot;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of formats, which holds only keys and values of the schema. A null value removes its key.
 *
 * <p>Instances are interned in a fixed-size cache, so equal sets are usually, but not always, one object.
 */
public final class Attributes {
    private static final int BITS_PER_KEY = 4;
    private static final long KEY_MASK = (1 << BITS_PER_KEY) - 1;
    private static final int CODE_ABSENT = 0;
    private static final int CODE_NULL = 1;
    private static final int CODE_FIRST_VALUE = 2;
    private static final int CACHE_INDEX_BITS = 12;

    // Unsynchronized: all fields of an instance are final, and a lost update only costs an allocation.
    private static final Attributes[] CACHE = new Attributes[1 << CACHE_INDEX_BITS];

    public static final Attributes NONE = new Attributes(0, null);

    /** One code for each {@link AttributeKey}. */
    private final long codes;

    private final @Nullable String link;
    private final int checksum;
    private final int formatBytes;
    private final int schemaVersion;
    private final boolean hasNullValue;
    private final boolean setsLineAttribute;
    private final boolean setsInlineAttribute;

    private Attributes(long codes, @Nullable String link) {
        this.codes = codes;
        this.link = link;
        var text = new StringBuilder();
        boolean foundNull = false;
        boolean foundLine = false;
        boolean foundInline = false;
        int version = Schema.INITIAL_VERSION;
        for (AttributeKey key : AttributeKey.ALL) {
            int code = getCode(codes, key);
            if (code != CODE_ABSENT) {
                text.append(key.wireName).append('=').append(getValue(key)).append(';');
                foundNull |= code == CODE_NULL;
                version = Math.max(version, key.schemaVersion);
                foundLine |= code != CODE_NULL && key.isLineAttribute;
                foundInline |= code != CODE_NULL && !key.isLineAttribute;
            }
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        checksum = bytes.length == 0 ? 0 : Checksums.computeFnv1a(bytes);
        formatBytes = Schema.FORMAT_BYTES_PER_RUN + bytes.length;
        schemaVersion = version;
        hasNullValue = foundNull;
        setsLineAttribute = foundLine;
        setsInlineAttribute = foundInline;
    }

    /** Returns a set of one attribute. See {@link #with}. */
    public static Attributes of(String key, @Nullable Object value) {
        return NONE.with(key, value);
    }

    /**
     * Returns this set with {@code key} mapped to {@code value}: true, a string, an {@code Integer} or null.
     *
     * @throws InvalidDeltaException if the schema does not allow the key or the value
     */
    public Attributes with(String key, @Nullable Object value) {
        AttributeKey schemaKey = AttributeKey.fromWireName(key);
        if (value == null) {
            return intern(setCode(codes, schemaKey, CODE_NULL), link);
        }
        if (schemaKey == AttributeKey.LINK) {
            return intern(setCode(codes, schemaKey, CODE_FIRST_VALUE), Schema.validateLink(value));
        }
        int valueIndex = schemaKey.allowedValues.indexOf(value);
        if (valueIndex < 0) {
            throw InvalidDeltaException.createSchemaViolation(
                    "The value of attribute key=" + key + " must be null or one of " + schemaKey.allowedValues);
        }
        return intern(setCode(codes, schemaKey, CODE_FIRST_VALUE + valueIndex), link);
    }

    public boolean isEmpty() {
        return codes == 0;
    }

    /** Returns a new map in ascending key order. */
    public SortedMap<String, @Nullable Object> toMap() {
        var map = new TreeMap<String, @Nullable Object>();
        for (AttributeKey key : AttributeKey.ALL) {
            if (getCode(codes, key) != CODE_ABSENT) {
                map.put(key.wireName, getValue(key));
            }
        }
        return map;
    }

    /** Applies {@code later} on top of this set. Without {@code keepNull}, its null values remove their keys. */
    Attributes compose(Attributes later, boolean keepNull) {
        if (later.isEmpty()) {
            return this;
        }
        long result = codes;
        for (AttributeKey key : AttributeKey.ALL) {
            int code = getCode(later.codes, key);
            if (code != CODE_ABSENT) {
                result = setCode(result, key, code == CODE_NULL && !keepNull ? CODE_ABSENT : code);
            }
        }
        return intern(result, later.link != null ? later.link : link);
    }

    /** Returns this set without the keys of {@code other}. */
    Attributes removeKeysOf(Attributes other) {
        if (isEmpty() || other.isEmpty()) {
            return this;
        }
        long result = codes;
        for (AttributeKey key : AttributeKey.ALL) {
            if (getCode(other.codes, key) != CODE_ABSENT) {
                result = setCode(result, key, CODE_ABSENT);
            }
        }
        return intern(result, link);
    }

    /** Returns the change that restores {@code base} after this change was applied to it. */
    Attributes invert(Attributes base) {
        long result = 0;
        for (AttributeKey key : AttributeKey.ALL) {
            if (getCode(codes, key) == CODE_ABSENT) {
                continue;
            }
            int baseCode = getCode(base.codes, key);
            if (baseCode == CODE_ABSENT) {
                result = setCode(result, key, CODE_NULL);
            } else if (!Objects.equals(getValue(key), base.getValue(key))) {
                result = setCode(result, key, baseCode);
            }
        }
        return intern(result, base.link);
    }

    /** Returns the term that each code unit with these attributes adds to the document checksum. */
    int getChecksum() {
        return checksum;
    }

    /** Returns the lowest schema version that has all these keys. */
    int getSchemaVersion() {
        return schemaVersion;
    }

    /** Returns what one run with these attributes counts toward {@link Schema#MAX_FORMAT_BYTES}. */
    public int getFormatBytes() {
        return formatBytes;
    }

    boolean hasNullValue() {
        return hasNullValue;
    }

    boolean setsLineAttribute() {
        return setsLineAttribute;
    }

    /** Returns whether it sets or removes a line attribute. */
    boolean hasLineAttribute() {
        for (AttributeKey key : AttributeKey.ALL) {
            if (key.isLineAttribute && getCode(codes, key) != CODE_ABSENT) {
                return true;
            }
        }
        return false;
    }

    boolean setsInlineAttribute() {
        return setsInlineAttribute;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Attributes that && that.matches(codes, link));
    }

    @Override
    public int hashCode() {
        return computeHash(codes, link);
    }

    @Override
    public String toString() {
        return toMap().toString();
    }

    private boolean matches(long otherCodes, @Nullable String otherLink) {
        return codes == otherCodes && Objects.equals(link, otherLink);
    }

    private @Nullable Object getValue(AttributeKey key) {
        int code = getCode(codes, key);
        if (code < CODE_FIRST_VALUE) {
            return null;
        }
        return key == AttributeKey.LINK ? link : key.allowedValues.get(code - CODE_FIRST_VALUE);
    }

    /** Ignores {@code candidateLink} unless {@code codes} has a link value. */
    private static Attributes intern(long codes, @Nullable String candidateLink) {
        if (codes == 0) {
            return NONE;
        }
        String link = getCode(codes, AttributeKey.LINK) == CODE_FIRST_VALUE ? candidateLink : null;
        int index = computeHash(codes, link) >>> (Integer.SIZE - CACHE_INDEX_BITS);
        Attributes attributes = CACHE[index];
        if (attributes == null || !attributes.matches(codes, link)) {
            attributes = new Attributes(codes, link);
            CACHE[index] = attributes;
        }
        return attributes;
    }

    private static int computeHash(long codes, @Nullable String link) {
        return (int) (((codes + Objects.hashCode(link)) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    private static int getCode(long codes, AttributeKey key) {
        return (int) ((codes >>> (key.ordinal() * BITS_PER_KEY)) & KEY_MASK);
    }

    private static long setCode(long codes, AttributeKey key, int code) {
        int shift = key.ordinal() * BITS_PER_KEY;
        return (codes & ~(KEY_MASK << shift)) | ((long) code << shift);
    }
}
