package dev.lattice.sequencer.document;

import dev.lattice.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Each user's share of one event loop for applying edits, over all documents. Past it, that user's edits are prepared on another
 * thread, where users take turns.
 */
final class LoopShares {
    /** Keystrokes cost less, and are not counted. The gateways' limit on edits per second bounds them. */
    private static final long MAX_UNCOUNTED_COST = 2000;

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** About a tenth of an interval. */
    private static final long MAX_INTERVAL_COST = 400_000;

    private final EventLoop loop;
    private final Map<String, Long> costsByUser = new HashMap<>();

    LoopShares(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns what applying the next edit of {@code user} may cost. */
    long getRemainingCost(String user) {
        return costsByUser.isEmpty()
                ? MAX_INTERVAL_COST
                : Math.max(MAX_UNCOUNTED_COST, MAX_INTERVAL_COST - costsByUser.getOrDefault(user, 0L));
    }

    void addCost(String user, long cost) {
        if (cost > MAX_UNCOUNTED_COST) {
            if (costsByUser.isEmpty()) {
                loop.schedule(INTERVAL_NANOS, costsByUser::clear);
            }
            costsByUser.merge(user, cost, Long::sum);
        }
    }
}
