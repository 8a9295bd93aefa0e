package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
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
final class SnapshotLoader extends TimerWheel.Task {
    private static final long CACHE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Waiter(long minSeq, long maxSeq, Consumer<SharedSnapshot> callback) {
        boolean acceptsSeq(long seq) {
            return minSeq <= seq && seq <= maxSeq;
        }
    }

    private final StreamContext context;
    private final DocumentStream stream;
    private final SnapshotBudget budget;
    private final Map<ClientSession, Waiter> waiters = new LinkedHashMap<>();
    private @Nullable SharedSnapshot cached;
    private int lastByteCount;
    private boolean loading;

    SnapshotLoader(StreamContext context, DocumentStream stream, SnapshotBudget budget) {
        this.context = context;
        this.stream = stream;
        this.budget = budget;
    }

    /**
     * Starts a load while the stream's first subscription is in flight, which saves an open two round trips. The result
     * is dropped unless it fits the subscription.
     */
    void prefetchSnapshot(ClientSession session) {
        boolean isSubscribing =
                stream.getGeneration() == 0 && stream.getSubscription().getAttemptCount() > 0;
        if (isSubscribing && !loading && cached == null && budget.hasRoomToPrefetch()) {
            requestSnapshot(session, snapshot -> {});
        }
    }

    /** Calls {@code callback}, possibly before returning, or fails {@code session}. */
    void requestSnapshot(ClientSession session, Consumer<SharedSnapshot> callback) {
        addWaiter(session, new Waiter(stream.getHeadSeq(), Long.MAX_VALUE, callback));
    }

    /** Like {@link #requestSnapshot}, for the committed version {@code seq}, which the session's user may read. */
    void requestVersion(ClientSession session, long seq, Consumer<SharedSnapshot> callback) {
        addWaiter(session, new Waiter(seq, seq, callback));
    }

    void removeSession(ClientSession session) {
        if (waiters.remove(session) != null && waiters.isEmpty()) {
            budget.cancelLoad(this);
        }
    }

    /** Returns whether {@code session} needs a load that has not started yet. */
    boolean isQueued(ClientSession session) {
        return !loading && waiters.containsKey(session);
    }

    void startLoad() {
        loading = true;
        context.metrics().snapshotLoads.increment();
        // The current version is cheaper to read than a past one, and serves every waiter for a new snapshot.
        long maxSeq =
                waiters.values().stream().mapToLong(Waiter::maxSeq).findFirst().orElse(Long.MAX_VALUE);
        long pastSeq = maxSeq < stream.getHeadSeq() ? maxSeq : 0;
        long minSeq = pastSeq == 0 ? stream.getHeadSeq() : pastSeq;
        int expectedBytes = lastByteCount;
        boolean isPrefetch = stream.getGeneration() == 0;
        context.requests()
                .sendWhileNeeded(
                        stream.getDocumentId(),
                        new DocumentRequest.ReadContent(pastSeq),
                        () -> !waiters.isEmpty(),
                        response -> {
                            if (isPrefetch && isOutdated(response)) {
                                waiters.values().removeIf(waiter -> waiter.minSeq() == 0);
                            } else {
                                handleResponse(minSeq, response);
                            }
                            loading = false;
                            budget.finishLoad(expectedBytes);
                            if (!waiters.isEmpty()) {
                                budget.requestLoad(this, lastByteCount);
                            }
                        });
    }

    @Override
    protected void handleTimer(long nowNanos) {
        evictSnapshot();
    }

    /** Returns whether the document may have been created or replaced between a prefetch and the subscription. */
    private boolean isOutdated(DocumentResponse response) {
        return response instanceof DocumentResponse.Content content
                ? hasOtherGeneration(content)
                : ((DocumentResponse.Failure) response).code() == ErrorCode.DOCUMENT_NOT_FOUND;
    }

    private void addWaiter(ClientSession session, Waiter waiter) {
        if (cached != null && cached.getGeneration() == stream.getGeneration() && waiter.acceptsSeq(cached.getSeq())) {
            waiter.callback().accept(cached);
            return;
        }
        waiters.put(session, waiter);
        if (!loading) {
            budget.requestLoad(this, lastByteCount);
        }
    }

    private boolean hasOtherGeneration(DocumentResponse.Content content) {
        return stream.getGeneration() != 0 && content.generation() != stream.getGeneration();
    }

    private void handleResponse(long minSeq, DocumentResponse response) {
        if (response instanceof DocumentResponse.Failure failure) {
            List.copyOf(waiters.keySet()).forEach(session -> session.fail(new RefusalException(failure)));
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
        if (!budget.hasRoomToSend(lastByteCount)) {
            return;
        }
        var snapshot = new SharedSnapshot(content, budget);
        for (ClientSession session : List.copyOf(waiters.keySet())) {
            Waiter waiter = waiters.get(session);
            if (waiter != null && waiter.acceptsSeq(content.seq())) {
                waiters.remove(session);
                waiter.callback().accept(snapshot);
            }
        }
        evictSnapshot();
        if (budget.hasRoomToCache()) {
            cached = snapshot;
            snapshot.retain();
            context.wheel().schedule(this, context.loop().getNanoTime() + CACHE_LIFETIME_NANOS);
        }
    }

    private void evictSnapshot() {
        if (cached != null) {
            cached.release();
            cached = null;
        }
    }
}
