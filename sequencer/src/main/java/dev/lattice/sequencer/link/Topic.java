package dev.lattice.sequencer.link;

import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.sequencer.conflict.ConflictWorkers;
import dev.lattice.sequencer.shard.DocumentLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a document's committed entries, checksums and presence to its subscriptions. Nothing is queued for an unwritable
 * link: its subscription continues from its cursor later, and skips what is no longer in memory or does not fit a frame.
 */
final class Topic implements DocumentLog.Listener {
    final DocumentLog document;
    private final ConflictWorkers conflictWorkers;
    private final int maxFrameBytes;
    private final Runnable onEmpty;
    private final List<Subscription> subscriptions = new ArrayList<>(2);
    private long checksumSeq;
    private int checksum;

    Topic(DocumentLog document, ServiceContext context, Runnable onEmpty) {
        this.document = document;
        this.conflictWorkers = context.conflictWorkers();
        this.maxFrameBytes = context.settings().maxLiveFrameBytes();
        this.onEmpty = onEmpty;
    }

    @Override
    public void onCommitted() {
        for (Subscription subscription : subscriptions) {
            advanceSubscription(subscription);
        }
        conflictWorkers.watchDocument(document);
    }

    @Override
    public void onChecksum(int newChecksum) {
        checksumSeq = document.getCommittedSeq();
        checksum = newChecksum;
        onCommitted();
    }

    @Override
    public void onConflictsChanged(List<String> users, @Nullable MarkChanges changes) {
        for (Subscription subscription : subscriptions) {
            if (changes != null && !subscription.missedConflicts && subscription.session.isWritable()) {
                subscription.session.sendMessage(new OwnerMessage.ConflictsChanged(subscription.id, users, changes));
            } else {
                subscription.missedConflicts = true;
                advanceSubscription(subscription);
            }
        }
    }

    @Override
    public void onClosed(Failure failure) {
        List.copyOf(subscriptions).forEach(subscription -> subscription.session.endSubscription(subscription, failure));
    }

    /** Accepts {@code subscription}. Entries after {@code afterSeq} precede the answer, so the gateway sees no gap. */
    void addSubscription(Subscription subscription, long afterSeq) {
        subscription.topic = this;
        subscription.sentSeq = afterSeq;
        subscription.missedConflicts = document.getCommittedHead().conflicts().hasHadConflicts();
        subscriptions.add(subscription);
        announceSchemaVersion(subscription);
        if (subscription.session.isWritable()) {
            sendEntries(subscription);
        }
        subscription.session.sendMessage(new OwnerMessage.Subscribed(
                subscription.id, document.getEpoch(), document.getGeneration(), document.getCommittedSeq()));
        advanceSubscription(subscription);
        if (document.hasPendingCheck()) {
            conflictWorkers.watchDocument(document);
        }
    }

    void removeSubscription(Subscription subscription) {
        subscriptions.remove(subscription);
        if (subscriptions.isEmpty()) {
            onEmpty.run();
            document.removeListener(this);
        }
    }

    void advanceSubscription(Subscription subscription) {
        LiveSession session = subscription.session;
        if (!session.isWritable()) {
            session.addLaggingSubscription(subscription);
            return;
        }
        announceSchemaVersion(subscription);
        sendEntries(subscription);
        if (!subscription.freezeSent && document.getCommittedFreeze() != null) {
            session.sendMessage(new OwnerMessage.Frozen(subscription.id));
            subscription.freezeSent = true;
        }
        if (subscription.missedConflicts) {
            session.sendMessage(new OwnerMessage.ConflictsChanged(subscription.id, List.of(), null));
            subscription.missedConflicts = false;
        }
        if (checksumSeq == document.getCommittedSeq() && subscription.checksumSeq < checksumSeq) {
            session.sendMessage(new OwnerMessage.Checksum(subscription.id, checksumSeq, checksum));
            subscription.checksumSeq = checksumSeq;
        }
    }

    void relayPresence(Subscription source, List<byte[]> participants) {
        for (Subscription subscription : subscriptions) {
            if (subscription != source && subscription.session.isWritable()) {
                subscription.session.sendMessage(new OwnerMessage.Presence(subscription.id, participants));
            }
        }
    }

    private void announceSchemaVersion(Subscription subscription) {
        int schemaVersion = document.getCommittedHead().schemaVersion();
        if (subscription.schemaVersion < schemaVersion) {
            subscription.schemaVersion = schemaVersion;
            subscription.session.sendMessage(new OwnerMessage.SchemaRaised(subscription.id, schemaVersion));
        }
    }

    private void sendEntries(Subscription subscription) {
        long committedSeq = document.getCommittedSeq();
        if (subscription.sentSeq < committedSeq) {
            List<byte[]> entries = document.getLatestEntries(subscription.sentSeq, maxFrameBytes);
            subscription.session.sendMessage(new OwnerMessage.Entries(
                    subscription.id,
                    committedSeq - entries.size() + 1,
                    entries,
                    entries.isEmpty() ? 0 : document.getReplicationMicros()));
            subscription.sentSeq = committedSeq;
        }
    }
}
