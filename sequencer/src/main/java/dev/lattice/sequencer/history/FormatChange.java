package dev.lattice.sequencer.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest change of one attribute of some text, and through {@code previous} the changes before it. */
record FormatChange(
        String key,
        @Nullable Object oldValue,
        int author,
        @Nullable FormatChange previous) {
    /** Bounds the memory and the searches for text whose format changes again and again. */
    private static final int MAX_DEPTH = 32;

    /**
     * Returns {@code changes} after {@code author} changed {@code key} from {@code oldValue} to {@code newValue}. An author
     * who reverts their own change uncovers the change before it.
     */
    static @Nullable FormatChange addChange(
            @Nullable FormatChange changes,
            String key,
            @Nullable Object oldValue,
            @Nullable Object newValue,
            int author) {
        for (FormatChange change = find(changes, key); change != null; change = find(change.previous, key)) {
            if (change.author != author) {
                break;
            }
            if (Objects.equals(change.oldValue, newValue)) {
                return removeThrough(changes, change);
            }
        }
        return new FormatChange(key, oldValue, author, limitDepth(changes, key, MAX_DEPTH - 1));
    }

    /** Returns the latest change of {@code key}. */
    static @Nullable FormatChange find(@Nullable FormatChange changes, String key) {
        FormatChange change = changes;
        while (change != null && !change.key.equals(key)) {
            change = change.previous;
        }
        return change;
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
    private FormatChange withPrevious(@Nullable FormatChange newPrevious) {
        return newPrevious == previous ? this : new FormatChange(key, oldValue, author, newPrevious);
    }
}
