package dev.lattice.conflict;

import dev.lattice.conflict.Fragments.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The step that one hunk of an undo reverts. The version before it shows what others have deleted beside it since, which no screen does. */
record UndoneStep(Window window, Hunk hunk) {
    /** A step with more changes is not searched. */
    private static final int MAX_CHANGE_COUNT = 64;

    /** Returns the first entry that inserted what the hunk deletes, if all are of its client and follow its {@code seenSeq}. */
    @Nullable
    Edit findInsertion() {
        long[] firstSeq = {hunk.removed.isEmpty() ? 0 : Long.MAX_VALUE};
        window.removals.visitRuns(hunk.removed, (startId, endId, removal) -> {
            Edit insertion = removal == null ? null : removal.earlierReturnEdit();
            insertion = insertion == null ? window.findEdit(Window.getOriginSeq(startId)) : insertion;
            boolean isUndone = insertion != null
                    && insertion.client == hunk.getEdit().client
                    && insertion.seq > hunk.action.seenSeq();
            firstSeq[0] = insertion != null && isUndone ? Math.min(firstSeq[0], insertion.seq) : 0;
        });
        return window.findEdit(firstSeq[0]);
    }

    /**
     * Returns whether another user's change has made the hunk create {@code fragment}, which did not exist before the step. A step
     * that is not in the log, such as one that was composed with another, is taken not to have had it.
     *
     * @param isNearChange whether such a change is known to be near. Otherwise, an edit that was composed with the step may explain it
     */
    boolean hasNewFragment(Fragment fragment, boolean isNearChange) {
        if (hunk.inserted.isEmpty()) {
            return isNewAfterDeletion(fragment, isNearChange);
        }
        IdList returned = fragment.ids().intersect(hunk.inserted);
        if (!returned.isEmpty()) {
            return isNewBeside(returned, fragment, isNearChange);
        }
        return isNewBeside(IdList.fromRun(hunk.inserted.getFirstId(), 1), fragment, isNearChange)
                && isNewBeside(IdList.fromRun(hunk.inserted.getLastId(), 1), fragment, isNearChange);
    }

    /** Searches the version before the first deletion of any {@code returned} character. */
    private boolean isNewBeside(IdList returned, Fragment fragment, boolean isNearChange) {
        Removal first = null;
        int index = 0;
        for (long id : returned.toArray()) {
            Removal removal = window.removals.get(id);
            if (removal != null
                    && removal.seq() < hunk.getEdit().seq
                    && (first == null || removal.seq() < first.seq())) {
                first = removal;
                index = removal.getIndex(id);
            }
        }
        return first == null
                ? isNearChange
                : lacksFragment(first.seq() - 1, List.of(index, index + 1), fragment, isNearChange);
    }

    private boolean isNewAfterDeletion(Fragment fragment, boolean isNearChange) {
        Edit insertion = findInsertion();
        // A replacement is undone in two hunks only if other text has come between its parts.
        boolean isSplit = hunk.getEdit().sourceSeq != Long.MAX_VALUE;
        if (insertion == null || insertion.changes.size() > MAX_CHANGE_COUNT) {
            return isNearChange;
        }
        List<Integer> indexes = insertion.changes.stream().map(Change::index).toList();
        return lacksFragment(insertion.seq - 1, indexes, fragment, isNearChange || isSplit);
    }

    private boolean lacksFragment(long seq, List<Integer> indexes, Fragment fragment, boolean isNearChange) {
        var reader = new Fragments(window, hunk.action.readableSeq());
        IdRope version = window.getVersion(seq);
        boolean isChanged = isNearChange;
        for (int index : indexes) {
            var hashes = new LongSet();
            reader.addHashes(version, index, null, hashes);
            if (hashes.contains(fragment.hash())) {
                return false;
            }
            isChanged |= window.removals.hasValue(
                    version.slice(index - 1, index + 1).subtract(hunk.inserted),
                    removal -> removal.seq() > hunk.action.seenSeq()
                            && window.getEdit(removal.seq()).client != hunk.getEdit().client);
        }
        return isChanged;
    }
}
