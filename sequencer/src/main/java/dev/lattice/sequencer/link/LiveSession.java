package dev.lattice.sequencer.link;

import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.health.OutlierDetector;
import dev.lattice.sequencer.document.Submission;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.ClientKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One live link of a gateway, and its subscriptions. */
final class LiveSession implements LinkListener {
    /** Silence is counted in ticks, not time, so that a pause of this process is not mistaken for a silent gateway. */
    private static final long SILENCE_TIMEOUT_TICKS = 15_000 / LiveService.TICK_MILLIS;

    private static final int MAX_SUBSCRIPTION_COUNT = 100_000;

    private final LiveService service;
    private final ServiceContext context;
    private final GatewayLink link;
    private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();
    private final Set<Subscription> laggingSubscriptions = new LinkedHashSet<>();
    /** The gateway may have forwarded edits of these users before it read their revocations. */
    private final ArrayDeque<List<Revocation>> unappliedRevocations = new ArrayDeque<>(0);

    private @Nullable Set<Long> revocationFingerprints;
    private boolean acknowledgesRevocations;
    private int ticksSinceReceive;

    LiveSession(LiveService service, Link link) {
        this.service = service;
        this.context = service.context;
        this.link = new GatewayLink(link, context.loop(), this::releaseState);
    }

    @Override
    public void onOpen(Link openedLink) {
        service.addSession(this);
    }

    @Override
    public void onFrame(Link sourceLink, ByteReader frame) {
        ticksSinceReceive = 0;
        GatewayMessage message = GatewayMessage.readFrom(frame);
        if (message instanceof GatewayMessage.Submit submit) {
            handleSubmit(submit);
        } else if (message instanceof GatewayMessage.PresenceChanges changes) {
            Subscription subscription = subscriptions.get(changes.subscriptionId());
            if (subscription != null && subscription.topic != null) {
                subscription.topic.updatePresence(subscription, changes);
            }
        } else if (message instanceof GatewayMessage.Subscribe subscribe) {
            handleSubscribe(subscribe);
        } else if (message instanceof GatewayMessage.Unsubscribe unsubscribe) {
            removeSubscription(unsubscribe.subscriptionId());
        } else if (message instanceof GatewayMessage.Disconnected disconnected) {
            handleDisconnect(disconnected);
        } else if (message instanceof GatewayMessage.RevocationsApplied) {
            unappliedRevocations.poll();
        } else if (message != null) {
            if (message instanceof GatewayMessage.Hello hello) {
                revocationFingerprints = Set.copyOf(hello.revocationFingerprints());
                acknowledgesRevocations = hello.acknowledgesRevocations();

                sendMissingRevocations();
                sendMessage(context.directory().createFullMap());
            }
            service.health.handleMessage(this, message);
            service.gateways.handleMessage(this, message);
        }
    }

    @Override
    public void onWritable(Link writableLink) {
        while (link.isWritable() && !laggingSubscriptions.isEmpty()) {
            Subscription subscription = laggingSubscriptions.iterator().next();
            laggingSubscriptions.remove(subscription);
            Objects.requireNonNull(subscription.topic).advanceSubscription(subscription);
        }
    }

    @Override
    public void onClose(Link closedLink) {
        releaseState();
    }

    boolean hasReceivedHello() {
        return revocationFingerprints != null;
    }

    void sendMissingRevocations() {
        if (revocationFingerprints != null) {
            context.revocations().listMissingRevocations(revocationFingerprints).ifPresent(this::sendMessage);
        }
    }

    boolean isSilent() {
        return TimeUnit.MILLISECONDS.toNanos(ticksSinceReceive * LiveService.TICK_MILLIS)
                >= OutlierDetector.SILENCE_NANOS;
    }

    boolean isWritable() {
        return link.isWritable();
    }

    Link.SegmentCounts countSegments() {
        return link.countSegments();
    }

    void sendMessage(OwnerMessage message) {
        if (acknowledgesRevocations
                && message instanceof OwnerMessage.Revocations update
                && !update.revocations().isEmpty()) {
            unappliedRevocations.add(update.revocations());
        }
        link.sendFrame(message);
    }

    /** Remembers to advance {@code subscription} once the link is writable. */
    void addLaggingSubscription(Subscription subscription) {
        laggingSubscriptions.add(subscription);
    }

    void endSubscription(Subscription subscription, Failure failure) {
        if (isCurrent(subscription)) {
            removeSubscription(subscription.id);
            sendMessage(new OwnerMessage.SubscriptionEnded(subscription.id, failure.code(), failure.message()));
        }
    }

    boolean isCurrent(Subscription subscription) {
        return subscriptions.get(subscription.id) == subscription;
    }

    void handleTick() {
        if (++ticksSinceReceive > SILENCE_TIMEOUT_TICKS) {
            link.close();
            releaseState();
        }
    }

    private void handleSubscribe(GatewayMessage.Subscribe message) {
        var subscription = new Subscription(this, message.subscriptionId());
        if (subscriptions.containsKey(subscription.id)) {
            throw new MalformedDataException("subscriptionId=" + subscription.id + " is already in use on this link");
        }
        subscriptions.put(subscription.id, subscription);
        Consumer<Failure> onFailure = failure -> endSubscription(subscription, failure);
        if (subscriptions.size() > MAX_SUBSCRIPTION_COUNT) {
            onFailure.accept(Failures.createOverloaded("the link has too many subscriptions"));
            return;
        }
        context.shards()
                .openDocument(
                        message.documentId(),
                        selectLookupClass(message),
                        document -> {
                            if (canResume(message, document)) {
                                resumeSubscription(subscription, document, message);
                            } else {
                                document.getTasks()
                                        .confirmEpoch(() -> startSubscription(subscription, document), onFailure);
                            }
                        },
                        onFailure);
    }

    private static TaskClass selectLookupClass(GatewayMessage.Subscribe message) {
        if (message.expectsEdits()) {
            return TaskClass.LOOKUP;
        }
        return message.idle() ? TaskClass.IDLE_LOOKUP : TaskClass.SUBSCRIPTION_LOOKUP;
    }

    /**
     * Returns whether the log continues what the gateway has seen. The epoch then needs no confirmation, because the
     * gateway is left no further behind than one that had stayed subscribed.
     */
    private static boolean canResume(GatewayMessage.Subscribe message, DocumentLog document) {
        return message.afterSeq() > 0
                && message.afterSeq() <= document.getCommittedSeq()
                && message.generation() == document.getGeneration();
    }

    private void resumeSubscription(Subscription subscription, DocumentLog document, GatewayMessage.Subscribe message) {
        if (isCurrent(subscription)) {
            // The load starts first, so that the conflict checks which the subscription resumes wait for it.
            if (message.expectsEdits()) {
                context.activeDocuments().preloadDocument(document);
            }
            service.getTopic(document).addSubscription(subscription, message.afterSeq());
        }
    }

    private void startSubscription(Subscription subscription, DocumentLog document) {
        long headSeq = document.getCommittedSeq();
        if (headSeq == 0) {
            endSubscription(subscription, Failures.createNotFound(document.getDocumentId()));
        } else if (isCurrent(subscription)) {
            service.getTopic(document).addSubscription(subscription, headSeq);
        }
    }

    private void handleSubmit(GatewayMessage.Submit message) {
        Subscription subscription = subscriptions.get(message.subscriptionId());
        // The edit may have crossed a SubscriptionEnded, after which the gateway has its clients resend.
        if (subscription != null && subscription.topic != null) {
            DocumentLog document = subscription.topic.document;
            var listener = new StreamEditListener(subscription, document, message, context.metrics());
            if (!unappliedRevocations.isEmpty() && mayBeRevoked(message.user(), document.getDocumentId())) {
                // The request to resend follows the revocation on this link, so only a valid token gets it.
                listener.requestResend();
                return;
            }
            var client = new ClientKey(message.user(), message.clientId());
            context.activeDocuments()
                    .submitEdit(
                            document,
                            new Submission(
                                    client,
                                    message.clientSeq(),
                                    message.baseSeq(),
                                    message.delta(),
                                    message.continuation(),
                                    true,
                                    message.originals(),
                                    message.declaration(),
                                    listener));
        }
    }

    private boolean mayBeRevoked(String user, String documentId) {
        var earliest = new Revocation(user, documentId, 0);
        return unappliedRevocations.stream().flatMap(List::stream).anyMatch(revocation -> revocation.covers(earliest));
    }

    private void handleDisconnect(GatewayMessage.Disconnected message) {
        Subscription subscription = subscriptions.get(message.subscriptionId());
        Runnable handler = subscription == null ? null : subscription.disconnectHandlers.get(message.connectionId());
        if (handler != null) {
            handler.run();
        }
    }

    private void removeSubscription(int subscriptionId) {
        Subscription subscription = subscriptions.remove(subscriptionId);
        if (subscription != null && subscription.topic != null) {
            subscription.disconnectHandlers.values().forEach(Runnable::run);
            laggingSubscriptions.remove(subscription);
            subscription.topic.removeSubscription(subscription);
        }
    }

    private void releaseState() {
        new ArrayList<>(subscriptions.values()).forEach(subscription -> removeSubscription(subscription.id));
        service.removeSession(this);
    }
}
