package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * One document's presence on one event loop. It reports its own connections to the owner, and requests the owner's list
 * for the readers that lack it. {@link PresenceOutput} writes to them.
 */
final class StreamPresence extends TimerWheel.Task {
    /** What a reader knows of the owner's list. */
    enum ListState {
        MISSING,
        /** It has had every change since a list that may have lacked participants or departures. */
        INCOMPLETE,
        COMPLETE
    }

    /** How long a change waits for others. */
    static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Also the shortest time between two lists for a reader that keeps falling behind. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * On a loop over its budget, a client that resumes uses its previous list for this long. A reconnect storm has then
     * passed, and its readers of one document share one list from the owner.
     */
    private static final long RESUME_LIST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A client without {@link Feature#PRESENCE_LISTS} forgets a participant after 60 s without news. */
    private static final long REPETITION_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long NEVER = Long.MAX_VALUE;

    private final StreamContext context;
    private final DocumentStream stream;
    private final PresenceBuffer ownerChanges = new PresenceBuffer();

    /** The open connections that have reported a selection. A client has several while it changes its connection. */
    private final Map<Participant.Key, List<Long>> connectionIds = new HashMap<>(2);

    private long requestNanos = NEVER;
    private long listCompletionNanos;
    private long repetitionNanos = NEVER;

    StreamPresence(StreamContext context, DocumentStream stream) {
        this.context = context;
        this.stream = stream;
    }

    void addReader(StreamReader reader) {
        if (needsRepetition(reader) && repetitionNanos == NEVER) {
            repetitionNanos = context.loop().getNanoTime() + REPETITION_NANOS;
        }
        boolean isPostponed = reader.getSession().isResumed()
                && context.batchDelay().isOverBudget(context.loop().getNanoTime());
        scheduleRequest(isPostponed ? RESUME_LIST_DELAY_NANOS : BATCH_NANOS);
    }

    /** Call before a connection's first report. */
    void addConnection(long connectionId, Participant.Key key) {
        connectionIds.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(connectionId);
    }

    void updateParticipant(Participant participant) {
        byte[] encoded = participant.toBytes();
        ownerChanges.addParticipant(encoded);
        stream.getSubscription().markUsed();
        scheduleBatch();
    }

    /** Reports a departure, unless the client has a later connection. */
    void removeParticipant(long connectionId, Participant participant) {
        List<Long> otherIds = Objects.requireNonNull(connectionIds.get(participant.getKey()));
        otherIds.remove(Long.valueOf(connectionId));
        if (otherIds.isEmpty()) {
            connectionIds.remove(participant.getKey());
        }
        boolean hasLaterConnection = otherIds.stream().anyMatch(otherId -> otherId > connectionId);
        if (!hasLaterConnection) {
            updateParticipant(participant.createDeparture());
        }
    }

    /** Reports every connection again, because the owner may be new, and has the readers' lists replaced. */
    void handleResubscription() {
        stream.streamOpenSessions()
                .map(ClientSession::getParticipant)
                .filter(Objects::nonNull)
                .forEach(this::updateParticipant);
        stream.listReaders().stream()
                .filter(reader -> reader.presenceState == ListState.COMPLETE)
                .forEach(reader -> reader.presenceState = ListState.INCOMPLETE);
        listCompletionNanos = context.loop().getNanoTime();
        scheduleRequest(BATCH_NANOS);
    }

    void handleList(OwnerMessage.PresenceList list) {
        listCompletionNanos = context.loop().getNanoTime() + TimeUnit.MILLISECONDS.toNanos(list.incompleteMillis());
    }

    void handleMissedChanges(StreamReader reader) {
        reader.presenceState = ListState.MISSING;
        scheduleRequest(RETRY_NANOS);
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (stream.isClosed()) {
            return;
        }
        if (nowNanos >= repetitionNanos) {
            repetitionNanos = NEVER;
            for (StreamReader reader : stream.listReaders()) {
                if (needsRepetition(reader)) {
                    handleMissedChanges(reader);
                    repetitionNanos = nowNanos + REPETITION_NANOS;
                }
            }
        }
        sendToOwner(nowNanos);

        context.wheel().schedule(this, Math.min(requestNanos, repetitionNanos));
    }

    private void sendToOwner(long nowNanos) {
        boolean requestsList = nowNanos >= requestNanos && checkListNeed(nowNanos);
        if (ownerChanges.isEmpty() && !requestsList) {
            return;
        }
        List<byte[]> participants = ownerChanges.copyParticipants();
        if (stream.getSubscription()
                .trySendMessage(id -> new GatewayMessage.PresenceChanges(id, participants, requestsList))) {
            ownerChanges.clear();
        } else {
            scheduleRequest(RETRY_NANOS);
        }
    }

    /** Returns whether a reader needs a list and can take it now. Checks again later while any lacks a complete one. */
    private boolean checkListNeed(long nowNanos) {
        requestNanos = NEVER;
        boolean needsList = false;
        for (StreamReader reader : stream.listReaders()) {
            if (reader.presenceState != ListState.COMPLETE) {
                requestNanos = nowNanos + RETRY_NANOS;
                needsList |= reader.isCurrent() && lacksList(reader, nowNanos >= listCompletionNanos);
            }
        }
        return needsList;
    }

    private void scheduleBatch() {
        context.wheel().schedule(this, context.loop().getNanoTime() + BATCH_NANOS);
    }

    private void scheduleRequest(long delayNanos) {
        requestNanos = Math.min(requestNanos, context.loop().getNanoTime() + delayNanos);
        context.wheel().schedule(this, requestNanos);
    }

    static boolean lacksList(StreamReader reader, boolean isComplete) {
        return isComplete ? reader.presenceState != ListState.COMPLETE : reader.presenceState == ListState.MISSING;
    }

    private static boolean needsRepetition(StreamReader reader) {
        return !reader.getSession().isEnabled(Feature.PRESENCE_LISTS);
    }
}
