package dev.lattice.gateway.routing;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.RevocationWriter;
import dev.lattice.runtime.budget.Job;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores a revocation through any sequencer, and confirms it once the owner of every shard enforces it. An owner can serve without
 * the coordinators, so their copy alone proves nothing. See journal/revocations-at-owners.md.
 */
public final class RevocationClient {
    /** No further sequencer is asked to store the revocation after this time. */
    private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int RETRY_AFTER_MILLIS = 1_000;

    private final EventLoop loop;
    private final ShardRouter router;
    private final RequestClient requests;

    public RevocationClient(EventLoop loop, ShardRouter router, RequestClient requests) {
        this.loop = loop;
        this.router = router;
        this.requests = requests;
    }

    /** Passes {@code callback} a failure, or {@code Committed} with the stored {@code issuedBeforeMillis}. */
    public void revokeTokens(Job job, DocumentRequest.Revoke request, Consumer<DocumentResponse> callback) {
        var candidates = new ArrayDeque<>(router.listResponsiveLinks());
        // The owner of the document comes first, so that related revocations wait in one queue.
        SequencerLink owner =
                router.getServingLink(router.getShard(request.revocation().documentId()));
        if (owner != null && candidates.remove(owner)) {
            candidates.addFirst(owner);
        }
        if (candidates.isEmpty()) {
            callback.accept(RevocationWriter.createFailure(ErrorCode.UNAVAILABLE, "the gateway reaches no sequencer"));
        } else {
            new Call(job, request, candidates, callback).storeRevocation();
        }
    }

    private final class Call {
        private final Job job;
        private final DocumentRequest.Revoke request;
        private final Consumer<DocumentResponse> callback;
        private final long startNanos = loop.getNanoTime();
        private final ArrayDeque<SequencerLink> candidates;
        private final Set<SequencerLink> enforcingLinks = new HashSet<>();
        private DocumentResponse.@Nullable Failure firstFailure;

        Call(
                Job job,
                DocumentRequest.Revoke request,
                ArrayDeque<SequencerLink> candidates,
                Consumer<DocumentResponse> callback) {
            this.candidates = candidates;
            this.job = job;
            this.request = request;
            this.callback = callback;
        }

        void storeRevocation() {
            requests.sendToSequencer(
                    job, candidates.remove(), request.revocation().documentId(), request, this::handleStoreResponse);
        }

        private void handleStoreResponse(DocumentResponse response) {
            if (!(response instanceof DocumentResponse.Failure failure)) {
                notifyOwners(((DocumentResponse.Committed) response).seq());
                return;
            }
            // A later refusal must not hide that an earlier attempt may have taken effect.
            DocumentResponse.Failure reported = Objects.requireNonNullElse(firstFailure, failure);
            firstFailure = reported;

            if (failure.code().isServerError()
                    && !candidates.isEmpty()
                    && !job.isCancelled()
                    && loop.getNanoTime() - startNanos < STORE_TIMEOUT_NANOS) {
                storeRevocation();
            } else {
                callback.accept(reported);
            }
        }

        /** Asks for one shard of each owner that has not confirmed, and for one without an owner, until none is left. */
        private void notifyOwners(long issuedBeforeMillis) {
            Map<Optional<SequencerLink>, Integer> shardsByOwner = new LinkedHashMap<>();
            for (int shard = 0; shard < router.getShardCount(); shard++) {
                SequencerLink owner = router.getServingLink(shard);
                if (owner == null || !enforcingLinks.contains(owner)) {
                    shardsByOwner.putIfAbsent(Optional.ofNullable(owner), shard);
                }
            }
            if (shardsByOwner.isEmpty()) {
                callback.accept(new DocumentResponse.Committed(issuedBeforeMillis));
                return;
            }
            Set<Integer> pendingShards = new HashSet<>(shardsByOwner.values());
            Set<Integer> failedShards = new TreeSet<>();
            for (int shard : shardsByOwner.values()) {
                // This job names no token, because the requester may have revoked its own.
                requests.sendToShard(
                        Job.createUnmetered(Job.NO_USER), shard, request.asStored(issuedBeforeMillis), response -> {
                            SequencerLink owner = router.getServingLink(shard);
                            if (!isEnforced(response)) {
                                failedShards.add(shard);
                            } else if (owner != null) {
                                enforcingLinks.add(owner);
                            }
                            pendingShards.remove(shard);
                            if (pendingShards.isEmpty() && failedShards.isEmpty()) {
                                notifyOwners(issuedBeforeMillis);
                            } else if (pendingShards.isEmpty()) {
                                callback.accept(new DocumentResponse.Failure(
                                        ErrorCode.UNAVAILABLE,
                                        "The revocation is stored, but the owners of shards=" + failedShards
                                                + " have not confirmed it, and may still serve the tokens. Repeat the request",
                                        RETRY_AFTER_MILLIS));
                            }
                        });
            }
        }

        /** A sequencer of release 0.5.0 stores the revocation again, and reports a full disk although it enforces it. */
        private static boolean isEnforced(DocumentResponse response) {
            return !(response instanceof DocumentResponse.Failure failure)
                    || failure.code() == ErrorCode.INTERNAL_ERROR;
        }
    }
}
