package dev.lattice.conflict;

import dev.lattice.conflict.Passages.DisputedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lists the disputed runs of the head without reading all of it. It searches where the previous listing found runs, and around the
 * entries that have added disputes since. A count of the present disputed characters verifies that, and a full scan is the fallback.
 */
final class DisputeLocator {
    private static final int CHANGE_RADIUS = 256;

    /** Runs that are at most this far apart share a range. */
    private static final int RUN_GAP = 16;

    /** With more ranges, moving them through each entry costs more than a full scan. */
    private static final int MAX_RANGE_COUNT = 2048;

    private final Window window;
    private final Disputes disputes;

    /** The start and the end of each range in version {@link #boundsSeq}. */
    private int[] bounds = {};

    private long boundsSeq;

    DisputeLocator(Window window, Disputes disputes) {
        this.window = window;
        this.disputes = disputes;
        boundsSeq = window.getHeadSeq();
    }

    /** Returns the disputed runs of the head, in order. */
    List<DisputedRun> listRuns() {
        // In a crowded clause, most disputed runs are deleted, and counting them costs more than a full scan.
        boolean scansAll = window.getHead().getRunCount() < disputes.runs.getRunCount();
        long presentLength = scansAll ? 0 : countPresentCharacters();
        List<DisputedRun> runs = presentLength == 0 ? List.of() : searchRanges();
        if (scansAll || runs.stream().mapToLong(DisputedRun::length).sum() != presentLength) {
            runs = Passages.listRuns(disputes, window.getHead(), 0, Integer.MAX_VALUE);
        }
        var newBounds = new int[2 * runs.size()];
        int count = 0;
        for (DisputedRun run : runs) {
            if (count == 0 || run.index() > newBounds[count - 1] + RUN_GAP) {
                newBounds[count] = run.index();
                count += 2;
            }
            newBounds[count - 1] = run.getEnd();
        }
        bounds = Arrays.copyOf(newBounds, count);
        boundsSeq = window.getHeadSeq();
        return runs;
    }

    private long countPresentCharacters() {
        var ids = new IdList.Builder();
        long[] length = {0};
        disputes.runs.visitAll((startId, endId, dispute) -> ids.addRun(startId, endId));
        window.removals.visitRuns(
                ids.build(),
                (startId, endId, removal) -> length[0] += removal == null || !removal.isAbsent() ? endId - startId : 0);
        return length[0];
    }

    private List<DisputedRun> searchRanges() {
        int count = bounds.length;
        int[] moved = bounds;
        for (long seq = boundsSeq + 1; seq <= window.getHeadSeq(); seq++) {
            Edit edit = window.getEdit(seq);
            if (count + 2L * edit.changes.size() > 2 * MAX_RANGE_COUNT) {
                return List.of();
            }
            for (ChangeSpan span : ChangeSpan.listSpans(edit.delta)) {
                for (int index = 0; index < count; index++) {
                    if (moved[index] > span.baseEnd()) {
                        moved[index] += span.lengthChange();
                    } else if (moved[index] >= span.start()) {
                        // The range covers all of the span, which is cheaper than a transformation.
                        moved[index] = index % 2 == 0 ? span.start() : span.baseEnd() + span.lengthChange();
                    }
                }
            }
            for (Change change : edit.addsDispute ? edit.changes : List.<Change>of()) {
                moved = count < moved.length ? moved : Arrays.copyOf(moved, 2 * count + 2);
                moved[count++] = Math.max(0, change.resultIndex() - CHANGE_RADIUS);
                moved[count++] = change.getResultEndIndex() + CHANGE_RADIUS;
            }
        }
        var ranges = new long[count / 2];
        for (int index = 0; index < ranges.length; index++) {
            ranges[index] = ((long) moved[2 * index] << 32) | moved[2 * index + 1];
        }
        Arrays.sort(ranges);
        return listRunsIn(ranges);
    }

    /** Each of {@code ranges} has its start in the high half, and they ascend. */
    private List<DisputedRun> listRunsIn(long[] ranges) {
        List<DisputedRun> runs = new ArrayList<>();
        for (int index = 0; index < ranges.length; ) {
            int start = (int) (ranges[index] >> 32);
            int end = (int) ranges[index++];
            // Adjacent ranges are joined too, so that no run is split.
            for (; index < ranges.length && (int) (ranges[index] >> 32) <= end; index++) {
                end = Math.max(end, (int) ranges[index]);
            }
            runs.addAll(Passages.listRuns(disputes, window.getHead(), start, end));
        }
        return runs;
    }
}
