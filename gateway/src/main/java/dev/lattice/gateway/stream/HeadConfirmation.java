package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays an open until its stream has every entry that the token hides. Snapshots and masks take the stream's head for the current
 * version, which on a lagging gateway may still have deleted text. One request at a time asks the owner for all waiting sessions.
 */
final class HeadConfirmation {
    /** A JWT's times are rounded down to seconds. */
    private static final long TOKEN_TIME_RESOLUTION_MILLIS = 1_000;

    private static final long UNKNOWN_SEQ = Long.MAX_VALUE;

    private static final class Waiter {
        final long startMillis;
        final Runnable onReady;

        /** The head at which the session may continue. */
        long requiredSeq;

        boolean isConfirmed;

        Waiter(long startMillis, long requiredSeq, Runnable onReady) {
            this.startMillis = startMillis;
            this.requiredSeq = requiredSeq;
            this.onReady = onReady;
        }
    }

    private final StreamContext context;
    private final DocumentStream stream;
    private final Map<ClientSession, Waiter> waiters = new LinkedHashMap<>(0);

    /** No entry after {@link #confirmedSeq}, or after the first subscription's head, was committed before this time. */
    private long confirmedMillis;

    private long confirmedSeq;
    private boolean requesting;

    /** Call before the stream subscribes. */
    HeadConfirmation(StreamContext context, DocumentStream stream) {
        this.context = context;
        this.stream = stream;
        confirmedMillis = context.authenticator().getTimeMillis();
    }

    /** Runs {@code onReady}, possibly before returning, or fails {@code session}, which has arrived at {@code arrivalMillis}. */
    void awaitHead(ClientSession session, long arrivalMillis, boolean isResume, Runnable onReady) {
        Grant grant = session.getGrant();
        // A resume is masked by the token's own time, but a first open must not get what was deleted within that
        // second.
        long coverageMillis =
                grant.getCoverageStartMillis(arrivalMillis) + (isResume ? 0 : TOKEN_TIME_RESOLUTION_MILLIS);
        var waiter = grant.historyFrom() > 0
                ? new Waiter(arrivalMillis, grant.historyFrom(), onReady)
                : new Waiter(Math.min(arrivalMillis, coverageMillis), UNKNOWN_SEQ, onReady);
        applyConfirmation(waiter);
        if (stream.getHeadSeq() >= waiter.requiredSeq) {
            onReady.run();
        } else {
            waiters.put(session, waiter);
            requestHead();
        }
    }

    void removeSession(ClientSession session) {
        waiters.remove(session);
    }

    /** Call when the stream's head has advanced. */
    void releaseWaiters() {
        if (waiters.isEmpty()) {
            return;
        }
        for (ClientSession session : List.copyOf(waiters.keySet())) {
            Waiter waiter = waiters.get(session);
            if (waiter != null && stream.getHeadSeq() >= waiter.requiredSeq) {
                waiters.remove(session);
                stream.admitSession(session, waiter.onReady);
            }
        }
    }

    private void applyConfirmation(Waiter waiter) {
        if (waiter.startMillis <= confirmedMillis) {
            waiter.isConfirmed = true;
            waiter.requiredSeq = Math.min(waiter.requiredSeq, confirmedSeq);
        }
    }

    private boolean needsRequest() {
        return waiters.values().stream().anyMatch(waiter -> !waiter.isConfirmed);
    }

    private void requestHead() {
        if (requesting || !needsRequest()) {
            return;
        }
        requesting = true;
        // The clock may have stepped back since a waiter arrived.
        long requestMillis = waiters.values().stream()
                .mapToLong(waiter -> waiter.startMillis)
                .reduce(context.authenticator().getTimeMillis(), Math::max);
        context.requests()
                .send(
                        Job.createUnmetered(Job.NO_USER),
                        stream.getDocumentId(),
                        DocumentRequest.ReadEntries.HEAD,
                        this::needsRequest,
                        response -> {
                            requesting = false;
                            handleResponse(requestMillis, response);
                            requestHead();
                        });
    }

    private void handleResponse(long requestMillis, DocumentResponse response) {
        if (response instanceof DocumentResponse.Entries head && head.generation() == stream.getGeneration()) {
            confirmedMillis = requestMillis;
            confirmedSeq = head.findHeadSeq().orElse(0);
            waiters.values().forEach(this::applyConfirmation);
            releaseWaiters();
            return;
        }
        RefusalException refusal = response instanceof DocumentResponse.Failure failure
                ? new RefusalException(failure)
                : new RefusalException(
                        ErrorCode.UNAVAILABLE,
                        "Document " + stream.getDocumentId() + " was replaced while it was opening");
        List.copyOf(waiters.keySet()).forEach(session -> session.fail(refusal));
    }
}
