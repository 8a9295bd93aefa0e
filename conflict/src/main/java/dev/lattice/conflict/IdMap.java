package dev.lattice.conflict;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A map from character IDs to values, held as runs. */
final class IdMap<V> {
    /** Receives a run of IDs with one value. */
    interface RunVisitor<V> {
        void visitRun(long startId, long endId, @Nullable V value);
    }

    /** Returns the new value of a run, or null to remove it. */
    interface RunUpdater<V> {
        @Nullable
        V updateRun(long startId, long endId, @Nullable V value);
    }

    private static final int PAGE_BITS = 7;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final Object[][] NO_PAGES = {};

    /**
     * A slot for each entry, from page {@link #firstPageNumber}. No run has IDs of two entries, and most entries insert one character. Their
     * slot is the value of that character, and any other is a {@link RunTable} by offset.
     */
    private Object[][] pages = NO_PAGES;

    private long firstPageNumber;
    private final WorkCounter work;
    private int runCount;

    /** The second result of {@link #findRun}. */
    private long foundEndId;

    IdMap(WorkCounter work) {
        this.work = work;
    }

    int getRunCount() {
        return runCount;
    }

    @Nullable
    V get(long id) {
        Object slot = getSlot(id);
        int offset = Window.getOffset(id);
        if (slot instanceof RunTable table) {
            return table.seek(offset) && table.getStart() <= offset ? toValue(table.getValue()) : null;
        }
        return offset == 0 ? toValue(slot) : null;
    }

    /** Visits the runs that have a value, in ascending order. The visitor must not change this map. */
    void visitAll(RunVisitor<V> visitor) {
        work.addUnits(runCount);
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            Object[] page = pages[pageIndex];
            for (int index = 0; page != null && index < PAGE_SIZE; index++) {
                long firstId = Window.createId(((firstPageNumber + pageIndex) << PAGE_BITS) + index, 0);
                if (page[index] instanceof RunTable table) {
                    for (int offset = 0; table.seek(offset); ) {
                        offset = table.getEnd();
                        visitor.visitRun(firstId + table.getStart(), firstId + offset, toValue(table.getValue()));
                    }
                } else if (page[index] != null) {
                    visitor.visitRun(firstId, firstId + 1, toValue(page[index]));
                }
            }
        }
    }

    /** Visits all of {@code ids} in their order, also those without a value. */
    void visitRuns(IdList ids, RunVisitor<V> visitor) {
        for (int index = 0; index < ids.getRunCount(); index++) {
            long endId = ids.getRunEnd(index);
            for (long id = ids.getRunStart(index); id < endId; ) {
                work.addUnits(1);
                V value = findRun(id, endId);
                long nextId = foundEndId;
                visitor.visitRun(id, nextId, value);
                id = nextId;
            }
        }
    }

    /** Returns whether {@code predicate} accepts the value of one of {@code ids}. */
    boolean hasValue(IdList ids, Predicate<V> predicate) {
        for (int index = 0; runCount > 0 && index < ids.getRunCount(); index++) {
            long endId = ids.getRunEnd(index);
            for (long id = ids.getRunStart(index); id < endId; ) {
                work.addUnits(1);
                V value = findRun(id, endId);
                id = foundEndId;
                if (value != null && predicate.test(value)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Updates all of {@code ids} in their order, also those without a value. The updater must not change this map. */
    void updateRuns(IdList ids, RunUpdater<V> updater) {
        for (int index = 0; index < ids.getRunCount(); index++) {
            long endId = ids.getRunEnd(index);
            for (long id = ids.getRunStart(index); id < endId; ) {
                work.addUnits(2);
                V oldValue = findRun(id, endId);
                long nextId = foundEndId;
                V value = updater.updateRun(id, nextId, oldValue);
                if (value != oldValue) {
                    putRun(id, (int) (nextId - id), value);
                }
                id = nextId;
            }
        }
    }

    /** Returns the value of {@code id}, and sets {@link #foundEndId} to the end of its run or gap, up to {@code endId}. */
    private @Nullable V findRun(long id, long endId) {
        Object slot = getSlot(id);
        int offset = Window.getOffset(id);
        foundEndId = endId;
        if (slot instanceof RunTable table) {
            if (!table.seek(offset)) {
                return null;
            }
            boolean isInRun = table.getStart() <= offset;
            foundEndId = Math.min(endId, id - offset + (isInRun ? table.getEnd() : table.getStart()));
            return isInRun ? toValue(table.getValue()) : null;
        } else if (slot == null || offset > 0) {
            return null;
        }
        foundEndId = id + 1;
        return toValue(slot);
    }

    private void putRun(long id, int length, @Nullable V value) {
        long seq = Window.getOriginSeq(id);
        Object[] page = getOrAddPage(seq >> PAGE_BITS);
        int index = (int) seq & (PAGE_SIZE - 1);
        int offset = Window.getOffset(id);
        if (offset + length == 1 && !(page[index] instanceof RunTable)) {
            runCount += (value == null ? 0 : 1) - (page[index] == null ? 0 : 1);
            page[index] = value;
            return;
        }
        RunTable table;
        if (page[index] instanceof RunTable existing) {
            table = existing;
        } else {
            table = new RunTable();
            table.putRun(0, 1, page[index]);
        }
        runCount -= table.getRunCount();
        table.putRun(offset, offset + length, value);
        runCount += table.getRunCount();
        page[index] = table.getRunCount() == 0 ? null : table;
    }

    private @Nullable Object getSlot(long id) {
        long seq = Window.getOriginSeq(id);
        long pageIndex = (seq >> PAGE_BITS) - firstPageNumber;
        Object[] page = pageIndex >= 0 && pageIndex < pages.length ? pages[(int) pageIndex] : null;
        return page == null ? null : page[(int) seq & (PAGE_SIZE - 1)];
    }

    private Object[] getOrAddPage(long pageNumber) {
        firstPageNumber = pages.length == 0 ? pageNumber : firstPageNumber;
        if (pageNumber < firstPageNumber) {
            int addedCount = (int) Math.max(firstPageNumber - pageNumber, pages.length);
            Object[][] extended = new Object[addedCount + pages.length][];
            System.arraycopy(pages, 0, extended, addedCount, pages.length);
            pages = extended;
            firstPageNumber -= addedCount;
        }
        int index = (int) (pageNumber - firstPageNumber);
        if (index >= pages.length) {
            pages = Arrays.copyOf(pages, Math.max(index + 1, 2 * pages.length));
        }
        Object[] page = pages[index];
        if (page == null) {
            page = new Object[PAGE_SIZE];
            pages[index] = page;
        }
        return page;
    }

    @SuppressWarnings("unchecked")
    private @Nullable V toValue(@Nullable Object value) {
        return (V) value;
    }
}
