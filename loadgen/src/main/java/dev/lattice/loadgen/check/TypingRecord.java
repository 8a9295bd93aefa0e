package dev.lattice.loadgen.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.agrona.collections.LongArrayList;

/**
 * What one typist typed, and which edits were acknowledged. An edit holds one or more keystrokes.
 *
 * <p>Only {@link #getScheduledNanos} may be called from other threads while the typist runs.
 */
public final class TypingRecord {
    private static final Pattern MARKER = Pattern.compile("⟦[^⟦⟧]{1,80}⟧");

    /** @param insertDigest of the text that the edit inserts, after any composition */
    record Edit(long[] scheduledNanos, long insertDigest) {}

    private final String user;
    private final List<Edit> edits = new ArrayList<>();
    private final LongArrayList acknowledgedSeqs = new LongArrayList();
    private final List<String> markers = new ArrayList<>();
    private long netTextDigest;

    public TypingRecord(String user) {
        this.user = user;
    }

    /** Returns a pattern that matches the result of {@link #createMarker}. */
    static Pattern getMarkerPattern() {
        return MARKER;
    }

    /** Returns a unique text, which the typist must insert and nobody may delete or split. */
    public String createMarker() {
        String marker = "⟦" + user + "." + markers.size() + "⟧";
        markers.add(marker);
        return marker;
    }

    /**
     * Submits a keystroke and records it, atomically, because a receiver on another thread may look it up at once.
     *
     * @param submit returns the {@code clientSeq} of the edit that carries the keystroke
     * @param cancelledText the part of {@code deletedText} that the previous keystroke's edit inserts; if this
     *     keystroke is composed into that edit, it is never sent
     * @return whether the keystroke was composed into the previous edit
     */
    public synchronized boolean submitKeystroke(
            LongSupplier submit, long scheduledNanos, String insertedText, String deletedText, String cancelledText) {
        long clientSeq = submit.getAsLong();
        boolean isComposed = clientSeq == edits.size();
        long insertedDigest = Digests.digestText(insertedText);
        netTextDigest += insertedDigest - Digests.digestText(deletedText);
        if (clientSeq == edits.size() + 1) {
            edits.add(new Edit(new long[] {scheduledNanos}, insertedDigest));
        } else if (isComposed) {
            Edit edit = edits.get(edits.size() - 1);
            long[] times = Arrays.copyOf(edit.scheduledNanos(), edit.scheduledNanos().length + 1);
            times[times.length - 1] = scheduledNanos;
            long insertDigest = edit.insertDigest() + insertedDigest - Digests.digestText(cancelledText);
            edits.set(edits.size() - 1, new Edit(times, insertDigest));
        } else {
            throw new IllegalStateException(
                    "clientSeq=%d of user=%s does not follow editCount=%d".formatted(clientSeq, user, edits.size()));
        }
        return isComposed;
    }

    /** Records that the oldest unacknowledged edit was given {@code seq}. */
    public void addAcknowledgement(long seq) {
        acknowledgedSeqs.addLong(seq);
    }

    /** Returns the times of the keystrokes in an edit; none if the typist never made it. */
    public synchronized long[] getScheduledNanos(long clientSeq) {
        return clientSeq >= 1 && clientSeq <= edits.size() ? getEdit(clientSeq).scheduledNanos() : new long[0];
    }

    /** Passes the time of each keystroke that is unacknowledged or has a number above {@code seq}. */
    public void forEachKeystrokeAfter(long seq, LongConsumer action) {
        for (int index = edits.size() - 1;
                index >= 0 && (index >= acknowledgedSeqs.size() || acknowledgedSeqs.getLong(index) > seq);
                index--) {
            Arrays.stream(edits.get(index).scheduledNanos()).forEach(action);
        }
    }

    public String getUser() {
        return user;
    }

    public int countUnsavedEdits() {
        return edits.size() - acknowledgedSeqs.size();
    }

    int countEdits() {
        return edits.size();
    }

    int countAcknowledgements() {
        return acknowledgedSeqs.size();
    }

    Edit getEdit(long clientSeq) {
        return edits.get((int) clientSeq - 1);
    }

    long getAcknowledgedSeq(long clientSeq) {
        return acknowledgedSeqs.getLong((int) clientSeq - 1);
    }

    List<String> getMarkers() {
        return markers;
    }

    long getNetTextDigest() {
        return netTextDigest;
    }
}
