package dev.lattice.sequencer.history;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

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

    private ChangeTracker() {}

    /** Reads the entries in {@code (fromSeq, toSeq]}. {@code reinsertions} has entries' seqs as keys. */
    static ChangeTracker trackEdits(
            DocumentReader reader, long fromSeq, long toSeq, Map<Long, Reinsertion> reinsertions) {
        var tracker = new ChangeTracker();
        Set<Long> sourceSeqs =
                reinsertions.values().stream().map(Reinsertion::sourceSeq).collect(Collectors.toSet());
        Map<Long, ChangeList> changesBySourceSeq = new HashMap<>();
        // The authors of a source version up to fromSeq are in the entries since the creation.
        long lastEarlierSeq = sourceSeqs.stream().filter(seq -> seq <= fromSeq).reduce(0L, Math::max);
        for (long[] range : new long[][] {{0, lastEarlierSeq}, {fromSeq, toSeq}}) {
            tracker.partialLists.clear();
            tracker.editCount = 0;
            reader.visitEntries(range[0], range[1], (seq, entry) -> {
                Delta edit = DeltaCodec.decode(entry.delta());
                int author = tracker.registerUser(entry.user());
                Reinsertion reinsertion = reinsertions.get(seq);
                tracker.addChanges(
                        reinsertion == null
                                ? ChangeList.fromEdit(edit, author)
                                : reinsertion.creditEdit(
                                        reader,
                                        Objects.requireNonNull(changesBySourceSeq.get(reinsertion.sourceSeq())),
                                        edit,
                                        author));
                if (sourceSeqs.contains(seq)) {
                    changesBySourceSeq.put(seq, tracker.composeEdits());
                }
                return true;
            });
        }
        return tracker;
    }

    private int registerUser(String user) {
        return authorsByUser.computeIfAbsent(user, newUser -> {
            users.add(newUser);
            return users.size() - 1;
        });
    }

    private void addChanges(ChangeList editChanges) {
        ChangeList changes = editChanges;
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
