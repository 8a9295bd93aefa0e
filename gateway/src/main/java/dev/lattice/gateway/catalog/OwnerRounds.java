package dev.lattice.gateway.catalog;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The requests of one call of the {@link Catalog}. Its futures complete on the event loop. */
final class OwnerRounds {
    /** Covers the longest failover that the service promises. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int RETRY_AFTER_MILLIS = 1_000;

    /** Bounds the time for which one request holds a sequencer's thread. */
    private static final int MAX_EXAMINED_COUNT = 4_096;

    /** @param lacksShards whether some shard has no responsive owner */
    record Round(List<DocumentResponse> responses, boolean lacksShards) {}

    /** Creates the request for the {@code shards} of one owner. */
    interface RequestFactory {
        CatalogRequest createRequest(List<Integer> shards, int maxCount);
    }

    private final Catalog catalog;
    private final Job job;
    private final long startNanos;
    private int sizeFactor = 1;

    OwnerRounds(Catalog catalog, Job job) {
        this.catalog = catalog;
        this.job = job;
        this.startNanos = catalog.loop().getNanoTime();
        if (catalog.requests().getShardCount() == 0) {
            throw new RefusalException(ErrorCode.UNAVAILABLE, "The gateway has not yet reached a sequencer");
        }
    }

    int getShardCount() {
        return catalog.requests().getShardCount();
    }

    boolean isServed(String documentId) {
        return catalog.requests().isServed(documentId);
    }

    String getUser() {
        return job.getUser();
    }

    boolean isEnabled(Feature feature) {
        return catalog.network().getClusterLevel().isEnabled(feature);
    }

    long getClusterId() {
        return catalog.network().getClusterIdentity().getClusterId();
    }

    int pickIndex(int size) {
        return catalog.loop().getRandom().nextInt(size);
    }

    long getElapsedNanos() {
        return catalog.loop().getNanoTime() - startNanos;
    }

    boolean hasTimedOut() {
        return getElapsedNanos() >= TIMEOUT_NANOS || job.isCancelled();
    }

    /** Doubles the IDs that each owner examines, after a round that found too few documents among them. */
    void enlargeRounds() {
        sizeFactor = Math.min(2 * sizeFactor, MAX_EXAMINED_COUNT);
    }

    /** Asks each owner for its share of {@code documentCount}, plus three standard deviations. */
    CompletableFuture<Round> askOwners(int documentCount, RequestFactory factory) {
        List<List<Integer>> groups = catalog.requests().groupShardsByOwner();
        boolean lacksShards = groups.stream().mapToInt(List::size).sum() < getShardCount();
        List<CompletableFuture<DocumentResponse>> responses = new ArrayList<>();
        for (List<Integer> shards : groups) {
            double share = (double) documentCount * shards.size() / getShardCount();
            double maxCount = sizeFactor * Math.min(documentCount, share + 3 * Math.sqrt(share) + 2);
            var request = factory.createRequest(shards, (int) Math.min(maxCount, MAX_EXAMINED_COUNT));
            var response = new CompletableFuture<DocumentResponse>();
            catalog.requests()
                    .sendToShard(job, shards.get(0), new DocumentRequest.Catalog(request), response::complete);
            responses.add(response);
        }
        return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> new Round(
                        responses.stream().map(CompletableFuture::join).toList(), lacksShards));
    }

    /** Sends {@code request} to the owner of {@code documentId}. */
    CompletableFuture<CatalogResponse> askOwner(String documentId, CatalogRequest request) {
        var response = new CompletableFuture<DocumentResponse>();
        catalog.requests()
                .send(job, documentId, new DocumentRequest.Catalog(request), () -> !hasTimedOut(), response::complete);
        return response.thenApply(OwnerRounds::requireSuccess);
    }

    /** Completes after a delay in which missing shards may get an owner, or fails if the call has timed out. */
    CompletableFuture<Void> awaitOwners() {
        if (hasTimedOut()) {
            throw new RefusalException(
                    ErrorCode.UNAVAILABLE, "The owners of some shards did not answer", RETRY_AFTER_MILLIS);
        }
        var delay = new CompletableFuture<Void>();
        catalog.loop().schedule(RETRY_NANOS, () -> delay.complete(null));
        return delay;
    }

    static CatalogResponse requireSuccess(DocumentResponse response) {
        if (response instanceof DocumentResponse.Failure failure) {
            throw new RefusalException(failure);
        }
        return ((DocumentResponse.Catalog) response).response();
    }
}
