package dev.lattice.loadgen.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * What one typist typed, and which edits were acknowledged. An edit holds one or more keystrokes.
 *
 * <p>Only {@link #getScheduledNanos} and {@link #findScheduledNanos} may be called from other threads while the typist runs.
 */
public final class TypingRecord {
    private static final Pattern MARKER = Pattern.compile("⟦[^⟦⟧]{1,80}⟧");

    /**
     * One or more keystrokes, with all the text that they inserted and deleted in the typist's copy.
     *
     * @param seenSeq the last entry in that copy at the first of them
     */
    public record Edit(long[] scheduledNanos, String insertedText, String deletedText, long seenSeq) {
        private Edit append(Edit later) {
            return new Edit(
                    LongStream.concat(Arrays.stream(scheduledNanos), Arrays.stream(later.scheduledNanos))
                            .toArray(),
                    insertedText + later.insertedText,
                    deletedText + later.deletedText,
                    seenSeq);
        }
    }

    private final String user;
    private final List<Edit> edits = new ArrayList<>();
    private final LongArrayList acknowledgedSeqs = new LongArrayList();
    private final List<String> markers = new ArrayList<>();
    private boolean isSdk;
    private boolean hasUnknownEdits;

    public TypingRecord(String user) {
        this.user = user;
    }

    /** Returns a pattern that matches the result of {@link #createMarker}. */
    static Pattern getMarkerPattern() {
        return MARKER;
    }

    /** The owner logs a repair under the user whose second copy of a text it deletes. Nobody typed it. */
    public static boolean isRepair(String clientId) {
        return clientId.startsWith("repair:");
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
     */
    public synchronized void submitKeystroke(LongSupplier submit, Edit keystroke) {
        long clientSeq = submit.getAsLong();
        if (clientSeq == edits.size() + 1) {
            edits.add(keystroke);
        } else if (clientSeq == edits.size()) {
            edits.set(edits.size() - 1, getEdit(clientSeq).append(keystroke));
        } else {
            throw new IllegalStateException(
                    "clientSeq=%d of user=%s does not follow editCount=%d".formatted(clientSeq, user, edits.size()));
        }
    }

    /** Records that the oldest unacknowledged edit was given {@code seq}. */
    public synchronized void addAcknowledgement(long seq) {
        acknowledgedSeqs.addLong(seq);
    }

    /** Records an edit of the SDK, whose keystrokes are known only once it is saved. */
    public synchronized void addSavedEdit(Edit edit, long seq) {
        isSdk = true;
        edits.add(edit);
        addAcknowledgement(seq);
    }

    /** Records the keystrokes that an SDK client never saved. The log may hold them, in any number of edits. */
    public synchronized void addUnsavedKeystrokes(long[] scheduledNanos) {
        edits.add(new Edit(scheduledNanos, "", "", 0));
        hasUnknownEdits = true;
    }

    /** Returns the times of the keystrokes that were acknowledged as {@code seq}, unless that is yet to happen. */
    public synchronized Optional<long[]> findScheduledNanos(long seq) {
        int index = Collections.binarySearch(acknowledgedSeqs, seq);
        return -index - 1 == acknowledgedSeqs.size() ? Optional.empty() : Optional.of(getScheduledNanos(index + 1L));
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

    /** Returns whether an empty entry of this typist is one that the SDK added, and its API does not show. */
    boolean isHiddenEdit(long seq) {
        return isSdk && Collections.binarySearch(acknowledgedSeqs, seq) < 0;
    }

    boolean isUnknownEdit(long clientSeq) {
        return hasUnknownEdits && clientSeq > countAcknowledgements();
    }
}
