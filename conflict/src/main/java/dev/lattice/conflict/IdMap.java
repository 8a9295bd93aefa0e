package dev.lattice.conflict;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

    private static final int FILTER_KEYS_PER_WORD = 4;

    private static final class Run<V> {
        long endId;
        V value;

        Run(long endId, V value) {
            this.endId = endId;
            this.value = value;
        }
    }

    /** No run has IDs of two entries, and most entries insert one character, so a lookup seldom descends a tree. */
    private final Map<Long, TreeMap<Long, Run<V>>> runsByOrigin = new HashMap<>();

    /** Has a bit for each key of {@link #runsByOrigin}, modulo its size, so that most failing lookups cause no cache miss. */
    private long[] originFilter = new long[1];

    private int filterInsertCount;
    private final WorkCounter work;
    private int runCount;

    IdMap(WorkCounter work) {
        this.work = work;
    }

    int getRunCount() {
        return runCount;
    }

    @Nullable
    V get(long id) {
        Run<V> run = findRun(findOriginRuns(id), id);
        return run == null ? null : run.value;
    }

    /** Visits the runs that have a value, in ascending order. */
    void visitAll(RunVisitor<V> visitor) {
        work.addUnits(runCount);
        long[] originSeqs = runsByOrigin.keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        for (long originSeq : originSeqs) {
            Objects.requireNonNull(runsByOrigin.get(originSeq))
                    .forEach((startId, run) -> visitor.visitRun(startId, run.endId, run.value));
        }
    }

    /** Like {@link #visitAll}, in any order and in half of the time. */
    void visitUnordered(RunVisitor<V> visitor) {
        work.addUnits(runCount);
        runsByOrigin
                .values()
                .forEach(runs -> runs.forEach((startId, run) -> visitor.visitRun(startId, run.endId, run.value)));
    }

    /** Visits all of {@code ids} in their order, also those without a value. */
    void visitRuns(IdList ids, RunVisitor<V> visitor) {
        for (int index = 0; index < ids.getRunCount(); index++) {
            long endId = ids.getRunEnd(index);
            for (long id = ids.getRunStart(index); id < endId; ) {
                work.addUnits(1);
                TreeMap<Long, Run<V>> runs = findOriginRuns(id);
                Run<V> run = findRun(runs, id);
                long nextId = run == null ? findGapEnd(runs, id, endId) : Math.min(run.endId, endId);
                visitor.visitRun(id, nextId, run == null ? null : run.value);
                id = nextId;
            }
        }
    }

    /** Updates all of {@code ids} in their order, also those without a value. */
    void updateRuns(IdList ids, RunUpdater<V> updater) {
        for (int index = 0; index < ids.getRunCount(); index++) {
            long endId = ids.getRunEnd(index);
            for (long id = ids.getRunStart(index); id < endId; ) {
                work.addUnits(2);
                long originSeq = Window.getOriginSeq(id);
                TreeMap<Long, Run<V>> runs = findOriginRuns(id);
                runs = runs == null ? addOrigin(originSeq) : runs;
                runCount -= runs.size();
                id = updateFirstRun(runs, id, endId, updater);
                runCount += runs.size();
                if (runs.isEmpty()) {
                    runsByOrigin.remove(originSeq);
                }
            }
        }
    }

    private @Nullable TreeMap<Long, Run<V>> findOriginRuns(long id) {
        long originSeq = Window.getOriginSeq(id);
        return (originFilter[getFilterIndex(originSeq)] & (1L << originSeq)) == 0 ? null : runsByOrigin.get(originSeq);
    }

    private TreeMap<Long, Run<V>> addOrigin(long originSeq) {
        var runs = new TreeMap<Long, Run<V>>();
        runsByOrigin.put(originSeq, runs);
        if (++filterInsertCount > FILTER_KEYS_PER_WORD * originFilter.length) {
            // The new filter has room for at least twice the current keys, and none of the removed ones.
            filterInsertCount = runsByOrigin.size();
            originFilter = new long[Integer.highestOneBit(filterInsertCount)];
            runsByOrigin.keySet().forEach(this::addToFilter);
        }
        addToFilter(originSeq);
        return runs;
    }

    private void addToFilter(long originSeq) {
        originFilter[getFilterIndex(originSeq)] |= 1L << originSeq;
    }

    private int getFilterIndex(long originSeq) {
        return (int) (originSeq / Long.SIZE) & (originFilter.length - 1);
    }

    /** Returns the end of the run that it has updated. */
    private long updateFirstRun(TreeMap<Long, Run<V>> runsByStart, long id, long endId, RunUpdater<V> updater) {
        Map.Entry<Long, Run<V>> entry = runsByStart.floorEntry(id);
        if (entry == null || entry.getValue().endId <= id) {
            long gapEndId = findGapEnd(runsByStart, id, endId);
            V value = updater.updateRun(id, gapEndId, null);
            if (value != null) {
                runsByStart.put(id, new Run<>(gapEndId, value));
            }
            return gapEndId;
        }
        Run<V> run = entry.getValue();
        long nextId = Math.min(run.endId, endId);
        V value = updater.updateRun(id, nextId, run.value);
        if (value == run.value) {
            return nextId;
        }
        if (nextId < run.endId) {
            runsByStart.put(nextId, new Run<>(run.endId, run.value));
        }
        if (entry.getKey() < id) {
            run.endId = id;
            if (value != null) {
                runsByStart.put(id, new Run<>(nextId, value));
            }
        } else if (value == null) {
            runsByStart.remove(id);
        } else {
            run.endId = nextId;
            run.value = value;
        }
        return nextId;
    }

    private @Nullable Run<V> findRun(@Nullable TreeMap<Long, Run<V>> runsByStart, long id) {
        Map.Entry<Long, Run<V>> entry = runsByStart == null ? null : runsByStart.floorEntry(id);
        return entry != null && id < entry.getValue().endId ? entry.getValue() : null;
    }

    private long findGapEnd(@Nullable TreeMap<Long, Run<V>> runsByStart, long id, long endId) {
        Long nextStartId = runsByStart == null || id + 1 == endId ? null : runsByStart.higherKey(id);
        return nextStartId == null ? endId : Math.min(nextStartId, endId);
    }
}
