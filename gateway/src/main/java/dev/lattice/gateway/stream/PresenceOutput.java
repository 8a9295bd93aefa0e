package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.stream.StreamPresence.ListState;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes the owner's list and its changes to one group of readers, after the entries that their selections refer to. */
final class PresenceOutput extends TimerWheel.Task {
    private static final byte[] EMPTY = {};

    /** How long a change waits for entries to travel with, while somebody types. */
    private static final long TYPING_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long TYPING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** On a loop over its budget, 8 readers get changes without entries every 256 ms at most, and 16 every second. */
    private static final long BUSY_INTERVAL_PER_PAIR_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Just under the long interval of {@link Heartbeats}, so that such a write replaces a heartbeat. */
    private static final long MAX_BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3_600);

    private final StreamContext context;
    private final DocumentStream stream;
    private final FanOut fanOut;
    private final PresenceBuffer changes = new PresenceBuffer();
    private OwnerMessage.@Nullable PresenceList unsentList;
    private boolean awaitsFlush;
    private long changesDueNanos;
    /** When changes were last sent without entries. */
    private long lastWriteNanos = Long.MIN_VALUE / 2;

    PresenceOutput(StreamContext context, DocumentStream stream, FanOut fanOut) {
        this.context = context;
        this.stream = stream;
        this.fanOut = fanOut;
    }

    void addChanges(List<byte[]> participants) {
        if (changes.isEmpty()) {
            long nowNanos = context.loop().getNanoTime();
            boolean isTyping = nowNanos - fanOut.getLastFlushNanos() < TYPING_TIMEOUT_NANOS;
            changesDueNanos = nowNanos + (isTyping ? TYPING_BATCH_NANOS : StreamPresence.BATCH_NANOS);
            if (context.batchDelay().isOverBudget(nowNanos)) {
                changesDueNanos = Math.max(changesDueNanos, lastWriteNanos + computeBusyIntervalNanos());
            }
            context.wheel().schedule(this, changesDueNanos);
        }
        participants.forEach(changes::addParticipant);
    }

    void addList(OwnerMessage.PresenceList list) {
        if (list.followsGap()) {
            // The list supersedes them, and they would otherwise follow it.
            changes.clear();
            fanOut.getReaders().forEach(stream.getPresence()::handleMissedChanges);
        }
        unsentList = list;
        sendToReaders();
    }

    /** Removes and returns the changes, if they can follow {@code precedingBytes} in one part. Otherwise returns no bytes. */
    byte[] takeChanges(int precedingBytes) {
        if (changes.isEmpty() || unsentList != null) {
            return EMPTY;
        }
        byte[] message = new ServerMessage.Presence(changes.copyParticipants()).toBytes();
        if (precedingBytes + message.length > Limits.PART_BYTES) {
            return EMPTY;
        }
        changes.clear();
        return message;
    }

    void handleFlush() {
        if (awaitsFlush) {
            sendToReaders();
        }
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (changes.isEmpty()) {
            return;
        }
        if (nowNanos < changesDueNanos) {
            context.wheel().schedule(this, changesDueNanos);
        } else {
            sendToReaders();
        }
    }

    /** Both the rate of a room's changes and the writes for each grow with its readers. */
    private long computeBusyIntervalNanos() {
        long readerCount = stream.getReaderCount();
        return Math.min(MAX_BUSY_INTERVAL_NANOS, readerCount * readerCount * BUSY_INTERVAL_PER_PAIR_NANOS);
    }

    private void sendToReaders() {
        awaitsFlush = fanOut.isFlushScheduled();
        if (awaitsFlush) {
            return;
        }
        if (unsentList != null) {
            sendList(unsentList.participants(), unsentList.incompleteMillis() == 0);
            unsentList = null;
        }
        if (!changes.isEmpty()) {
            List<byte[]> messages = PresenceBuffer.encodeMessages(changes.copyParticipants(), false);
            changes.clear();
            lastWriteNanos = context.loop().getNanoTime();
            int lastIndex = messages.size() - 1;
            messages.set(lastIndex, fanOut.getHeartbeats().appendHeartbeat(messages.get(lastIndex)));
            for (StreamReader reader : fanOut.getReaders()) {
                if (!reader.offerIfCurrent(messages)) {
                    stream.getPresence().handleMissedChanges(reader);
                }
            }
        }
    }

    private void sendList(List<byte[]> participants, boolean isComplete) {
        List<byte[]> messages = null;
        for (StreamReader reader : fanOut.getReaders()) {
            if (StreamPresence.lacksList(reader, isComplete)) {
                messages = messages == null ? PresenceBuffer.encodeMessages(participants, isComplete) : messages;
                if (reader.offerIfCurrent(messages)) {
                    reader.presenceState = isComplete ? ListState.COMPLETE : ListState.INCOMPLETE;
                }
            }
        }
    }
}
