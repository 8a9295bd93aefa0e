package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of formats, which holds only keys and values of the schema. A null value removes its key.
 *
 * <p>Instances are interned in a fixed-size cache, so equal sets are usually, but not always, one object.
 */
public final class Attributes {
    private static final int CACHE_INDEX_BITS = 12;

    /** A larger set, such as an image's, is cached weakly, or it would stay after its document has left the memory. */
    private static final int MAX_CACHED_FORMAT_BYTES = 4096;

    // Unsynchronized: all fields of an instance are final or recomputed, and a lost update only costs an allocation.
    private static final Attributes[] CACHE = new Attributes[1 << CACHE_INDEX_BITS];

    /** A run counts its attributes once toward the limit, so its parts must not each hold a copy. */
    private static final WeakReference<?>[] LARGE_CACHE = new WeakReference<?>[1 << CACHE_INDEX_BITS];

    private static final int MAX_SCANNED_ENTRY_COUNT = 8;

    public static final Attributes NONE = new Attributes(new Entry[0], 0);

    /** @param byteCount of {@code name=value;} in UTF-8 */
    private record Entry(
            String name, AttributeKey key, @Nullable Object value, int byteCount, int hash) {
        static Entry create(String name, AttributeKey key, @Nullable Object value) {
            int byteCount = name.length() + countUtf8Bytes(String.valueOf(value)) + 2;
            return new Entry(name, key, value, byteCount, name.hashCode() * 31 + Objects.hashCode(value));
        }

        static Entry createValidated(String name, @Nullable Object value) {
            AttributeKey key = AttributeKey.fromWireName(name);
            if (value != null) {
                key.validateValue(value);
            }
            return create(name, key, value);
        }

        boolean matches(Entry other) {
            return hash == other.hash && name.equals(other.name) && Objects.equals(value, other.value);
        }
    }

    /** Collects a set. Its methods behave like those of {@link Attributes}, in O(log n). */
    public static final class Builder {
        private final SortedMap<String, Entry> entriesByName = new TreeMap<>();

        private Builder(Entry[] entries) {
            for (Entry entry : entries) {
                entriesByName.put(entry.name, entry);
            }
        }

        /** See {@link Attributes#with}. */
        public void put(String key, @Nullable Object value) {
            entriesByName.put(key, Entry.createValidated(key, value));
            requireEntryCount(entriesByName.size());
        }

        /** See {@link Attributes#withValue}. */
        void putValue(String key, @Nullable Object value) {
            if (value == null) {
                entriesByName.remove(key);
            } else {
                put(key, value);
            }
        }

        @Nullable
        Object getValue(String key) {
            Entry entry = entriesByName.get(key);
            return entry == null ? null : entry.value;
        }

        public Attributes build() {
            return intern(entriesByName.values().toArray(new Entry[0]), entriesByName.size());
        }
    }

    /** In ascending order of name. */
    private final Entry[] entries;

    private final int hash;
    private final int formatBytes;
    private final int schemaVersion;
    private final int allowedKinds;
    private final boolean hasNullValue;
    private final boolean hasSuggestion;

    /** 0 until it is first used, because most sets are only steps in the decoding of a larger one. */
    private int checksum;

    /** Null until it is first used. Every line and piece of a run shares it. */
    private @Nullable List<SuggestionMark> marks;

    private Attributes(Entry[] entries, int hash) {
        this.entries = entries;
        this.hash = hash;
        int byteCount = Schema.FORMAT_BYTES_PER_RUN;
        int version = Schema.INITIAL_VERSION;
        int kinds = CharacterKinds.ALL;
        boolean foundNull = false;
        boolean foundMark = false;
        for (Entry entry : entries) {
            byteCount += entry.byteCount;
            version = Math.max(version, entry.key.schemaVersion());
            foundNull |= entry.value == null;
            foundMark |= SuggestionMark.isMarkKey(entry.name);
            kinds &= entry.value == null ? CharacterKinds.ALL : entry.key.scope().allowedKinds;
        }
        formatBytes = byteCount;
        schemaVersion = version;
        allowedKinds = kinds;
        hasNullValue = foundNull;
        hasSuggestion = foundMark;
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
        Attributes result = merge(new Entry[] {Entry.createValidated(key, value)}, true);
        requireEntryCount(result.entries.length);
        return result;
    }

    /** Returns a mutable copy, for several changes that would each copy this set. */
    public Builder toBuilder() {
        return new Builder(entries);
    }

    /** Returns this set with the attributes of {@code other}, which must have no null value. */
    public Attributes withAll(Attributes other) {
        return compose(other, false);
    }

    /** Returns this set without {@code key}. */
    public Attributes without(String key) {
        return findEntry(key) == null ? this : compose(of(key, null), false);
    }

    /** Like {@link #with}, but a null {@code value} removes the key. */
    public Attributes withValue(String key, @Nullable Object value) {
        return value == null ? without(key) : with(key, value);
    }

    /** Returns this set after {@code change}, whose null values remove their keys. */
    public Attributes applyChange(Attributes change) {
        return compose(change, false);
    }

    /** Returns the change that turns this set into {@code target}. Neither may have a null value. */
    public Attributes computeChange(Attributes target) {
        return equals(target) ? NONE : invert(target).compose(target.removeKeysOf(this), true);
    }

    /** Returns whether a key is that of a {@link SuggestionMark}. */
    public boolean hasSuggestion() {
        return hasSuggestion;
    }

    public boolean isEmpty() {
        return entries.length == 0;
    }

    /** Returns the value of {@code key}, or null if it is absent or null. */
    public @Nullable Object getValue(String key) {
        Entry entry = findEntry(key);
        return entry == null ? null : entry.value;
    }

    /** Returns the value of {@code key}, or the empty string. */
    public String getString(String key) {
        return getValue(key) instanceof String text ? text : "";
    }

    public int getInteger(String key, int defaultValue) {
        return getValue(key) instanceof Integer number ? number : defaultValue;
    }

    public boolean hasValue(String key) {
        return getValue(key) != null;
    }

    /** Visits the attributes in ascending key order. */
    public void forEach(BiConsumer<String, @Nullable Object> visitor) {
        for (Entry entry : entries) {
            visitor.accept(entry.name, entry.value);
        }
    }

    public int size() {
        return entries.length;
    }

    /** Returns a new map in ascending key order. */
    public SortedMap<String, @Nullable Object> toMap() {
        var map = new TreeMap<String, @Nullable Object>();
        forEach(map::put);
        return map;
    }

    /** Applies {@code later} on top of this set. Without {@code keepNull}, its null values remove their keys. */
    Attributes compose(Attributes later, boolean keepNull) {
        return later.isEmpty() ? this : merge(later.entries, keepNull);
    }

    /** Returns this set without the keys of {@code other}. */
    Attributes removeKeysOf(Attributes other) {
        if (isEmpty() || other.isEmpty()) {
            return this;
        }
        var result = new Entry[entries.length];
        int count = 0;
        for (Entry entry : entries) {
            if (other.findEntry(entry.name) == null) {
                result[count++] = entry;
            }
        }
        return intern(result, count);
    }

    /** Returns the change that restores {@code base} after this change was applied to it. */
    Attributes invert(Attributes base) {
        var result = new Entry[entries.length];
        int count = 0;
        for (Entry entry : entries) {
            Entry baseEntry = base.findEntry(entry.name);
            if (baseEntry == null) {
                result[count++] = Entry.create(entry.name, entry.key, null);
            } else if (!entry.matches(baseEntry)) {
                result[count++] = baseEntry;
            }
        }
        return intern(result, count);
    }

    /** Returns the term that each code unit with these attributes adds to the document checksum. */
    int getChecksum() {
        int result = checksum;
        return result != 0 || entries.length == 0 ? result : computeChecksum();
    }

    /** Returns the lowest schema version that has all these keys. */
    int getSchemaVersion() {
        return schemaVersion;
    }

    /** Returns what one run with these attributes counts toward {@link Schema#MAX_FORMAT_BYTES}. */
    public int getFormatBytes() {
        return formatBytes;
    }

    /** See {@link SuggestionMark#listMarks}. */
    List<SuggestionMark> getMarks() {
        List<SuggestionMark> result = marks;
        if (result == null) {
            result = SuggestionMark.parseMarks(this);
            marks = result;
        }
        return result;
    }

    boolean hasNullValue() {
        return hasNullValue;
    }

    /** Returns the {@link CharacterKinds} on which all values other than null are valid. */
    int getAllowedKinds() {
        return allowedKinds;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Attributes that && that.matches(entries, entries.length, hash));
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return toMap().toString();
    }

    private int computeChecksum() {
        var text = new StringBuilder();
        forEach((key, value) -> text.append(key).append('=').append(value).append(';'));
        int result = Checksums.computeFnv1a(text.toString().getBytes(StandardCharsets.UTF_8));
        checksum = result;
        return result;
    }

    private boolean matches(Entry[] otherEntries, int count, int otherHash) {
        if (hash != otherHash || entries.length != count) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            if (!entries[index].matches(otherEntries[index])) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Entry findEntry(String name) {
        int start = 0;
        int end = entries.length;
        while (end - start > MAX_SCANNED_ENTRY_COUNT) {
            int middle = (start + end) >>> 1;
            if (name.compareTo(entries[middle].name) < 0) {
                end = middle;
            } else {
                start = middle;
            }
        }
        for (int index = start; index < end; index++) {
            if (entries[index].name.equals(name)) {
                return entries[index];
            }
        }
        return null;
    }

    private static void requireEntryCount(int entryCount) {
        Schema.requireAtMost(
                Reason.SCHEMA_VIOLATION, "attributeCount", entryCount, Schema.MAX_COMPONENT_ATTRIBUTE_COUNT);
    }

    private Attributes merge(Entry[] laterEntries, boolean keepNull) {
        var result = new Entry[entries.length + laterEntries.length];
        int count = 0;
        int index = 0;
        for (Entry later : laterEntries) {
            for (; index < entries.length && entries[index].name.compareTo(later.name) <= 0; index++) {
                if (!entries[index].name.equals(later.name)) {
                    result[count++] = entries[index];
                }
            }
            if (keepNull || later.value != null) {
                result[count++] = later;
            }
        }
        System.arraycopy(entries, index, result, count, entries.length - index);
        return intern(result, count + entries.length - index);
    }

    /** Returns the set of the first {@code count} of {@code sortedEntries}. */
    private static Attributes intern(Entry[] sortedEntries, int count) {
        if (count == 0) {
            return NONE;
        }
        int hash = 0;
        for (int index = 0; index < count; index++) {
            hash = (hash + sortedEntries[index].hash) * 0x9E3779B9;
        }
        int cacheIndex = hash >>> (Integer.SIZE - CACHE_INDEX_BITS);
        Attributes attributes = CACHE[cacheIndex];
        if (attributes == null || !attributes.matches(sortedEntries, count, hash)) {
            attributes = new Attributes(Arrays.copyOf(sortedEntries, count), hash);
            if (attributes.formatBytes > MAX_CACHED_FORMAT_BYTES) {
                return internLarge(attributes, cacheIndex);
            }
            CACHE[cacheIndex] = attributes;
        }
        return attributes;
    }

    private static Attributes internLarge(Attributes attributes, int cacheIndex) {
        WeakReference<?> reference = LARGE_CACHE[cacheIndex];
        if (reference != null && reference.get() instanceof Attributes cached && cached.equals(attributes)) {
            return cached;
        }
        LARGE_CACHE[cacheIndex] = new WeakReference<>(attributes);
        return attributes;
    }

    /** {@code text} must be well-formed. */
    private static int countUtf8Bytes(String text) {
        int byteCount = text.length();
        for (int index = 0; index < text.length(); index++) {
            char unit = text.charAt(index);
            if (unit >= 0x80) {
                byteCount += unit < 0x800 || Character.isSurrogate(unit) ? 1 : 2;
            }
        }
        return byteCount;
    }
}
