package dev.lattice.gateway.routing;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.link.GatewayMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One document's stream of committed entries, which follows the document's owner. */
public final class Subscription {
    private final Subscriptions subscriptions;
    final String documentId;
    final SubscriptionListener listener;
    int shard;
    /** Where {@code Subscribe} was sent under {@link #id}; null while there is no route or a retry is pending. */
    @Nullable
    SequencerLink link;

    int id;
    boolean accepted;
    int attemptCount;

    Subscription(Subscriptions subscriptions, String documentId, SubscriptionListener listener) {
        this.subscriptions = subscriptions;
        this.documentId = documentId;
        this.listener = listener;
    }

    /** Returns whether a responsive owner has accepted the subscription. */
    public boolean isLive() {
        return accepted && link != null && link.isResponsive();
    }

    /** Returns how many times {@code Subscribe} has been sent. */
    public int getAttemptCount() {
        return attemptCount;
    }

    /**
     * Forwards an edit. While no owner has accepted the subscription the edit is dropped, because clients resend after
     * the next {@link SubscriptionListener#onSubscribed}.
     *
     * @return false if the link is overloaded, and the client must be asked to resend
     */
    public boolean submitEdit(long connectionId, String user, String clientId, ClientMessage.Submit edit) {
        if (!accepted || link == null) {
            return true;
        }
        if (!link.hasCapacity()) {
            return false;
        }
        link.send(new GatewayMessage.Submit(
                id, connectionId, user, clientId, edit.clientSeq(), edit.baseSeq(), edit.attempt(), edit.delta()));
        return true;
    }

    /** Forwards encoded participants, or drops them if the link is busy. */
    public void sendPresence(List<byte[]> participants) {
        if (accepted && link != null && link.isWritable()) {
            link.send(new GatewayMessage.Presence(id, participants));
        }
    }

    /** Sends {@code Subscribe}, if the shard has an owner. Does not call the listener before returning. */
    public void start() {
        subscriptions.attach(this);
    }

    public void close() {
        subscriptions.remove(this);
    }
}
