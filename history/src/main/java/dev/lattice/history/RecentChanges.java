package dev.lattice.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;

/** The latest inserts and deletions, through which an index is transformed when it is needed. */
final class RecentChanges {
    private static final int MAX_CHANGE_COUNT = 1 << 16;
    private static final int CHANGES_PER_COST = 16;

    /** An insert or a deletion. {@code index} is in the result of the previous change. */
    private record Change(int author, int index, int lengthChange) {
        int transformIndex(int oldIndex, boolean staysBefore) {
            return oldIndex < index || (oldIndex == index && staysBefore)
                    ? oldIndex
                    : Math.max(index, oldIndex + lengthChange);
        }
    }

    /** A range of the text, which grows by the inserts at its start, and by those of other users than {@code author} at its end. */
    final class TrackedRange {
        private final int author;
        private int start;
        private int end;

        /** The first change that the indexes have not been transformed through. */
        private long nextChange = changeCount;

        TrackedRange(int author, int start, int end) {
            this.author = author;
            this.start = start;
            this.end = end;
        }

        boolean isExpired() {
            return changeCount - nextChange > MAX_CHANGE_COUNT;
        }

        boolean hasEndAt(int index) {
            return containsIndex(index) && (index == start || index == end);
        }

        boolean containsIndex(int index) {
            if (isExpired()) {
                return false;
            }
            meter.addCost((changeCount - nextChange) / CHANGES_PER_COST);
            while (nextChange < changeCount) {
                Change change = changes.get((int) (nextChange++ % MAX_CHANGE_COUNT));
                start = change.transformIndex(start, true);
                end = change.transformIndex(end, change.author == author);
            }
            return start <= index && index <= end;
        }
    }

    /** A ring buffer. */
    private final List<Change> changes = new ArrayList<>();

    private final CostMeter meter;
    private long changeCount;

    RecentChanges(CostMeter meter) {
        this.meter = meter;
    }

    /** The indexes precede the edit that {@link #recordEdit} receives next. */
    TrackedRange trackRange(int author, int start, int end) {
        return new TrackedRange(author, start, end);
    }

    void recordEdit(Delta edit, int author) {
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (!component.isRetain()) {
                var change = new Change(author, index, component.isInsert() ? component.length() : -component.length());
                if (changeCount < MAX_CHANGE_COUNT) {
                    changes.add(change);
                } else {
                    changes.set((int) (changeCount % MAX_CHANGE_COUNT), change);
                }
                changeCount++;
            }
            index += component.isDelete() ? 0 : component.length();
        }
    }
}
