package dev.lattice.gateway.routing;

import dev.lattice.protocol.Originals;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.link.GatewayMessage;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One document's stream of committed entries, which follows the document's owner. */
public final class Subscription {
    private static final long IDLE_TICKS = 100;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Subscriptions subscriptions;
    final String documentId;
    final SubscriptionListener listener;
    final EditTimer editTimer = new EditTimer();
    int shard;
    /** Where {@code Subscribe} was sent under {@link #id}; null while there is no route or a retry is pending. */
    @Nullable
    SequencerLink link;

    int id;
    boolean accepted;
    int attemptCount;

    /** What owners have announced, from which the next one resumes. Both are 0 until one has accepted. */
    long generation;

    long headSeq;

    /** While the subscription is deferred, the tick at which it is sent. */
    long dueTick;

    /** Whether the last {@code Subscribe} let the owner answer all others first. */
    private boolean isRequestedAsIdle;

    private long lastUsedTick = NEVER;
    private long lastEditTick = NEVER;

    Subscription(Subscriptions subscriptions, String documentId, SubscriptionListener listener) {
        this.subscriptions = subscriptions;
        this.documentId = documentId;
        this.listener = listener;
    }

    /** Returns whether a responsive owner has accepted the subscription. */
    public boolean isLive() {
        return accepted && link != null && link.isResponsive();
    }

    /** Returns whether a responsive owner has yet to answer {@code Subscribe}. */
    public boolean isQueuedAtOwner() {
        return !accepted && link != null && link.isResponsive();
    }

    /** Returns whether the shard has a new owner, at which this idle subscription awaits its turn. */
    public boolean isDeferred() {
        return subscriptions.isDeferred(this);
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
    public boolean submitEdit(
            long connectionId,
            String user,
            String clientId,
            ClientMessage.Submit edit,
            Originals originals,
            String authorName,
            byte[] declaration,
            boolean isSuggester) {
        lastEditTick = subscriptions.getTick();
        markUsed();
        if (!accepted || link == null) {
            return true;
        }
        if (!link.hasCapacity()) {
            return false;
        }
        editTimer.recordSubmit(subscriptions.getNanoTime(), clientId, edit, headSeq);
        link.send(new GatewayMessage.Submit(
                id,
                connectionId,
                user,
                clientId,
                edit.clientSeq(),
                edit.baseSeq(),
                edit.attempt(),
                edit.delta(),
                edit.continuation(),
                originals,
                authorName,
                declaration,
                isSuggester));
        return true;
    }

    /** Tells the owner that a connection has closed, unless the link is full. */
    public void reportDisconnect(long connectionId) {
        if (accepted && link != null && link.hasCapacity()) {
            link.send(new GatewayMessage.Disconnected(id, connectionId));
        }
    }

    /** Sends the message that {@code createMessage} returns for this subscription's ID, unless no owner can take it now. */
    public boolean trySendMessage(IntFunction<GatewayMessage> createMessage) {
        if (!accepted || link == null || !link.isWritable()) {
            return false;
        }
        link.send(createMessage.apply(id));
        return true;
    }

    /** Sends {@code Subscribe}, if the shard has an owner. Does not call the listener before returning. */
    public void start() {
        subscriptions.attach(this);
    }

    /** Records that a client depends on the subscription now, which ends a deferral and replaces an idle request. */
    public void markUsed() {
        lastUsedTick = subscriptions.getTick();
        if (link == null ? isDeferred() : !accepted && isRequestedAsIdle) {
            start();
        }
    }

    public void close() {
        subscriptions.remove(this);
    }

    boolean isIdle() {
        return generation != 0 && subscriptions.getTick() - lastUsedTick > IDLE_TICKS;
    }

    GatewayMessage.Subscribe createRequest() {
        boolean expectsEdits = subscriptions.getTick() - lastEditTick <= IDLE_TICKS;
        isRequestedAsIdle = isIdle();
        return new GatewayMessage.Subscribe(id, documentId, generation, headSeq, expectsEdits, isRequestedAsIdle);
    }
}
