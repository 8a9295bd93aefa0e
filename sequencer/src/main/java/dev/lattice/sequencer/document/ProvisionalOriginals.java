package dev.lattice.sequencer.document;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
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

    /** The precision of {@link #LATE_NANOS}. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Changes that are further apart are in different words, unless a word is longer. */
    private static final int NEAR_DISTANCE = 32;

    private static final int MAX_NUMBER_LENGTH = 20;

    private record Sample(long seq, long nanos) {}

    private final RecentEntries recentEntries;
    private final ClusterLevel clusterLevel;

    /** The append times of some entries that are not yet late. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>(1);

    /** The entries through this one are over {@link #LATE_NANOS} old. */
    private long lateSeq;

    ProvisionalOriginals(RecentEntries recentEntries, ClusterLevel clusterLevel) {
        this.recentEntries = recentEntries;
        this.clusterLevel = clusterLevel;
    }

    boolean isEnabled() {
        return clusterLevel.isEnabled(Feature.PROVISIONAL_ORIGINALS);
    }

    /** Returns what to log with {@code accepted} as the next of the recent entries. */
    Originals selectOriginals(
            Submission submission, ClientState client, EditPreparation.Accepted accepted, long nowNanos) {
        Bridge bridge = accepted.bridge();
        long seq = recentEntries.getHeadSeq() + 1;
        recordTime(seq, nowNanos);
        Originals originals = submission.selectOriginals(seq);
        boolean isOvertaken = bridge.baseSeq() + bridge.edits().size() < seq;
        if (!submission.pipelined() || !isOvertaken || !isEnabled()) {
            return originals;
        }
        if ((bridge.baseSeq() < lateSeq && recentEntries.hasNearEntry(bridge, NEAR_DISTANCE))
                || bridge.hasLostDeletion(accepted.delta())) {
            client.overlapSeq = seq;
        }
        if (submission.baseSeq() < client.overlapSeq) {
            originals = originals.withProvisional(bridge.toOriginal(submission.clientSeq()));
        }
        return mayShareNumber(accepted) ? originals.withTimely(bridge.toOriginal(submission.clientSeq())) : originals;
    }

    /** Returns whether {@code accepted} inserts a digit, or deletes text next to one, near a concurrent entry. */
    private boolean mayShareNumber(EditPreparation.Accepted accepted) {
        Delta delta = accepted.delta();
        boolean insertsDigit = insertsDigit(delta);
        return (insertsDigit || delta.getLengthChange() < delta.getInsertedLength())
                && recentEntries.hasNearEntry(accepted.bridge(), MAX_NUMBER_LENGTH)
                && (insertsDigit || adjoinsDigit(delta, accepted.content().createSnapshot()));
    }

    private static boolean insertsDigit(Delta delta) {
        for (int index = 0; index < delta.getComponentCount(); index++) {
            Component component = delta.getComponent(index);
            if (component.isInsert() && hasDigit(component.text())) {
                return true;
            }
        }
        return false;
    }

    /** Tests two characters beyond each end of {@code delta} in its result {@code content}, since one may be a separator. */
    private static boolean adjoinsDigit(Delta delta, Document content) {
        Component first = delta.getComponent(0);
        int start = first.isRetain() ? first.length() : 0;
        int end = delta.getBaseLength() + delta.getLengthChange();
        return hasDigit(content.getText(Math.max(0, start - 2), start))
                || hasDigit(content.getText(end, Math.min(content.getLength(), end + 2)));
    }

    private static boolean hasDigit(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isDigit(text.charAt(index))) {
                return true;
            }
        }
        return false;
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
