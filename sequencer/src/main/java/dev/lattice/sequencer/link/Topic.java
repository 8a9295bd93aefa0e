package dev.lattice.sequencer.link;

import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.comment.CommentWorkers;
import dev.lattice.sequencer.conflict.ConflictWorkers;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends a document's committed entries, checksums and presence to its subscriptions. Nothing is queued for an unwritable
 * link: its subscription continues from its cursor later, and skips what is no longer in memory or does not fit a frame.
 */
final class Topic implements DocumentLog.Listener {
    final DocumentLog document;
    private final ConflictWorkers conflictWorkers;
    private final CommentWorkers commentWorkers;
    private final int maxFrameBytes;
    private final Runnable onEmpty;
    private final List<Subscription> subscriptions = new ArrayList<>(2);
    private final EventLoop loop;
    /** Null until a gateway sends {@link GatewayMessage.PresenceChanges}. */
    private @Nullable ParticipantList participants;

    private long checksumSeq;
    private int checksum;

    Topic(DocumentLog document, ServiceContext context, Runnable onEmpty) {
        this.document = document;
        this.conflictWorkers = context.conflictWorkers();
        this.commentWorkers = context.commentWorkers();
        this.maxFrameBytes = context.settings().maxLiveFrameBytes();
        this.loop = context.loop();
        this.onEmpty = onEmpty;
    }

    @Override
    public void onEditCommitted(LogRecord.Edit edit) {
        commentWorkers.handleEdit(document, edit);
    }

    @Override
    public void onCommitted() {
        for (Subscription subscription : subscriptions) {
            advanceSubscription(subscription);
        }
        if (participants != null) {
            participants.addEntries(
                    document.getCommittedSeq(), document.getLatestEntries(participants.getSeq(), maxFrameBytes));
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
    public void onConflictsChanged(List<String> users, @Nullable MarkChanges changes, long oldestEditSeq) {
        for (Subscription subscription : subscriptions) {
            if (changes != null && !subscription.missedConflicts && subscription.session.isWritable()) {
                subscription.session.sendMessage(
                        new OwnerMessage.ConflictsChanged(subscription.id, users, changes, oldestEditSeq));
            } else {
                subscription.missedConflicts = true;
                advanceSubscription(subscription);
            }
        }
    }

    @Override
    public void onCommentsChanged(String side, byte[] threads, long firstAbsentSeq) {
        for (Subscription subscription : subscriptions) {
            if (subscription.session.isWritable()) {
                subscription.session.sendMessage(
                        new OwnerMessage.CommentsChanged(subscription.id, side, threads, firstAbsentSeq));
            } else {
                subscription.missedCommentSides.add(side);
                advanceSubscription(subscription);
            }
        }
    }

    @Override
    public void onClosed(Failure failure) {
        if (participants != null) {
            participants.close();
            participants = null;
            closeIfUnused();
        }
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
        conflictWorkers.resumeChecks(document);
        commentWorkers.listSides(document, () -> subscription.session.isCurrent(subscription), sides -> {
            subscription.missedCommentSides.addAll(sides);
            advanceSubscription(subscription);
        });
    }

    void removeSubscription(Subscription subscription) {
        subscriptions.remove(subscription);
        if (participants != null) {
            participants.removeSubscription(subscription);
        }
        closeIfUnused();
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
        if (!subscription.missedCommentSides.isEmpty()) {
            subscription.missedCommentSides.forEach(side ->
                    session.sendMessage(new OwnerMessage.CommentsChanged(subscription.id, side, new byte[0], 0)));
            subscription.missedCommentSides.clear();
        }
        if (subscription.missedPresence) {
            sendParticipants(subscription);
        }
        if (checksumSeq == document.getCommittedSeq() && subscription.checksumSeq < checksumSeq) {
            session.sendMessage(new OwnerMessage.Checksum(subscription.id, checksumSeq, checksum));
            subscription.checksumSeq = checksumSeq;
        }
    }

    void updatePresence(Subscription source, GatewayMessage.PresenceChanges changes) {
        if (participants == null) {
            participants =
                    new ParticipantList(loop, document.getCommittedSeq(), this::broadcastPresence, this::closeIfUnused);
        }
        participants.applyReports(source, changes.participants());
        // A gateway repeats a request that gets no answer.
        if (changes.requestsList() && source.session.isWritable()) {
            sendParticipants(source);
        }
    }

    private void broadcastPresence(List<byte[]> changes) {
        for (Subscription subscription : subscriptions) {
            if (subscription.session.isWritable()) {
                subscription.session.sendMessage(new OwnerMessage.Presence(subscription.id, changes));
            } else {
                subscription.missedPresence = true;
                subscription.session.addLaggingSubscription(subscription);
            }
        }
    }

    private void sendParticipants(Subscription subscription) {
        if (participants != null) {
            long incompleteNanos = document.getEpochStartNanos() + ParticipantList.RECOVERY_NANOS - loop.getNanoTime();
            subscription.session.sendMessage(new OwnerMessage.PresenceList(
                    subscription.id,
                    participants.encodeParticipants(),
                    (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(incompleteNanos)),
                    subscription.missedPresence));
            subscription.missedPresence = false;
        }
    }

    /** The list outlives the last subscription, because the clients of a lost gateway return one by one. */
    private void closeIfUnused() {
        if (subscriptions.isEmpty() && (participants == null || participants.isEmpty())) {
            if (participants != null) {
                participants.close();
            }
            onEmpty.run();
            document.removeListener(this);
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
