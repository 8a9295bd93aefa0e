package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The selections of a client and of the other participants. All indexes refer to the client's local copy. */
public final class Presence {
    private final EventLoop loop;
    private final DocumentCopy copy;
    private final PendingEdits pendingEdits;
    private final SelectionPublisher.Sender sender;
    private final @Nullable ParticipantTracker tracker;

    private @Nullable SelectionPublisher publisher;
    private boolean closed;

    Presence(
            ClientEnvironment environment,
            DocumentCopy copy,
            PendingEdits pendingEdits,
            SelectionPublisher.Sender sender) {
        this.loop = environment.loop();
        this.copy = copy;
        this.pendingEdits = pendingEdits;
        this.sender = sender;
        this.tracker = environment.settings().tracksPresence() ? new ParticipantTracker() : null;
    }

    /** Announces the selection. It follows later edits by itself. Before the first call, nothing is announced. */
    public void setSelection(int anchor, int head) {
        Objects.checkIndex(anchor, copy.getLength());
        Objects.checkIndex(head, copy.getLength());
        if (closed) {
            return;
        }
        if (publisher == null) {
            publisher = new SelectionPublisher(loop, pendingEdits, sender);
        }
        publisher.setSelection(anchor, head);
    }

    /** Returns the other participants. Requires {@link ClientSettings#tracksPresence}. */
    public List<Participant> getParticipants() {
        if (tracker == null) {
            throw new IllegalStateException("getParticipants requires the setting tracksPresence=true");
        }
        return tracker.getParticipants(pendingEdits.getDeltas(), copy.getLength());
    }

    void handleSnapshot(long seq) {
        if (tracker != null) {
            tracker.reset(seq);
        }
    }

    void handleLocalChange(Delta change) {
        if (publisher != null) {
            publisher.handleLocalChange(change);
        }
    }

    void handleEntry(ReceivedEntry entry) {
        if (publisher != null) {
            publisher.handleEntry(entry);
        }
        if (tracker != null) {
            tracker.applyEntry(entry);
        }
    }

    /** Returns whether the participants may have changed. */
    boolean handleMessage(ServerMessage.Presence message, String ownUser, String ownClientId) {
        if (tracker == null && publisher == null) {
            return false;
        }
        if (tracker != null && message.startsList()) {
            tracker.startList();
        }
        for (byte[] encoded : message.participants()) {
            Participant participant = Participant.readFrom(new ByteReader(encoded));
            boolean own =
                    participant.user().equals(ownUser) && participant.clientId().equals(ownClientId);
            if (own) {
                // After a change of gateway, the previous one's report of a departure can follow this client's
                // selection.
                if (!participant.present() || participant.needsReport()) {
                    announceSelection();
                }
            } else if (tracker != null) {
                tracker.updateParticipant(participant);
            }
        }
        if (tracker != null && message.endsList()) {
            tracker.endList();
        }
        return tracker != null;
    }

    void announceSelection() {
        if (publisher != null) {
            publisher.schedulePublication();
        }
    }

    void close() {
        closed = true;
        if (publisher != null) {
            publisher.close();
            publisher = null;
        }
    }
}
