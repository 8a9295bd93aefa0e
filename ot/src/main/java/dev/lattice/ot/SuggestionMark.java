package dev.lattice.ot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attribute that makes a character a part of a suggestion. See docs/integrators/content.md. The SDK's marks.ts implements the same.
 *
 * @param changes by key, the formats that a mark of kind {@code FORMAT} has changed. It is unmodifiable
 */
public record SuggestionMark(Kind kind, String id, String author, SortedMap<String, FormatChange> changes) {
    public static final String INSERTION_KEY = "ins";
    private static final String DELETION_PREFIX = "del:";
    private static final String FORMAT_PREFIX = "format:";

    /** The start of an author that is a name from a Word file, and no user. */
    public static final String WORD_AUTHOR_PREFIX = "word:";

    /** What the mark suggests. */
    public enum Kind {
        INSERTION,
        DELETION,
        FORMAT
    }

    /** Null is an absent attribute. */
    public record FormatChange(
            @Nullable Object oldValue, @Nullable Object newValue) {}

    public SuggestionMark {
        changes = changes.isEmpty() ? Collections.emptySortedMap() : Collections.unmodifiableSortedMap(changes);
    }

    /** Creates a mark without format changes. */
    public SuggestionMark(Kind kind, String id, String author) {
        this(kind, id, author, Collections.emptySortedMap());
    }

    public static boolean isMarkKey(String key) {
        return findKind(key) != null;
    }

    /** Returns null unless {@code key} is that of a mark. */
    public static @Nullable Kind findKind(String key) {
        if (key.equals(INSERTION_KEY)) {
            return Kind.INSERTION;
        }
        if (key.startsWith(DELETION_PREFIX)) {
            return Kind.DELETION;
        }
        return key.startsWith(FORMAT_PREFIX) ? Kind.FORMAT : null;
    }

    /** Returns the marks of {@code attributes} in ascending order of key. It ignores null values. */
    public static List<SuggestionMark> listMarks(Attributes attributes) {
        return attributes.hasSuggestion() ? attributes.getMarks() : List.of();
    }

    static List<SuggestionMark> parseMarks(Attributes attributes) {
        List<SuggestionMark> marks = new ArrayList<>(1);
        attributes.forEach((key, value) -> {
            if (value instanceof String text && isMarkKey(key)) {
                marks.add(parseMark(key, text));
            }
        });
        return List.copyOf(marks);
    }

    public static @Nullable SuggestionMark findMark(Attributes attributes, Kind kind) {
        for (SuggestionMark mark : listMarks(attributes)) {
            if (mark.kind == kind) {
                return mark;
            }
        }
        return null;
    }

    public static boolean isDeleted(Attributes attributes) {
        return findMark(attributes, Kind.DELETION) != null;
    }

    static boolean isInsertedBy(Attributes attributes, String author) {
        String value = attributes.getString(INSERTION_KEY);
        return value.indexOf(':') + 1 + author.length() == value.length() && value.endsWith(author);
    }

    /** Returns {@code attributes} without any mark. */
    public static Attributes removeMarks(Attributes attributes) {
        if (!attributes.hasSuggestion()) {
            return attributes;
        }
        Attributes.Builder result = attributes.toBuilder();
        listMarks(attributes).forEach(mark -> result.putValue(mark.getKey(), null));
        return result.build();
    }

    /**
     * Returns {@code attributes} without {@code marks} and their formats. An undo can reopen a format that a later one is based on, so
     * the marks whose values are in effect go first.
     */
    static Attributes revertMarks(Attributes attributes, List<SuggestionMark> marks) {
        if (marks.isEmpty()) {
            return attributes;
        }
        Attributes.Builder result = attributes.toBuilder();
        for (List<SuggestionMark> remaining = new ArrayList<>(marks); !remaining.isEmpty(); ) {
            int index = 0;
            while (index < remaining.size() && !remaining.get(index).isInEffect(result)) {
                index++;
            }
            SuggestionMark mark = remaining.remove(index % remaining.size());
            mark.revertFormats(result);
            result.putValue(mark.getKey(), null);
        }
        return result.build();
    }

    /** Returns what to display for {@code author}. {@code names} has the display names of users. */
    public static String getAuthorName(String author, Map<String, String> names) {
        return names.getOrDefault(
                author, author.startsWith(WORD_AUTHOR_PREFIX) ? author.substring(WORD_AUTHOR_PREFIX.length()) : author);
    }

    /** Returns whether a suggestion can change the attribute {@code key}, which must be in the schema. */
    static boolean isFormatKey(String key) {
        return !isMarkKey(key) && AttributeScope.fromKey(key) != AttributeScope.DOCUMENT;
    }

    /** Identifies the suggestion. With the author in it, nobody can add to another author's suggestion. */
    public String getSuggestionId() {
        return id + ":" + author;
    }

    public String getKey() {
        return switch (kind) {
            case INSERTION -> INSERTION_KEY;
            case DELETION -> DELETION_PREFIX + id;
            case FORMAT -> FORMAT_PREFIX + id;
        };
    }

    /** Returns {@code attributes} with this mark. */
    public Attributes addTo(Attributes attributes) {
        return attributes.with(getKey(), formatValue());
    }

    /** Returns the value of this mark's attribute. */
    String formatValue() {
        var value = new StringBuilder(kind == Kind.INSERTION ? getSuggestionId() : author);
        changes.forEach((key, change) -> value.append('\t')
                .append(key)
                .append('\t')
                .append(Objects.toString(change.oldValue, ""))
                .append('\t')
                .append(Objects.toString(change.newValue, "")));
        return value.toString();
    }

    /** Returns {@code attributes} with the old value of each format that still has this mark's new value. */
    public Attributes revertFormats(Attributes attributes) {
        Attributes.Builder result = attributes.toBuilder();
        revertFormats(result);
        return result.build();
    }

    /** Returns this mark without the formats that are invalid on one of the {@link CharacterKinds} in {@code kinds}. */
    SuggestionMark restrictToKinds(int kinds) {
        if (changes.isEmpty()) {
            return this;
        }
        var validChanges = new TreeMap<>(changes);
        validChanges.keySet().removeIf(key -> (kinds & ~AttributeScope.fromKey(key).allowedKinds) != 0);
        return new SuggestionMark(kind, id, author, validChanges);
    }

    private void revertFormats(Attributes.Builder attributes) {
        changes.forEach((key, change) -> {
            if (Objects.equals(attributes.getValue(key), change.newValue)) {
                attributes.putValue(key, change.oldValue);
            }
        });
    }

    private boolean isInEffect(Attributes.Builder attributes) {
        for (Map.Entry<String, FormatChange> entry : changes.entrySet()) {
            if (!Objects.equals(attributes.getValue(entry.getKey()), entry.getValue().newValue)) {
                return false;
            }
        }
        return true;
    }

    /** Omits a change that the schema does not allow. */
    private static SuggestionMark parseMark(String key, String value) {
        if (key.equals(INSERTION_KEY)) {
            int colonIndex = value.indexOf(':');
            return new SuggestionMark(Kind.INSERTION, value.substring(0, colonIndex), value.substring(colonIndex + 1));
        }
        if (key.startsWith(DELETION_PREFIX)) {
            return new SuggestionMark(Kind.DELETION, key.substring(DELETION_PREFIX.length()), value);
        }
        String[] fields = value.split("\t", -1);
        SortedMap<String, FormatChange> changes = new TreeMap<>();
        for (int index = 1; index + 2 < fields.length; index += 3) {
            AttributeKey formatKey = AttributeKey.findKey(fields[index]);
            if (formatKey != null && isFormatKey(fields[index])) {
                Object oldValue = formatKey.parseValue(fields[index + 1]);
                Object newValue = formatKey.parseValue(fields[index + 2]);
                if ((oldValue == null) == fields[index + 1].isEmpty()
                        && (newValue == null) == fields[index + 2].isEmpty()) {
                    changes.put(fields[index], new FormatChange(oldValue, newValue));
                }
            }
        }
        return new SuggestionMark(Kind.FORMAT, key.substring(FORMAT_PREFIX.length()), fields[0], changes);
    }
}
