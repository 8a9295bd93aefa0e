package dev.lattice.coordination.zookeeper;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a member out of an election that it should not win. ZooKeeper has no pre-vote: a former leader that can send but
 * not receive has the longest log, so the others elect it, and then wait 4 s for it (journal/coordinator-pre-vote.md).
 */
final class ElectionAbstention {
    /** The time that the others get for an election without a leader that has resigned. */
    private static final long RESIGNED_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A limit, because the others may need this member: it cannot reach a replacement whose address it does not have. */
    private static final long MAX_UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_INTERVAL_MILLIS = 10;

    private final BooleanSupplier isMajorityReachable;
    private final LongSupplier getNanoTime;
    private final AtomicBoolean hasResigned = new AtomicBoolean();

    ElectionAbstention(BooleanSupplier isMajorityReachable, LongSupplier getNanoTime) {
        this.isMajorityReachable = isMajorityReachable;
        this.getNanoTime = getNanoTime;
    }

    void recordResignation() {
        hasResigned.set(true);
    }

    /** Call before each election. Returns early if the thread is interrupted. */
    void waitUntilEligible() {
        long startNanos = getNanoTime.getAsLong();
        long minNanos = hasResigned.getAndSet(false) ? RESIGNED_NANOS : 0;
        try {
            while (getNanoTime.getAsLong() - startNanos
                    < (isMajorityReachable.getAsBoolean() ? minNanos : MAX_UNREACHABLE_NANOS)) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
