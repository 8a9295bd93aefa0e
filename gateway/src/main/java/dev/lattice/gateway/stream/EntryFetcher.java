package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Reads the entries that a document's readers miss in its cache, with one request at a time for all of them. */
final class EntryFetcher {
    private static final int MAX_FETCH_COUNT = 20_000;
    /** Waiting readers within this many entries of the first share its request. */
    private static final int SHARED_FETCH_DISTANCE = 5_000;

    private record Waiter(ClientSession session, LongSupplier cursor, Runnable onCached) {}

    private final StreamContext context;
    private final DocumentStream stream;
    private final EntryCache cache;
    private final Map<ClientSession, Waiter> waiters = new LinkedHashMap<>();
    private boolean fetching;

    EntryFetcher(StreamContext context, DocumentStream stream, EntryCache cache) {
        this.context = context;
        this.stream = stream;
        this.cache = cache;
    }

    /** Runs {@code onCached} once the entry after {@code cursor} is cached, or fails {@code session}. */
    void addWaiter(ClientSession session, LongSupplier cursor, Runnable onCached) {
        waiters.put(session, new Waiter(session, cursor, onCached));
        startFetch();
    }

    void removeWaiter(ClientSession session) {
        waiters.remove(session);
    }

    private void startFetch() {
        if (fetching || waiters.isEmpty()) {
            return;
        }
        Waiter firstWaiter = waiters.values().iterator().next();
        long firstCursor = firstWaiter.cursor().getAsLong();
        long afterSeq = waiters.values().stream()
                .mapToLong(waiter -> waiter.cursor().getAsLong())
                .filter(cursor -> cursor >= firstCursor - SHARED_FETCH_DISTANCE)
                .min()
                .orElseThrow();
        int count = (int) Math.min(cache.findGapEnd(afterSeq, stream.getHeadSeq()) - afterSeq, MAX_FETCH_COUNT);
        fetching = true;
        String user = firstWaiter.session().getUser();
        Job job;
        try {
            job = context.budget().startJob(user, 0);
        } catch (BudgetException refusal) {
            context.loop().execute(() -> handleResponse(user, afterSeq, refusal.toFailure()));
            return;
        }
        context.requests()
                .send(
                        job,
                        stream.getDocumentId(),
                        new DocumentRequest.ReadEntries(afterSeq, count),
                        () -> !waiters.isEmpty(),
                        response -> {
                            // The page goes to the entry cache, which has its own bound.
                            job.close();
                            handleResponse(user, afterSeq, response);
                        });
    }

    private void handleResponse(String user, long afterSeq, DocumentResponse response) {
        if (stream.isClosed()) {
            return;
        }
        if (response instanceof DocumentResponse.Failure failure) {
            ClientSession.failWaiters(List.copyOf(waiters.keySet()), user, new RefusalException(failure));
            fetching = false;
            startFetch();
            return;
        }
        DocumentResponse.Entries page = response instanceof DocumentResponse.LargeEntry large
                ? large.toEntries()
                : (DocumentResponse.Entries) response;
        if (page.generation() != stream.getGeneration() || page.entries().isEmpty()) {
            stream.closeForReplacedLog();
            return;
        }
        if (page.firstSeq() != afterSeq + 1) {
            throw new IllegalStateException("Fetch of document %s with afterSeq=%d returned firstSeq=%d"
                    .formatted(stream.getDocumentId(), afterSeq, page.firstSeq()));
        }
        context.metrics().fetchedEntries.increment(page.entries().size());
        cache.addEntries(page.firstSeq(), page.entries());
        // A reader that misses again goes to the end of the queue, so a long catch-up does not starve short ones.
        for (Waiter waiter : List.copyOf(waiters.values())) {
            if (cache.contains(waiter.cursor().getAsLong() + 1) && waiters.remove(waiter.session()) != null) {
                waiter.onCached().run();
            }
        }
        fetching = false;
        startFetch();
    }
}
