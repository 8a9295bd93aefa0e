package dev.lattice.gateway.routing;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Routes subscriptions to owners, and moves them when an owner, its epoch or its link changes.
 *
 * <p>Most subscriptions are idle, and each costs a new owner a read. They are <em>deferred</em>, so that the documents
 * with waiting edits go first. A deferral ends early when a client uses the document, here or through another gateway.
 */
public final class Subscriptions {
    /** Together under the 2 s in which copies must be current, and under {@link OwnerMessage.DocumentChanged#PERIOD_MILLIS}. */
    private static final int MIN_DEFERRAL_TICKS = 3;

    private static final int DEFERRAL_SPREAD_TICKS = 15;

    private final EventLoop loop;
    private final ShardRouter router;
    private final GatewayHealth health;
    private final Map<Integer, Set<Subscription>> subscriptionsByShard = new TreeMap<>();
    private final Int2ObjectHashMap<Subscription> subscriptionsById = new Int2ObjectHashMap<>();
    private final Set<Subscription> pendingRetries = new LinkedHashSet<>();
    private final Map<String, Subscription> deferredByDocumentId = new LinkedHashMap<>();
    private int lastId;
    private long tick;

    public Subscriptions(EventLoop loop, ShardRouter router, GatewayHealth health) {
        this.loop = loop;
        this.router = router;
        this.health = health;
        router.addListener(new RouterEvents());
    }

    /** Returns a subscription that begins with {@link Subscription#start} or the next change of its route. */
    public Subscription createSubscription(String documentId, SubscriptionListener listener) {
        var subscription = new Subscription(this, documentId, listener);
        addToShard(subscription);
        return subscription;
    }

    long getTick() {
        return tick;
    }

    long getNanoTime() {
        return loop.getNanoTime();
    }

    boolean isDeferred(Subscription subscription) {
        return deferredByDocumentId.get(subscription.documentId) == subscription;
    }

    void remove(Subscription subscription) {
        detach(subscription);
        getShardSubscriptions(subscription.shard).remove(subscription);
    }

    /** Subscribes at the shard's current owner, if it has one. */
    void attach(Subscription subscription) {
        detach(subscription);
        SequencerLink link = router.getServingLink(subscription.shard);
        if (link == null) {
            return;
        }
        if (!link.hasCapacity()) {
            pendingRetries.add(subscription);
            return;
        }
        do {
            lastId = (lastId + 1) & Integer.MAX_VALUE;
        } while (subscriptionsById.containsKey(lastId));
        subscription.id = lastId;
        subscription.link = link;
        link.addSubscriptions(1);
        subscription.attemptCount++;
        subscriptionsById.put(lastId, subscription);
        link.send(subscription.createRequest());
    }

    private void defer(Subscription subscription) {
        detach(subscription);
        subscription.dueTick = tick + MIN_DEFERRAL_TICKS + deferredByDocumentId.size() % DEFERRAL_SPREAD_TICKS;
        deferredByDocumentId.put(subscription.documentId, subscription);
    }

    private void detach(Subscription subscription) {
        if (subscription.link != null) {
            subscription.link.send(new GatewayMessage.Unsubscribe(subscription.id));
        }
        clearAttachment(subscription);
    }

    private void clearAttachment(Subscription subscription) {
        if (subscription.link != null) {
            subscriptionsById.remove(subscription.id);
            subscription.link.addSubscriptions(-1);
        }
        subscription.editTimer.reset();
        subscription.link = null;
        subscription.accepted = false;
        pendingRetries.remove(subscription);
        deferredByDocumentId.remove(subscription.documentId, subscription);
    }

    private void addToShard(Subscription subscription) {
        subscription.shard = router.getShard(subscription.documentId);
        getShardSubscriptions(subscription.shard).add(subscription);
    }

    private Set<Subscription> getShardSubscriptions(int shard) {
        return subscriptionsByShard.computeIfAbsent(shard, key -> new LinkedHashSet<>());
    }

    private List<Subscription> getAllSubscriptions() {
        return subscriptionsByShard.values().stream().flatMap(Set::stream).toList();
    }

    private void dispatchMessage(SequencerLink link, Subscription subscription, OwnerMessage message) {
        SubscriptionListener listener = subscription.listener;
        if (message instanceof OwnerMessage.Entries entries) {
            subscription.headSeq = Math.max(
                    subscription.headSeq, entries.firstSeq() + entries.entries().size() - 1);
            subscription.markUsed();
            long submitNanos = subscription.editTimer.finishTiming(entries.entries());
            if (submitNanos != EditTimer.NONE) {
                health.recordEdit(link, submitNanos);
            }
            listener.onEntries(entries.firstSeq(), entries.entries(), entries.replicationMicros());
        } else if (message instanceof OwnerMessage.Subscribed subscribed) {
            subscription.accepted = true;
            subscription.generation = subscribed.generation();
            subscription.headSeq = subscribed.headSeq();
            listener.onSubscribed(subscribed.generation(), subscribed.headSeq());
        } else if (message instanceof OwnerMessage.SubscriptionEnded ended) {
            clearAttachment(subscription);
            if (ended.code().isRetryable()) {
                pendingRetries.add(subscription);
                listener.onInterrupted();
            } else {
                listener.onRefused(new RefusalException(ended.code(), ended.message()));
            }
        } else if (message instanceof OwnerMessage.Checksum checksum) {
            listener.onChecksum(checksum.seq(), checksum.checksum());
        } else if (message instanceof OwnerMessage.Resend resend) {
            subscription.editTimer.reset();
            listener.onResend(resend);
        } else if (message instanceof OwnerMessage.Rejected rejected) {
            subscription.editTimer.reset();
            listener.onRejected(rejected);
        } else if (message instanceof OwnerMessage.Presence presence) {
            subscription.markUsed();
            listener.onPresence(presence.participants());
        } else if (message instanceof OwnerMessage.PresenceList list) {
            listener.onPresenceList(list);
        } else if (message instanceof OwnerMessage.SchemaRaised raised) {
            listener.onSchemaRaised(raised.schemaVersion());
        } else if (message instanceof OwnerMessage.Frozen) {
            listener.onFrozen();
        } else if (message instanceof OwnerMessage.ConflictsChanged changed) {
            listener.onConflictsChanged(changed);
        } else if (message instanceof OwnerMessage.CommentsChanged changed) {
            listener.onCommentsChanged(changed);
        }
    }

    private final class RouterEvents implements ShardRouter.Listener {
        @Override
        public void onClusterChanged() {
            List<Subscription> subscriptions = getAllSubscriptions();
            subscriptionsByShard.clear();
            subscriptions.forEach(Subscriptions.this::addToShard);
        }

        @Override
        public void onRouteChanged(int shard) {
            boolean reportsChanges = router.hasSeenEpochStart(shard);
            for (Subscription subscription : List.copyOf(getShardSubscriptions(shard))) {
                if (reportsChanges && subscription.isIdle()) {
                    defer(subscription);
                } else {
                    attach(subscription);
                }
                subscription.listener.onInterrupted();
            }
        }

        @Override
        public void onMessage(SequencerLink link, OwnerMessage message) {
            if (message instanceof OwnerMessage.SubscriptionMessage addressed) {
                // Messages for a subscription that has since moved or closed are still in flight.
                Subscription subscription = subscriptionsById.get(addressed.subscriptionId());
                if (subscription != null && subscription.link == link) {
                    dispatchMessage(link, subscription, message);
                }
            } else if (message instanceof OwnerMessage.DocumentChanged changed) {
                Subscription subscription = deferredByDocumentId.get(changed.documentId());
                if (subscription != null) {
                    subscription.markUsed();
                }
            }
        }

        @Override
        public void onUnresponsive(SequencerLink link) {
            for (Subscription subscription : getAllSubscriptions()) {
                if (subscription.link == link) {
                    subscription.listener.onInterrupted();
                }
            }
        }

        @Override
        public void onTick() {
            tick++;
            List.copyOf(pendingRetries).forEach(Subscriptions.this::attach);
            deferredByDocumentId.values().stream()
                    .filter(subscription -> subscription.dueTick <= tick)
                    .toList()
                    .forEach(Subscriptions.this::attach);
        }
    }
}
