package dev.lattice.history;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of one attribute of some text, and through {@code previous} the changes before it.
 *
 * @param author who is credited
 * @param editor who made the edit and can undo it. A restore, or a join of two lines, applies another author's format
 */
record FormatChange(
        String key,
        @Nullable Object oldValue,
        @Nullable Object newValue,
        int author,
        int editor,
        @Nullable FormatChange previous) {
    private static final int HEAP_BYTES = 40;

    /** Bounds the memory and the searches for text whose format changes again and again. */
    private static final int MAX_DEPTH = 32;

    /**
     * Returns {@code changes} after {@code editor} changed {@code key} from {@code oldValue} to {@code newValue}. An editor
     * who reverts their own change uncovers the change before it.
     */
    static @Nullable FormatChange addChange(
            @Nullable FormatChange changes,
            String key,
            @Nullable Object oldValue,
            @Nullable Object newValue,
            int author,
            int editor) {
        for (FormatChange change = find(changes, key); change != null; change = find(change.previous, key)) {
            if (change.editor != editor) {
                break;
            }
            if (Objects.equals(change.oldValue, newValue)) {
                return removeThrough(changes, change);
            }
        }
        return new FormatChange(key, oldValue, newValue, author, editor, limitDepth(changes, key, MAX_DEPTH - 1));
    }

    /** Returns the latest change of {@code key}. */
    static @Nullable FormatChange find(@Nullable FormatChange changes, String key) {
        FormatChange change = changes;
        while (change != null && !change.key.equals(key)) {
            change = change.previous;
        }
        return change;
    }

    /** Returns, for each key whose first {@code oldValue} differs from {@code values}, that value with the latest author. */
    static Collection<FormatChange> listNetChanges(
            @Nullable FormatChange changes, Map<String, @Nullable Object> values) {
        Map<String, FormatChange> changesByKey = new TreeMap<>();
        for (FormatChange change = changes; change != null; change = change.previous) {
            FormatChange latest = changesByKey.getOrDefault(change.key, change);
            changesByKey.put(
                    change.key,
                    new FormatChange(change.key, change.oldValue, latest.newValue, latest.author, latest.editor, null));
        }
        changesByKey.values().removeIf(change -> Objects.equals(change.oldValue, values.get(change.key)));
        return changesByKey.values();
    }

    static long estimateBytes(@Nullable FormatChange changes) {
        long byteCount = 0;
        for (FormatChange change = changes; change != null; change = change.previous) {
            byteCount += HEAP_BYTES + (change.oldValue instanceof String text ? 2L * text.length() : 0);
        }
        return byteCount;
    }

    /** Credits {@code newAuthor} with the latest change of {@code changedKey}. */
    FormatChange withAuthor(String changedKey, int newAuthor) {
        return key.equals(changedKey)
                ? new FormatChange(key, oldValue, newValue, newAuthor, editor, previous)
                : withPrevious(previous == null ? null : previous.withAuthor(changedKey, newAuthor));
    }

    /** Removes {@code last} and the later changes of its key. */
    @SuppressWarnings("ReferenceEquality")
    private static @Nullable FormatChange removeThrough(@Nullable FormatChange changes, FormatChange last) {
        if (changes == null || changes == last) {
            return last.previous;
        }
        FormatChange rest = removeThrough(changes.previous, last);
        return changes.key.equals(last.key) ? rest : changes.withPrevious(rest);
    }

    /** Keeps the latest {@code depth} changes of {@code key}, its first, and all of other keys. */
    private static @Nullable FormatChange limitDepth(@Nullable FormatChange changes, String key, int depth) {
        if (changes == null) {
            return null;
        }
        boolean hasKey = changes.key.equals(key);
        return hasKey && depth == 0 && find(changes.previous, key) != null
                ? changes.previous
                : changes.withPrevious(limitDepth(changes.previous, key, hasKey ? depth - 1 : depth));
    }

    @SuppressWarnings("ReferenceEquality")
    FormatChange withPrevious(@Nullable FormatChange newPrevious) {
        return newPrevious == previous ? this : new FormatChange(key, oldValue, newValue, author, editor, newPrevious);
    }
}
