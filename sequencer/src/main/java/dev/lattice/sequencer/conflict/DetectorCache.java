package dev.lattice.sequencer.conflict;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the windows and the cached versions of a node's checkers within one budget, by releasing them. That changes no result. A checker
 * is outside the budget while one of its tasks runs, and the threads for conflict work limit the number of those. Thread-safe.
 */
final class DetectorCache {
    /** A busy document has a round in this time. */
    private static final long MAX_ACTIVE_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Usage(long byteCount, long lastUseNanos) {}

    /** The checkers that have a window and no running task, from the least recently used. */
    private final Map<ConflictChecker, Usage> windows = new LinkedHashMap<>();

    /** Those that have only the version from which a reload starts. */
    private final Map<ConflictChecker, Usage> versions = new LinkedHashMap<>();

    /** Those that have nothing to release. */
    private final Map<ConflictChecker, Usage> checkpoints = new HashMap<>();

    private final Set<ConflictChecker> runningCheckers = new HashSet<>();
    private long maxBytes = Long.MAX_VALUE;
    private long byteCount;
    private long releaseCount;

    /** The next task enforces it. */
    synchronized void setMaxBytes(long newMaxBytes) {
        maxBytes = newMaxBytes;
    }

    synchronized void addChecker(ConflictChecker checker) {
        addUsage(checkpoints, checker, 0);
    }

    synchronized void removeChecker(ConflictChecker checker) {
        runningCheckers.remove(checker);
        removeUsage(checker);
    }

    /** No other thread uses {@code checker} until {@link #finishTask}. */
    synchronized void startTask(ConflictChecker checker) {
        if (removeUsage(checker)) {
            runningCheckers.add(checker);
        }
    }

    /**
     * Releases inactive windows until that of {@code checker} fits, and otherwise that one. Busy documents take turns, so releasing the least
     * recently used of them would make every round a reload. Versions are released last, since they save the most work for their size.
     */
    synchronized void finishTask(ConflictChecker checker, long nowNanos) {
        if (!runningCheckers.remove(checker)) {
            return;
        }
        boolean mayFit = addUsage(windows, checker, nowNanos) <= maxBytes;
        while (byteCount > maxBytes && !windows.isEmpty()) {
            Map.Entry<ConflictChecker, Usage> oldest =
                    windows.entrySet().iterator().next();
            boolean isInactive = nowNanos - oldest.getValue().lastUseNanos > MAX_ACTIVE_AGE_NANOS;
            ConflictChecker released =
                    (mayFit && isInactive) || !windows.containsKey(checker) ? oldest.getKey() : checker;
            removeUsage(released);
            released.releaseWindow();
            releaseCount++;
            if (addUsage(versions, released, 0) > maxBytes / 2) {
                releaseVersions(released);
            }
        }
        while (byteCount > maxBytes && !versions.isEmpty()) {
            releaseVersions(versions.keySet().iterator().next());
        }
    }

    private void releaseVersions(ConflictChecker checker) {
        removeUsage(checker);
        checker.releaseVersions();
        addUsage(checkpoints, checker, 0);
    }

    /** Returns the size of {@code checker}. */
    private long addUsage(Map<ConflictChecker, Usage> checkers, ConflictChecker checker, long nowNanos) {
        var usage = new Usage(checker.estimateHeapBytes(), nowNanos);
        checkers.put(checker, usage);
        byteCount += usage.byteCount;
        return usage.byteCount;
    }

    private boolean removeUsage(ConflictChecker checker) {
        for (Map<ConflictChecker, Usage> checkers : List.of(windows, versions, checkpoints)) {
            Usage usage = checkers.remove(checker);
            if (usage != null) {
                byteCount -= usage.byteCount;
                return true;
            }
        }
        return false;
    }

    synchronized boolean isReleased(ConflictChecker checker) {
        return !windows.containsKey(checker);
    }

    /** Returns whether the checkpoints and the lists of conflicts exceed the budget, without any window. */
    synchronized boolean isOverBudget() {
        return byteCount > maxBytes;
    }

    synchronized long getByteCount() {
        return byteCount;
    }

    synchronized long getReleaseCount() {
        return releaseCount;
    }
}
