package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Participant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The selections of other participants, kept in the coordinates of the last applied entry. */
final class ParticipantTracker {
    private static final int MAX_PARTICIPANT_COUNT = 10_000;
    static final int UNMOVED = -1;
    private static final int RECENT_ENTRY_COUNT = 1024;

    private record RecentEntry(long seq, Participant.Key author, Delta delta) {}

    private static final class Selection {
        final Participant.Key key;
        String name = "";

        /** The version of the last report, or of the participant's last entry that moved its cursor. */
        long seq = -1;

        int anchor;
        int head;
        boolean isListed;

        Selection(Participant.Key key) {
            this.key = key;
        }

        void applyEntry(RecentEntry entry) {
            if (entry.seq() <= seq) {
                return;
            }
            int cursor = entry.author().equals(key) ? findAuthorCursor(entry.delta()) : UNMOVED;
            if (cursor == UNMOVED) {
                anchor = entry.delta().transformPosition(anchor, true);
                head = entry.delta().transformPosition(head, true);
            } else {
                seq = entry.seq();
                anchor = cursor;
                head = cursor;
            }
        }
    }

    private final Map<Participant.Key, Selection> selections = new LinkedHashMap<>();
    private final ArrayDeque<RecentEntry> recentEntries = new ArrayDeque<>();
    private long seq;

    /** Returns where {@code edit} leaves its author's cursor, or {@link #UNMOVED} if it changes no text. */
    static int findAuthorCursor(Delta edit) {
        boolean changesText = edit.getInsertedLength() > 0 || edit.getLengthChange() != 0;
        return changesText ? edit.getBaseLength() + edit.getLengthChange() : UNMOVED;
    }

    void reset(long snapshotSeq) {
        selections.clear();
        recentEntries.clear();
        seq = snapshotSeq;
    }

    void applyEntry(ReceivedEntry entry) {
        seq = entry.getSeq();
        var recentEntry =
                new RecentEntry(seq, new Participant.Key(entry.getUser(), entry.getClientId()), entry.getDelta());
        if (recentEntries.size() == RECENT_ENTRY_COUNT) {
            recentEntries.removeFirst();
        }
        recentEntries.addLast(recentEntry);
        selections.values().forEach(selection -> selection.applyEntry(recentEntry));
    }

    void startList() {
        selections.values().forEach(selection -> selection.isListed = false);
    }

    /** Forgets the participants without an update since {@link #startList}. */
    void endList() {
        selections.values().removeIf(selection -> !selection.isListed);
    }

    /** A selection older than the recent entries is approximate. */
    void updateParticipant(Participant participant) {
        Participant.Key key = participant.getKey();
        if (!participant.present()) {
            selections.remove(key);
            return;
        }
        boolean unknown = !selections.containsKey(key);
        if (unknown && selections.size() >= MAX_PARTICIPANT_COUNT) {
            return;
        }
        Selection selection = selections.computeIfAbsent(key, Selection::new);
        selection.name = participant.name();
        selection.isListed = true;
        if (unknown || participant.seq() >= Math.max(selection.seq, seq - recentEntries.size())) {
            selection.seq = participant.seq();
            selection.anchor = Math.min(participant.anchor(), Schema.MAX_DOCUMENT_LENGTH);
            selection.head = Math.min(participant.head(), Schema.MAX_DOCUMENT_LENGTH);
            recentEntries.forEach(selection::applyEntry);
        }
    }

    /** Returns the selections in the local copy, which has {@code pendingEdits} and {@code localLength}. */
    List<Participant> getParticipants(List<Delta> pendingEdits, int localLength) {

        var participants = new ArrayList<Participant>();
        selections.forEach((key, selection) -> participants.add(new Participant(
                key.user(),
                key.clientId(),
                selection.name,
                true,
                seq,
                getLocalIndex(selection.anchor, pendingEdits, localLength),
                getLocalIndex(selection.head, pendingEdits, localLength))));
        return participants;
    }

    private static int getLocalIndex(int confirmedIndex, List<Delta> pendingEdits, int localLength) {
        int index = confirmedIndex;
        for (Delta edit : pendingEdits) {
            index = edit.transformPosition(index, true);
        }
        return Math.min(index, localLength - 1);
    }
}
