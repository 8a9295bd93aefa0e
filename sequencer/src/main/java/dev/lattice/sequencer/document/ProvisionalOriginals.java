package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Originals;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.sequencer.conflict.DigitGroups;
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
        return mayShareWord(accepted) ? originals.withTimely(bridge.toOriginal(submission.clientSeq())) : originals;
    }

    /** Returns whether {@code accepted} changes text, and a concurrent entry may touch that text or the words at its ends. */
    private boolean mayShareWord(EditPreparation.Accepted accepted) {
        Delta delta = accepted.delta();
        if ((delta.getInsertedLength() == 0 && delta.getLengthChange() == 0)
                || !recentEntries.hasNearEntry(accepted.bridge(), NEAR_DISTANCE)) {
            return false;
        }
        Document content = accepted.content().createSnapshot();
        int distance = Math.max(
                measureWord(content, delta.getStartIndex() - 1, -1),
                measureWord(content, delta.getBaseLength() + delta.getLengthChange(), 1));
        return recentEntries.hasNearEntry(accepted.bridge(), distance);
    }

    /** Returns at least the length of the word from {@code firstIndex} in the direction of {@code step}, up to a limit. */
    private static int measureWord(Document content, int firstIndex, int step) {
        int length = 0;
        for (int index = firstIndex;
                length < NEAR_DISTANCE && index >= 0 && index < content.getLength();
                index += step) {
            char unit = content.getCharAt(index);
            if ((Character.isWhitespace(unit) && !isBetweenDigits(content, index))
                    || (Character.isIdeographic(unit) && !DigitGroups.isIdeographicNumeral(unit))) {
                break;
            }
            length++;
        }
        return length;
    }

    /** A space there may separate the digit groups of one number. */
    private static boolean isBetweenDigits(Document content, int index) {
        return index > 0
                && index + 1 < content.getLength()
                && Character.isDigit(content.getCharAt(index - 1))
                && Character.isDigit(content.getCharAt(index + 1));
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
