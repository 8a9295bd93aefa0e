package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Participant;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The selections of other participants, kept in the coordinates of the last applied entry. */
final class ParticipantTracker {
    static final int MAX_PARTICIPANT_COUNT = 10_000;
    private static final int RECENT_ENTRY_COUNT = 1024;
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

    record Key(String user, String clientId) {}

    private static final class Selection {
        String name = "";
        long seq;
        int anchor;
        int head;
        long lastSeenNanos;

        void transformThrough(Delta entry) {
            anchor = entry.transformPosition(anchor, true);
            head = entry.transformPosition(head, true);
        }
    }

    private final EventLoop loop;
    private final Map<Key, Selection> selections = new LinkedHashMap<>();
    private final ArrayDeque<Delta> recentEntries = new ArrayDeque<>();
    private long seq;

    ParticipantTracker(EventLoop loop) {
        this.loop = loop;
    }

    void reset(long snapshotSeq) {
        selections.clear();
        recentEntries.clear();
        seq = snapshotSeq;
    }

    void applyEntry(ReceivedEntry entry) {
        seq = entry.getSeq();
        Delta delta = entry.getDelta();
        if (recentEntries.size() == RECENT_ENTRY_COUNT) {
            recentEntries.removeFirst();
        }
        recentEntries.addLast(delta);
        for (Selection selection : selections.values()) {
            if (selection.seq < seq) {
                selection.transformThrough(delta);
            }
        }
        Selection author = selections.get(new Key(entry.getUser(), entry.getClientId()));
        if (author != null) {
            author.lastSeenNanos = loop.getNanoTime();
            if (author.seq < seq
                    && !delta.isEmpty()
                    && !delta.getComponent(delta.getComponentCount() - 1).isRetain()) {
                author.anchor = delta.getBaseLength() + delta.getLengthChange();
                author.head = author.anchor;
            }
        }
    }

    /** Returns whether {@code participant} was unknown. A selection older than the recent entries is approximate. */
    boolean updateParticipant(Participant participant) {
        var key = new Key(participant.user(), participant.clientId());
        if (!participant.present()) {
            selections.remove(key);
            return false;
        }
        boolean unknown = !selections.containsKey(key);
        if (unknown) {
            removeExpiredParticipants();
            if (selections.size() >= MAX_PARTICIPANT_COUNT) {
                return false;
            }
        }
        var selection = new Selection();
        selection.name = participant.name();
        selection.seq = participant.seq();
        selection.anchor = Math.min(participant.anchor(), Schema.MAX_DOCUMENT_LENGTH);
        selection.head = Math.min(participant.head(), Schema.MAX_DOCUMENT_LENGTH);
        selection.lastSeenNanos = loop.getNanoTime();
        long entrySeq = seq - recentEntries.size();
        for (Delta entry : recentEntries) {
            if (++entrySeq > participant.seq()) {
                selection.transformThrough(entry);
            }
        }
        selections.put(key, selection);
        return unknown;
    }

    /** Returns the selections in the local copy, which has {@code pendingEdits} and {@code localLength}. */
    List<Participant> getParticipants(List<Delta> pendingEdits, int localLength) {
        removeExpiredParticipants();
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

    private void removeExpiredParticipants() {
        long nowNanos = loop.getNanoTime();
        selections.values().removeIf(selection -> nowNanos - selection.lastSeenNanos > EXPIRY_NANOS);
    }
}
