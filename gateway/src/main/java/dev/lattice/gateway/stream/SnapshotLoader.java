package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.RevocationList;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads one document's snapshot for the sessions that open it, with one request at a time.
 *
 * <p>A session never gets a new snapshot from before the head at its arrival: the entries in between could reveal text that
 * was deleted before the user had access.
 */
final class SnapshotLoader extends TimerWheel.Task implements SharedReservations.Holder {
    private static final long CACHE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Waiter(long minSeq, long maxSeq, boolean acceptsCompression, Consumer<SharedSnapshot> callback) {
        boolean acceptsSnapshot(SharedSnapshot snapshot) {
            return minSeq <= snapshot.getSeq()
                    && snapshot.getSeq() <= maxSeq
                    && (acceptsCompression || !snapshot.isCompressed());
        }
    }

    private final StreamContext context;
    private final DocumentStream stream;
    private final FairQueue loads;

    private final Map<ClientSession, Waiter> waiters = new LinkedHashMap<>();
    private @Nullable SharedSnapshot cached;
    private int lastByteCount;

    /** Set from the request for a load until its end. */
    private FairQueue.@Nullable Ticket ticket;

    /** Set while the load runs. */
    private @Nullable Job job;

    SnapshotLoader(StreamContext context, DocumentStream stream, FairQueue loads) {
        this.context = context;
        this.stream = stream;
        this.loads = loads;
    }

    /**
     * Starts a load while the stream's first subscription is in flight, which saves an open two round trips. The result
     * is dropped unless it fits the subscription.
     */
    void prefetchSnapshot(ClientSession session) {
        boolean isSubscribing =
                stream.getGeneration() == 0 && stream.getSubscription().getAttemptCount() > 0;
        // Half of the loads are for open subscriptions, because a prefetch may wait for an owner that has failed.
        if (isSubscribing && ticket == null && cached == null && loads.hasSpareCapacity()) {
            requestSnapshot(session, snapshot -> {});
        }
    }

    /** Calls {@code callback}, possibly before returning, or fails {@code session}. */
    void requestSnapshot(ClientSession session, Consumer<SharedSnapshot> callback) {
        addWaiter(session, new Waiter(stream.getHeadSeq(), Long.MAX_VALUE, session.acceptsCompression(), callback));
    }

    /** Like {@link #requestSnapshot}, for the committed version {@code seq}, which the session's user may read. */
    void requestVersion(ClientSession session, long seq, Consumer<SharedSnapshot> callback) {
        addWaiter(session, new Waiter(seq, seq, session.acceptsCompression(), callback));
    }

    void removeSession(ClientSession session) {
        if (waiters.remove(session) != null && waiters.isEmpty()) {
            if (job == null) {
                finishLoad();
            } else {
                job.cancel();
            }
        }
    }

    boolean hasWaiter(ClientSession session) {
        return waiters.containsKey(session);
    }

    /** Returns whether a load has left the queue and is running. */
    boolean isLoading() {
        return job != null;
    }

    @Override
    public String getUser() {
        return Job.NO_USER;
    }

    @Override
    public void fail(RefusalException refusal) {
        cached = null;
    }

    /** The load counts against the first waiter's user. If that user is refused, the next one's turn comes. */
    private void requestLoad() {
        if (ticket != null || waiters.isEmpty()) {
            return;
        }
        String user = waiters.keySet().iterator().next().getUser();
        ticket = loads.requestPermit(
                context.loop(), user, granted -> startLoad(user), refusal -> refuseUser(user, refusal));
    }

    private void refuseUser(String user, BudgetException refusal) {
        ClientSession.failWaiters(List.copyOf(waiters.keySet()), user, RefusalException.fromException(refusal));
        finishLoad();
    }

    private void finishLoad() {
        FairQueue.Ticket finishedTicket = ticket;
        ticket = null;
        job = null;
        if (finishedTicket != null) {
            finishedTicket.release();
        }
        requestLoad();
    }

    private void startLoad(String user) {
        try {
            job = context.budget().startJob(user, lastByteCount);
        } catch (BudgetException refusal) {
            job = Job.createUnmetered(user);
            context.loop().execute(() -> refuseUser(user, refusal));
            return;
        }
        Job loadJob = job;
        // The answer can overtake a revocation on the live link.
        long issuedAtMillis = waiters.keySet().stream()
                .filter(session -> session.getUser().equals(user))
                .mapToLong(session -> session.getGrant().issuedAtMillis())
                .min()
                .orElse(Long.MAX_VALUE);
        loadJob.setTokenIssuedAtMillis(issuedAtMillis);
        context.metrics().snapshotLoads.increment();
        // The current version is cheaper to read than a past one, and serves every waiter for a new snapshot.
        long maxSeq =
                waiters.values().stream().mapToLong(Waiter::maxSeq).findFirst().orElse(Long.MAX_VALUE);
        long pastSeq = maxSeq < stream.getHeadSeq() ? maxSeq : 0;
        long minSeq = pastSeq == 0 ? stream.getHeadSeq() : pastSeq;

        boolean isPrefetch = stream.getGeneration() == 0;
        context.requests()
                .send(
                        loadJob,
                        stream.getDocumentId(),
                        new DocumentRequest.ReadContent(
                                pastSeq, waiters.values().stream().allMatch(Waiter::acceptsCompression)),
                        () -> !waiters.isEmpty(),
                        response -> {
                            boolean isCancelled = loadJob.isCancelled();
                            loadJob.close();
                            if (response instanceof DocumentResponse.Failure failure
                                    && failure.code() == ErrorCode.TOKEN_REVOKED) {
                                failRevokedWaiters(user, issuedAtMillis);
                            } else if (isPrefetch && isOutdated(response)) {
                                waiters.values().removeIf(waiter -> waiter.minSeq() == 0);
                            } else if (!isCancelled) {
                                handleResponse(user, minSeq, response);
                            }
                            finishLoad();
                        });
    }

    @Override
    protected void handleTimer(long nowNanos) {
        evictSnapshot();
    }

    private void failRevokedWaiters(String user, long issuedAtMillis) {
        List.copyOf(waiters.keySet()).stream()
                .filter(session ->
                        session.getUser().equals(user) && session.getGrant().issuedAtMillis() <= issuedAtMillis)
                .forEach(session -> session.fail(RevocationList.createRefusal()));
    }

    /** Returns whether the document may have been created or replaced between a prefetch and the subscription. */
    private boolean isOutdated(DocumentResponse response) {
        return response instanceof DocumentResponse.Content content
                ? hasOtherGeneration(content)
                : ((DocumentResponse.Failure) response).code() == ErrorCode.DOCUMENT_NOT_FOUND;
    }

    private void addWaiter(ClientSession session, Waiter waiter) {
        if (cached != null && cached.getGeneration() == stream.getGeneration() && waiter.acceptsSnapshot(cached)) {
            waiter.callback().accept(cached);
            return;
        }
        waiters.put(session, waiter);
        requestLoad();
    }

    private boolean hasOtherGeneration(DocumentResponse.Content content) {
        return stream.getGeneration() != 0 && content.generation() != stream.getGeneration();
    }

    private void handleResponse(String user, long minSeq, DocumentResponse response) {
        if (response instanceof DocumentResponse.Failure failure) {
            ClientSession.failWaiters(List.copyOf(waiters.keySet()), user, new RefusalException(failure));
            return;
        }
        var content = (DocumentResponse.Content) response;
        if (hasOtherGeneration(content) || content.seq() < minSeq) {
            stream.closeForReplacedLog();
            return;
        }

        // The snapshot may have overtaken the announcement on the live link.
        stream.onSchemaRaised(content.schemaVersion());
        lastByteCount = content.chunks().size();
        var snapshot = new SharedSnapshot(content);
        for (ClientSession session : List.copyOf(waiters.keySet())) {
            Waiter waiter = waiters.get(session);
            if (waiter != null && waiter.acceptsSnapshot(snapshot)) {
                waiters.remove(session);
                waiter.callback().accept(snapshot);
            }
        }
        evictSnapshot();
        if (context.budget().hasSpareCapacity(lastByteCount)
                && stream.getReservations().tryAddHolder(snapshot, lastByteCount, this)) {
            cached = snapshot;
            context.wheel().schedule(this, context.loop().getNanoTime() + CACHE_LIFETIME_NANOS);
        }
    }

    private void evictSnapshot() {
        if (cached != null) {
            stream.getReservations().removeHolder(cached, this);
            cached = null;
        }
    }
}
