package dev.lattice.sequencer.comment;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A round-robin queue: each user's items are in order, and users take turns. */
final class UserTurns<T> {
    private final Map<String, ArrayDeque<T>> itemsByUser = new LinkedHashMap<>();

    int countItems(String user) {
        ArrayDeque<T> items = itemsByUser.get(user);
        return items == null ? 0 : items.size();
    }

    void addLast(String user, T item) {
        itemsByUser.computeIfAbsent(user, key -> new ArrayDeque<>(1)).addLast(item);
    }

    /** Returns an unfinished item, for the user's next turn. */
    void addFirst(String user, T item) {
        itemsByUser.computeIfAbsent(user, key -> new ArrayDeque<>(1)).addFirst(item);
    }

    @Nullable
    T pollItem() {
        if (itemsByUser.isEmpty()) {
            return null;
        }
        String user = itemsByUser.keySet().iterator().next();
        ArrayDeque<T> items = Objects.requireNonNull(itemsByUser.remove(user));
        T item = items.remove();
        if (!items.isEmpty()) {
            itemsByUser.put(user, items);
        }
        return item;
    }
}
