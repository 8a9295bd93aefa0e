package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Originals;
import dev.lattice.runtime.ClusterLevel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * A stream's client reports an original a round trip after its edit is logged, or never if it is lost. This keeps a freeze
 * from sealing such an edit unchecked. See docs/protocol.md#provisional-originals.
 */
final class ProvisionalOriginals {
    private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long a client has for its report of a timely edit. */
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The precision of both durations. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Changes that are further apart are in different words, unless a word is longer. */
    private static final int NEAR_DISTANCE = 32;

    /** Under {@link #NEAR_DISTANCE}, or the checks of typists in adjacent lines make a freeze time out. */
    private static final int TIMELY_DISTANCE = 8;

    private record Sample(long seq, long nanos) {}

    private final RecentEntries recentEntries;
    private final ClusterLevel clusterLevel;

    /** The append times of some entries that are not yet late. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>(1);

    /** The entries through this one are over {@link #LATE_NANOS} old. */
    private long lateSeq;

    /** When an edit was last concurrent with an entry near it. */
    private long nearEditNanos;

    /** Until this time, timely edits that are concurrent with an entry near them are checked too. */
    private long nearCheckDeadlineNanos;

    ProvisionalOriginals(RecentEntries recentEntries, ClusterLevel clusterLevel, long nowNanos) {
        this.recentEntries = recentEntries;
        this.clusterLevel = clusterLevel;
        nearCheckDeadlineNanos = nowNanos;
        nearEditNanos = nowNanos - REPORT_TIMEOUT_NANOS;
    }

    boolean isEnabled() {
        return clusterLevel.isEnabled(Feature.PROVISIONAL_ORIGINALS);
    }

    /** Returns until when a client may still report an original or a mark for an edit that is logged. */
    long getReportDeadlineNanos() {
        return nearEditNanos + REPORT_TIMEOUT_NANOS;
    }

    /** Logs provisional originals of timely edits near a concurrent entry until {@code deadlineNanos}. */
    void checkNearEdits(long deadlineNanos) {
        nearCheckDeadlineNanos = Math.max(nearCheckDeadlineNanos, deadlineNanos);
    }

    /** Returns what to log with {@code transformed}, the last edit of {@code bridge}, as the next of the recent entries. */
    Originals selectOriginals(
            Submission submission, ClientState client, Bridge bridge, Delta transformed, long nowNanos) {
        long seq = recentEntries.getHeadSeq() + 1;
        recordTime(seq, nowNanos);
        Originals originals = submission.selectOriginals(seq);
        boolean isOvertaken = bridge.baseSeq() + bridge.edits().size() < seq;
        if (!submission.pipelined() || !isOvertaken || !clusterLevel.isEnabled(Feature.CONFLICT_CHECKS)) {
            return originals;
        }
        boolean isLate = bridge.baseSeq() < lateSeq;
        boolean isNear = (isLate || nowNanos - nearEditNanos >= SAMPLE_INTERVAL_NANOS)
                && recentEntries.hasNearEntry(bridge, NEAR_DISTANCE);
        if (isNear) {
            nearEditNanos = nowNanos;
        }
        boolean mayCollide = nowNanos < nearCheckDeadlineNanos && recentEntries.hasNearEntry(bridge, TIMELY_DISTANCE);
        if ((isLate && isNear) || mayCollide || bridge.hasLostDeletion(transformed)) {
            client.overlapSeq = seq;
        }
        return submission.baseSeq() < client.overlapSeq && isEnabled()
                ? originals.withProvisional(bridge.toOriginal(submission.clientSeq()))
                : originals;
    }

    private void recordTime(long seq, long nowNanos) {
        while (!samples.isEmpty() && nowNanos - samples.getFirst().nanos() > LATE_NANOS) {
            samples.removeFirst();
            lateSeq = (samples.isEmpty() ? seq : samples.getFirst().seq()) - 1;
        }
        if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS) {
            samples.add(new Sample(seq, nowNanos));
        }
    }
}
