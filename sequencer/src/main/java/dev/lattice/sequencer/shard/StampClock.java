package dev.lattice.sequencer.shard;

import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The time with which an owner stamps entries and freezes: its wall clock while that agrees with the median of all
 * sequencers' clocks, and otherwise that median. The median advances with the monotonic clock, so a step of the wall clock
 * has no effect even before the next report. See journal/bugs/future-stamp-hides-versions.md.
 */
public final class StampClock {
    /** A gateway's measurement can be wrong by this much. */
    private static final long PRECISION_MILLIS = 1_000;

    private final EventLoop loop;
    private boolean hasMedian;
    private long medianOffsetMillis;

    StampClock(EventLoop loop) {
        this.loop = loop;
    }

    public long getTimeMillis() {
        long ownMillis = loop.getWallClockMillis();
        long medianMillis = hasMedian ? getMonotonicMillis() + medianOffsetMillis : ownMillis;
        return Math.max(0, Math.abs(ownMillis - medianMillis) < PRECISION_MILLIS ? ownMillis : medianMillis);
    }

    public long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
    }

    /** Each of {@code offsetsMillis}, which must not be empty, is a gateway's median minus {@link #getMonotonicMillis}. */
    public void setReportedOffsets(LongStream offsetsMillis) {
        long[] sortedMillis = offsetsMillis.sorted().toArray();
        medianOffsetMillis = sortedMillis[sortedMillis.length / 2];
        hasMedian = true;
    }
}
