package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ChangeSpan;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.ot.Delta;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the conflicts that differ from what a client gets by moving the previous list through the entries. */
final class ChangeTracker {
    private static final int TOUCHED = Integer.MIN_VALUE;

    private List<OpenConflict> conflicts = List.of();

    /** The current start of each conflict, or {@link #TOUCHED} once an entry may have changed its text or adjoined it. */
    private int[] starts = {};

    private final int margin;

    private boolean hasTouchedConflict;

    /** An entry within {@code margin} characters of a conflict touches it. */
    ChangeTracker(int margin) {
        this.margin = margin;
    }

    /** Returns whether an entry has touched one of the current list. */
    boolean hasTouchedConflict() {
        return hasTouchedConflict;
    }

    void addEntry(Delta delta) {
        if (starts.length > 0 && !delta.isEmpty()) {
            ChangeSpan.listSpans(delta).forEach(this::addSpan);
        }
    }

    private void addSpan(ChangeSpan span) {
        int firstIndex = span.start() - margin;
        int endIndex = span.baseEnd() + margin;
        for (int index = 0; index < starts.length; index++) {
            OpenConflict conflict = conflicts.get(index);
            if (endIndex < starts[index]) {
                starts[index] += span.lengthChange();
            } else if (starts[index] != TOUCHED && firstIndex <= starts[index] + conflict.end() - conflict.start()) {
                starts[index] = TOUCHED;
                hasTouchedConflict = true;
            }
        }
    }

    /** Replaces the list, and returns the IDs of the conflicts that are new, changed or gone. */
    Set<Long> updateConflicts(List<OpenConflict> newConflicts) {
        Map<Long, Integer> indexesById = new HashMap<>();
        for (int index = 0; index < conflicts.size(); index++) {
            indexesById.put(conflicts.get(index).id(), index);
        }
        Set<Long> changedIds = new LinkedHashSet<>();
        for (OpenConflict conflict : newConflicts) {
            Integer index = indexesById.remove(conflict.id());
            if (index == null || starts[index] != conflict.start() || !isAlike(conflicts.get(index), conflict)) {
                changedIds.add(conflict.id());
            }
        }
        changedIds.addAll(indexesById.keySet());

        setConflicts(newConflicts);
        return changedIds;
    }

    void setConflicts(List<OpenConflict> newConflicts) {
        conflicts = newConflicts;
        starts = newConflicts.stream().mapToInt(OpenConflict::start).toArray();
        hasTouchedConflict = false;
    }

    private static boolean isAlike(OpenConflict first, OpenConflict second) {
        return first.end() - first.start() == second.end() - second.start()
                && first.lastSeq() == second.lastSeq()
                && first.users().equals(second.users())
                && first.wordings().size() == second.wordings().size()
                && IntStream.range(0, first.wordings().size())
                        .allMatch(index -> Arrays.equals(
                                first.wordings().get(index).content(),
                                second.wordings().get(index).content()));
    }
}
