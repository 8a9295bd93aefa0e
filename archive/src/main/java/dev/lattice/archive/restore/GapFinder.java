package dev.lattice.archive.restore;

import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.sequencer.admin.LogPage;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the periods to which an intact archive cannot be restored, because it has had to start a shard's log again. */
final class GapFinder {
    private final Map<Integer, List<Catalog.Base>> basesByShard;
    private final NavigableMap<Long, Long> endMillisByStart = new TreeMap<>();
    private List<ShardCursor> previousCursors = List.of();

    GapFinder(Catalog catalog) {
        basesByShard = catalog.groupBasesByShard();
    }

    void addSegment(Segment segment) {
        for (LogPage page : segment.pages()) {
            ShardCursor cursor = segment.cursors().get(page.shard());
            if (cursor.startSequence() == segment.sequence()) {
                addRestart(basesByShard.getOrDefault(page.shard(), List.of()), cursor);
            }
        }
        previousCursors = segment.cursors();
    }

    /** Returns a line for each period, each preceded by a line break. */
    String describeGaps() {
        var periods = new ArrayDeque<long[]>();
        endMillisByStart.forEach((startMillis, endMillis) -> {
            if (periods.isEmpty() || periods.getLast()[1] < startMillis) {
                periods.add(new long[] {startMillis, endMillis});
            }
            periods.getLast()[1] = Math.max(periods.getLast()[1], endMillis);
        });
        return periods.stream()
                .map(period -> "\nIt lacks the log of some shards between %s and %s."
                        .formatted(Instant.ofEpochMilli(period[0]), Instant.ofEpochMilli(period[1])))
                .collect(Collectors.joining());
    }

    private void addRestart(List<Catalog.Base> bases, ShardCursor cursor) {
        OptionalLong endMillis = bases.stream()
                .filter(base -> base.manifest().firstSequence() > cursor.startSequence())
                .mapToLong(base -> base.copy().finishedMillis())
                .min();
        bases.stream()
                .filter(base -> base.manifest().firstSequence() <= cursor.startSequence())
                .findFirst()
                .ifPresent(earlier -> endMillis.ifPresent(
                        end -> endMillisByStart.merge(findCompleteMillis(earlier.copy()), end, Math::max)));
    }

    private long findCompleteMillis(ShardCopy copy) {
        return Math.max(
                copy.cursor().completeMillis(),
                previousCursors.isEmpty()
                        ? 0
                        : previousCursors.get(copy.shard()).completeMillis());
    }
}
