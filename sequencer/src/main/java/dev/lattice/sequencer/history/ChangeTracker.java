package dev.lattice.sequencer.history;

import dev.lattice.ot.Delta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Composes consecutive edits into one {@link ChangeList}. Only lists that cover equally many edits are composed, as in a
 * merge sort, so n edits cost O(n log n) even if no two of them touch.
 */
final class ChangeTracker {
    private final Map<String, Integer> authorsByUser = new HashMap<>();
    private final List<String> users = new ArrayList<>(List.of(""));

    /** One list for each set bit of {@link #editCount}; the first is the latest and smallest. */
    private final ArrayDeque<ChangeList> partialLists = new ArrayDeque<>();

    private long editCount;

    void addEdit(String user, Delta edit) {
        int author = authorsByUser.computeIfAbsent(user, newUser -> {
            users.add(newUser);
            return users.size() - 1;
        });
        ChangeList changes = ChangeList.fromEdit(edit, author);
        for (int level = Long.numberOfTrailingZeros(++editCount); level > 0; level--) {
            changes = partialLists.pop().compose(changes);
        }
        partialLists.push(changes);
    }

    ChangeList composeEdits() {
        var changes = new ChangeList(0);
        for (ChangeList earlier : partialLists) {
            changes = earlier.compose(changes);
        }
        return changes;
    }

    /** Returns the empty string for {@link ChangeList#NO_AUTHOR}. */
    String getUser(int author) {
        return users.get(author);
    }
}
