package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.Segment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Reads segments in order of sequence, several ahead at a time. */
final class SegmentScan {
    /** Reading a segment of 64 MiB, the size of the largest round, holds its frame and three copies of its content. */
    private static final long HEAP_BYTES_PER_SEGMENT = 256 << 20;

    private static final int PREFETCH_COUNT =
            (int) Math.max(1, Math.min(8, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SEGMENT));

    /** The intact segments with one sequence, and one line for each damaged one. */
    record Step(long sequence, List<Segment> segments, List<String> problems) {}

    private SegmentScan() {}

    /** Visits each sequence from {@code firstSequence} through the last known one that {@code isNeeded} accepts. */
    static void visitSegments(
            Catalog catalog, ShardTaskRunner tasks, long firstSequence, LongPredicate isNeeded, Consumer<Step> visitor)
            throws IOException, InterruptedException {
        long lastSequence = catalog.findLastSequence();
        Consumer<Supplier<String>> printProgress = tasks.createProgressPrinter();
        ExecutorService executor = Executors.newFixedThreadPool(PREFETCH_COUNT);
        try {
            var pendingSteps = new ArrayDeque<Future<Step>>();
            long nextSequence = Math.max(1, firstSequence);
            while (nextSequence <= lastSequence || !pendingSteps.isEmpty()) {
                if (nextSequence <= lastSequence && pendingSteps.size() < PREFETCH_COUNT) {
                    long sequence = nextSequence++;
                    if (isNeeded.test(sequence)) {
                        pendingSteps.add(executor.submit(() -> readStep(catalog, sequence)));
                    }
                } else {
                    Step step = ShardTaskRunner.getResult(pendingSteps.remove());
                    visitor.accept(step);
                    printProgress.accept(() -> "Reading the log: segment " + step.sequence() + " of " + lastSequence);
                }
            }
        } finally {
            executor.shutdownNow();
        }
    }

    private static Step readStep(Catalog catalog, long sequence) throws IOException {
        var step = new Step(sequence, new ArrayList<>(), new ArrayList<>());
        List<String> keys = catalog.segmentKeys().getOrDefault(sequence, List.of());
        if (keys.isEmpty()) {
            step.problems().add(catalog.store().getLocation(Segment.createKeyPrefix(sequence) + "*") + " is missing");
        }
        for (String key : keys) {
            try {
                step.segments().add(Segment.readSegment(catalog.store(), key));
            } catch (DamagedObjectException damage) {
                step.problems().add(damage.getMessage());
            }
        }
        return step;
    }
}
