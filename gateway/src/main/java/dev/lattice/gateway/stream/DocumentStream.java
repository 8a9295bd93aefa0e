package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.latency.DocumentLatency;
import dev.lattice.gateway.routing.Subscription;
import dev.lattice.gateway.routing.SubscriptionListener;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One open document on one event loop: its subscription, its head and the sessions that use it. */
final class DocumentStream extends TimerWheel.Task implements SubscriptionListener {
    static final long CUT_OFF_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Silence starts an outage after 1 s. A cut in one direction takes longer to detect, which must not delay the clients' moves. */
    private static final long MAX_SILENCE_NANOS = CUT_OFF_NANOS + TimeUnit.SECONDS.toNanos(1);

    /**
     * After this long without heartbeats every client has left, although a partition may hide that. Their sessions would
     * make the owners resubscribe and catch up every document once the partition heals.
     */
    private static final long ABANDONMENT_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final long OUTAGE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Keeps the tail for a client that reconnects. */
    private static final long UNUSED_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final byte[] CONFLICT_LIST_REQUEST = new ServerMessage.ConflictsChanged(List.of()).toBytes();
    private static final long NONE = -1;

    private final StreamContext context;
    private final StreamHub hub;
    private final String documentId;
    private final EntryCache cache;
    private final EntryFetcher fetcher;
    private final SnapshotLoader snapshots;
    private final HeadConfirmation headConfirmation;
    /** The groups of readers, none of them empty. A write to one reader can remove any group. */
    private final List<FanOut> fanOuts = new CopyOnWriteArrayList<>();

    private final EntryDensity density = new EntryDensity();
    private final StreamPresence presence;
    private final StreamComments comments = new StreamComments();
    private final DocumentLatency latency;
    private final Subscription subscription;
    private final Map<Long, ClientSession> sessions = new LinkedHashMap<>(4);
    /** The sessions that wait for a live subscription, with its attempt count at their arrival. */
    private final Map<ClientSession, Integer> waitingSessions = new LinkedHashMap<>(2);
    /** 0 until the first subscription is accepted. */
    private long generation;

    private long headSeq;
    private long checksumSeq = NONE;
    private int checksum;
    private int readerCount;
    private int schemaVersion = Schema.INITIAL_VERSION;
    private long outageStartNanos = NONE;
    private int poolId;
    private boolean cutOff;
    private long abandonedFromNanos;
    private boolean frozen;
    private boolean hasHadConflicts;
    private long unusedSinceNanos;
    private long activeUntilNanos;
    private boolean closed;

    @SuppressWarnings("NullAway") // The collaborators only store their reference to this stream.
    DocumentStream(StreamContext context, StreamHub hub, String documentId) {
        this.context = context;
        this.hub = hub;
        this.documentId = documentId;
        cache = new EntryCache(hub.entryBudget);
        fetcher = new EntryFetcher(context, this, cache);
        snapshots = new SnapshotLoader(context, this, hub.snapshotLoads);
        headConfirmation = new HeadConfirmation(context, this);
        latency = new DocumentLatency(context.latency(), documentId);
        presence = new StreamPresence(context, this);
        subscription = context.subscriptions().createSubscription(documentId, this);
        onInterrupted();
    }

    static RefusalException createCutOffRefusal(String documentId) {
        return new RefusalException(
                ErrorCode.UNAVAILABLE, "The gateway cannot reach the owner of document " + documentId, 0);
    }

    String getDocumentId() {
        return documentId;
    }

    long getGeneration() {
        return generation;
    }

    long getHeadSeq() {
        return headSeq;
    }

    Subscription getSubscription() {
        return subscription;
    }

    SharedReservations getReservations() {
        return hub.reservations;
    }

    SnapshotLoader getSnapshots() {
        return snapshots;
    }

    HeadConfirmation getHeadConfirmation() {
        return headConfirmation;
    }

    /** Runs {@code continueOpening} at the pace of new sessions, if {@code session} is then still opening. */
    void admitSession(ClientSession session, Runnable continueOpening) {
        hub.admit(() -> {
            if (session.getState() == ClientSession.State.OPENING) {
                continueOpening.run();
            }
        });
    }

    DocumentLatency getLatency() {
        return latency;
    }

    Stream<ClientSession> streamOpenSessions() {
        return sessions.values().stream().filter(ClientSession::isOpen);
    }

    int countSessions() {
        return sessions.size();
    }

    boolean isCutOff() {
        return cutOff;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isQueued(ClientSession session) {
        return !cutOff
                && (snapshots.hasWaiter(session)
                        || (waitingSessions.containsKey(session) && subscription.isQueuedAtOwner()));
    }

    /** Calls {@link ClientSession#handleStreamLive}, possibly before returning, or fails the session. */
    void addSession(ClientSession session) {
        sessions.put(session.getConnectionId(), session);
        if (!session.checkSchemaVersion(schemaVersion)) {
            return;
        }
        if (subscription.isLive()) {
            session.handleStreamLive(this);
        } else {
            waitingSessions.put(session, subscription.getAttemptCount());
            if (subscription.getAttemptCount() == 0) {
                subscription.start();
            }
            subscription.markUsed();
        }
    }

    StreamReader addReader(ClientSession session, ClientConnection connection) {
        FanOut fanOut = findFanOutWithCapacity();
        var reader = new StreamReader(context, this, fanOut, session, connection);
        readerCount++;
        fanOut.addReader(reader);
        presence.addReader(reader);
        return reader;
    }

    private FanOut findFanOutWithCapacity() {
        for (FanOut fanOut : fanOuts) {
            if (fanOut.getReaderCount() < FanOut.MAX_READER_COUNT) {
                return fanOut;
            }
        }
        var fanOut = new FanOut(context, this, cache);
        fanOuts.add(fanOut);
        return fanOut;
    }

    /** Tells a session that has just opened if the document is frozen, and if it may have conflicts or comments. */
    void announceState(ClientSession session) {
        comments.announceComments(session);
        announceFreeze(session);
        if (hasHadConflicts) {
            session.sendControl(CONFLICT_LIST_REQUEST);
        }
    }

    private void announceFreeze(ClientSession session) {
        if (frozen) {
            session.sendControl(new ServerMessage.Frozen(headSeq).toBytes());
        }
    }

    void removeSession(ClientSession session, @Nullable StreamReader reader) {
        sessions.remove(session.getConnectionId());
        waitingSessions.remove(session);
        snapshots.removeSession(session);
        headConfirmation.removeSession(session);
        fetcher.removeWaiter(session);
        if (reader != null) {
            readerCount--;
            FanOut fanOut = reader.getFanOut();
            fanOut.removeReader(reader);
            if (fanOut.getReaderCount() == 0) {
                fanOuts.remove(fanOut);
            }
            reader.close();
        }
        if (sessions.isEmpty() && outageStartNanos != NONE) {
            close();
        } else if (sessions.isEmpty()) {
            unusedSinceNanos = context.loop().getNanoTime();
            context.wheel().schedule(this, unusedSinceNanos + UNUSED_LIFETIME_NANOS);
        }
    }

    EntryCache.@Nullable Page readPage(long afterSeq, long maxSeq) {
        return cache.readPage(afterSeq, maxSeq);
    }

    void fetchEntries(StreamReader reader) {
        fetcher.addWaiter(reader.getSession(), reader::getReadCursor, reader::sendBacklog);
    }

    /** Returns whether the document was edited within the last {@link #ACTIVITY_NANOS}. */
    boolean isActive() {
        return context.loop().getNanoTime() < activeUntilNanos;
    }

    List<StreamReader> listReaders() {
        return fanOuts.size() == 1
                ? fanOuts.get(0).getReaders()
                : fanOuts.stream()
                        .flatMap(fanOut -> fanOut.getReaders().stream())
                        .toList();
    }

    int getReaderCount() {
        return readerCount;
    }

    /** Only the head has one, because a copy of an earlier version may hold the placeholders of an {@link EntryMask}. */
    OptionalInt findChecksum(long seq) {
        return seq == checksumSeq && seq == headSeq ? OptionalInt.of(checksum) : OptionalInt.empty();
    }

    StreamComments getComments() {
        return comments;
    }

    StreamPresence getPresence() {
        return presence;
    }

    /** Ends a stream whose entries are no longer a prefix of the stored log. */
    void closeForReplacedLog() {
        var mismatch = DocumentOpening.createGenerationMismatch(documentId);
        // The other sessions have seen nothing of the old log, so a new attempt can succeed.
        var retry = new RefusalException(
                ErrorCode.UNAVAILABLE, "Document " + documentId + " was replaced while it was opening");
        List.copyOf(sessions.values()).forEach(session -> session.fail(session.isOpen() ? mismatch : retry));
        close();
    }

    @Override
    public void onSubscribed(long newGeneration, long newHeadSeq) {
        if (generation != 0) {
            if (newGeneration != generation || newHeadSeq < headSeq) {
                closeForReplacedLog();
                return;
            }
            context.metrics().resubscriptions.increment();
            presence.handleResubscription();
        }
        generation = newGeneration;
        onEntries(newHeadSeq + 1, List.of(), 0);
        byte[] reset = new ServerMessage.Reset(headSeq).toBytes();
        listReaders().forEach(reader -> reader.getSession().sendReset(reset));
        int previousPoolId = poolId;
        poolId = context.routes().identifyPool(documentId);
        if (poolId != 0) {
            // A client gets no route while its document is between owners.
            listReaders().stream()
                    .map(StreamReader::getSession)
                    .filter(session ->
                            poolId != previousPoolId || session.getRouting().lacksRoute())
                    .forEach(hub::requestRoute);
        }
        endOutage();
    }

    @Override
    public void onInterrupted() {
        if (generation != 0 && sessions.isEmpty()) {
            // A gateway that wakes from a pause would otherwise resubscribe every document that its clients have left.
            close();
        } else if (outageStartNanos == NONE) {
            outageStartNanos = context.loop().getNanoTime();
            context.wheel().schedule(this, outageStartNanos + OUTAGE_CHECK_NANOS);
        }
    }

    @Override
    public void onRefused(RefusalException refusal) {
        for (ClientSession session : List.copyOf(sessions.values())) {
            // The answer may predate a session that arrived after Subscribe was sent: the document may exist by now.
            if (waitingSessions.getOrDefault(session, -1) < subscription.getAttemptCount()) {
                session.fail(refusal);
            }
        }
        if (sessions.isEmpty()) {
            close();
        } else {
            onInterrupted();
            subscription.start();
        }
    }

    @Override
    public void onEntries(long firstSeq, List<byte[]> entries, int replicationMicros) {
        latency.handleEntries(entries, replicationMicros, readerCount);
        if (!entries.isEmpty()) {
            if (!isActive()) {
                sessions.values().forEach(hub::requestWithheldRedirect);
            }
            activeUntilNanos = context.loop().getNanoTime() + ACTIVITY_NANOS;
        }
        cache.addEntries(firstSeq, entries);
        headSeq = Math.max(headSeq, firstSeq + entries.size() - 1);
        hub.flushScheduler.scheduleFlushes(fanOuts, density, readerCount, replicationMicros);
        headConfirmation.releaseWaiters();
    }

    @Override
    public void onChecksum(long seq, int value) {
        checksumSeq = seq;
        checksum = value;
    }

    @Override
    public void onFrozen() {
        frozen = true;
        listReaders().forEach(reader -> announceFreeze(reader.getSession()));
    }

    @Override
    public void onConflictsChanged(OwnerMessage.ConflictsChanged changed) {
        hasHadConflicts = true;
        byte[] notice = new ServerMessage.ConflictsChanged(changed.users()).toBytes();
        byte[] marks = changed.changes() == null ? notice : new ServerMessage.Marks(changed.changes()).toBytes();
        // The owner hides earlier authors in a list, so a session that may not get one of these users lists the
        // conflicts.
        Predicate<ClientSession> getsMarks = session ->
                Author.isVisible(changed.oldestEditSeq(), session.getGrant().getFirstAttributedSeq());
        if (listReaders().stream().map(StreamReader::getSession).allMatch(getsMarks)) {
            fanOuts.forEach(fanOut -> fanOut.sendControl(marks));
        } else {
            fanOuts.forEach(
                    fanOut -> fanOut.sendControl(session -> getsMarks.test(session) ? marks : CONFLICT_LIST_REQUEST));
        }
        if (changed.changes() != null) {
            // These clients ignore MARKS.
            streamOpenSessions()
                    .filter(session -> !session.isEnabled(Feature.CONFLICT_CHECKS))
                    .toList()
                    .forEach(session -> session.sendControl(
                            session.getGrant().getFirstAttributedSeq() == 1 ? notice : CONFLICT_LIST_REQUEST));
        }
    }

    @Override
    public void onCommentsChanged(OwnerMessage.CommentsChanged changed) {
        comments.handleChange(changed, streamOpenSessions());
    }

    @Override
    public void onSchemaRaised(int newSchemaVersion) {
        if (newSchemaVersion > schemaVersion) {
            schemaVersion = newSchemaVersion;
            List.copyOf(sessions.values()).forEach(session -> session.checkSchemaVersion(newSchemaVersion));
        }
    }

    @Override
    public void onResend(OwnerMessage.Resend resend) {
        ClientSession session = sessions.get(resend.connectionId());
        if (session != null) {
            session.handleResend(resend);
        }
    }

    @Override
    public void onRejected(OwnerMessage.Rejected rejected) {
        context.metrics().countRefusal(rejected.code());
        ClientSession session = sessions.get(rejected.connectionId());
        if (session != null) {
            session.handleRejected(rejected);
        }
    }

    @Override
    public void onPresence(List<byte[]> participants) {
        fanOuts.forEach(fanOut -> fanOut.getPresence().addChanges(participants));
    }

    @Override
    public void onPresenceList(OwnerMessage.PresenceList list) {
        presence.handleList(list);
        fanOuts.forEach(fanOut -> fanOut.getPresence().addList(list));
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (closed) {
            return;
        }
        if (outageStartNanos != NONE) {
            checkOutage(nowNanos);
        }
        if (sessions.isEmpty()) {
            if (nowNanos - unusedSinceNanos >= UNUSED_LIFETIME_NANOS) {
                close();
            } else {
                context.wheel().schedule(this, unusedSinceNanos + UNUSED_LIFETIME_NANOS);
            }
        }
    }

    private void checkOutage(long nowNanos) {
        if (subscription.isLive()) {
            endOutage();
            return;
        }
        context.wheel().schedule(this, nowNanos + OUTAGE_CHECK_NANOS);
        if (subscription.isDeferred()) {
            outageStartNanos = nowNanos;
        }
        if (nowNanos - outageStartNanos < CUT_OFF_NANOS
                && !context.routes().isCutOff(documentId)
                && !context.routes().isOwnerSilentFor(documentId, MAX_SILENCE_NANOS)) {
            return;
        }
        boolean wasCutOff = cutOff;
        // No other gateway can help with an owner that is slow or does not exist, and moves would add to its load.
        cutOff |= context.routes().mayMissOwner(documentId);
        if (!wasCutOff) {
            abandonedFromNanos = nowNanos + ABANDONMENT_NANOS;
        }
        if (!cutOff && subscription.isQueuedAtOwner()) {
            // A refused client would repeat its handshake, and then join the end of the same queue.
            return;
        }
        RefusalException refusal = createCutOffRefusal(documentId);
        for (ClientSession session : List.copyOf(sessions.values())) {
            if (!session.isOpen() || nowNanos >= abandonedFromNanos) {
                session.fail(refusal);
            } else if (cutOff && !wasCutOff) {
                hub.requestMove(session);
            }
        }
    }

    private void endOutage() {
        outageStartNanos = NONE;
        cutOff = false;
        List<ClientSession> readySessions = List.copyOf(waitingSessions.keySet());
        waitingSessions.clear();
        readySessions.forEach(session -> admitSession(session, () -> session.handleStreamLive(this)));
    }

    private void close() {
        if (!closed) {
            closed = true;
            subscription.close();
            cache.clear();
            hub.removeStream(documentId);
        }
    }
}
