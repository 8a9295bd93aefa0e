package dev.lattice.gateway.routing;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.RequestFrame;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to document owners, and repeats them across a failover. Every request must therefore be safe to
 * repeat. Requests use their own links, so that snapshots and catch-up never delay live edits.
 */
public final class RequestClient {
    private static final int MAX_PENDING_REQUESTS = 16_384;
    /** Covers the longest failover that the service promises. */
    private static final long FAILOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Applies while a responsive owner holds the request. */
    private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** How long a transmitted write outlasts its cancellation, so that its audit record has the owner's answer. */
    private static final int OUTCOME_TIMEOUT_TICKS = 5;

    private static final class Call {
        final Job job;
        final String documentId;
        final DocumentRequest request;
        final Consumer<DocumentResponse> callback;
        final BooleanSupplier isNeeded;
        final List<byte[]> receivedParts = new ArrayList<>(0);

        long receivedBytes;
        long startNanos;
        int shard;

        /** Whether {@link #shard} selects the sequencer, instead of {@link #documentId}. */
        boolean hasFixedShard;

        @Nullable
        SequencerLink fixedSequencer;

        @Nullable
        RequestLink link;

        long requestId;
        int cancelledTickCount;
        /** An earlier transmission may have taken effect. */
        boolean outcomeUnknown;

        Call(
                Job job,
                String documentId,
                DocumentRequest request,
                BooleanSupplier isNeeded,
                Consumer<DocumentResponse> callback) {
            this.job = job;
            this.documentId = documentId;
            this.request = request;
            this.callback = callback;
            this.isNeeded = isNeeded;
        }

        /** Reserves the whole answer with its first part, or throws a {@link BudgetException}. */
        void addPart(DocumentResponse.ContentPart part) {
            receivedBytes += part.bytes().length;
            job.growTo(Math.max(receivedBytes, part.totalBytes()));
            receivedParts.add(part.bytes());
        }

        void discardParts() {
            receivedParts.clear();
            receivedBytes = 0;
        }

        /** Returns the whole answer, or throws a {@link BudgetException}. */
        DocumentResponse prependParts(DocumentResponse response) {
            job.growTo(receivedBytes + response.estimateBytes());
            if (receivedParts.isEmpty() || !(response instanceof DocumentResponse.Divisible last)) {
                return response;
            }
            receivedParts.add(last.chunks().joinChunks());
            return last.withChunks(new ByteChunks(receivedParts));
        }
    }

    private final EventLoop loop;
    private final Network network;
    private final ShardRouter router;
    private final Set<Call> calls = new LinkedHashSet<>();
    private final Map<Long, Call> sentCalls = new HashMap<>();
    private final Map<SequencerLink, RequestLink> links = new LinkedHashMap<>();
    private long lastRequestId;

    public RequestClient(EventLoop loop, Network network, ShardRouter router) {
        this.loop = loop;
        this.network = network;
        this.router = router;
        router.addListener(new RouterEvents());
    }

    /**
     * Calls {@code callback} exactly once, never before returning, and never with {@code NOT_OWNER}.
     *
     * @param job grows to hold the answer. Its cancellation fails the call within a tick, or a keyed one within
     *     {@link #OUTCOME_TIMEOUT_TICKS}, and stops the owner's work
     * @param isNeeded whether to repeat the request after an {@code OVERLOADED} answer
     */
    public void send(
            Job job,
            String documentId,
            DocumentRequest request,
            BooleanSupplier isNeeded,
            Consumer<DocumentResponse> callback) {
        startCall(new Call(job, documentId, request, isNeeded, callback));
    }

    /** Sends a request that belongs to no user, once. */
    public void send(String documentId, DocumentRequest request, Consumer<DocumentResponse> callback) {
        send(Job.createUnmetered(Job.NO_USER), documentId, request, () -> false, callback);
    }

    /** Sends a request about all documents to whichever sequencer serves {@code shard}, once. */
    public void sendToShard(Job job, int shard, DocumentRequest request, Consumer<DocumentResponse> callback) {
        var call = new Call(job, "*", request, () -> false, callback);
        call.shard = shard;
        call.hasFixedShard = true;
        startCall(call);
    }

    /** Sends a request that any sequencer can answer to {@code sequencer}. It fails as soon as that is unresponsive. */
    void sendToSequencer(
            Job job,
            SequencerLink sequencer,
            String documentId,
            DocumentRequest request,
            Consumer<DocumentResponse> callback) {
        var call = new Call(job, documentId, request, () -> false, callback);
        call.fixedSequencer = sequencer;
        startCall(call);
    }

    /** Returns 0 until the first shard map arrives. */
    public int getShardCount() {
        return router.getShardCount();
    }

    /** Returns the shards of each responsive owner, in ascending order. */
    public List<List<Integer>> groupShardsByOwner() {
        Map<SequencerLink, List<Integer>> shardsByOwner = new LinkedHashMap<>();
        for (int shard = 0; shard < router.getShardCount(); shard++) {
            SequencerLink owner = router.getServingLink(shard);
            if (owner != null && owner.isResponsive()) {
                shardsByOwner.computeIfAbsent(owner, key -> new ArrayList<>()).add(shard);
            }
        }
        return List.copyOf(shardsByOwner.values());
    }

    /** Returns whether the shard of {@code documentId} has a responsive owner. */
    public boolean isServed(String documentId) {
        SequencerLink owner = router.getServingLink(router.getShard(documentId));
        return owner != null && owner.isResponsive();
    }

    private int getHomeShard(Call call) {
        return call.hasFixedShard ? call.shard : router.getShard(call.documentId);
    }

    private void startCall(Call call) {
        if (calls.size() >= MAX_PENDING_REQUESTS) {
            loop.execute(() -> complete(
                    call,
                    new DocumentResponse.Failure(
                            ErrorCode.OVERLOADED,
                            "The gateway has " + MAX_PENDING_REQUESTS + " pending requests",
                            1_000)));
            return;
        }
        call.startNanos = loop.getNanoTime();
        call.shard = getHomeShard(call);
        calls.add(call);
        transmitIfPossible(call);
    }

    private void transmitIfPossible(Call call) {
        SequencerLink owner = call.fixedSequencer != null ? call.fixedSequencer : router.getServingLink(call.shard);
        if (call.link != null || owner == null) {
            return;
        }
        RequestLink requestLink = links.computeIfAbsent(owner, RequestLink::new);
        if (requestLink.link.isWritable()) {
            call.link = requestLink;
            call.requestId = ++lastRequestId;
            sentCalls.put(call.requestId, call);

            requestLink.link.send(new RequestFrame(
                    call.requestId,
                    call.documentId,
                    call.request,
                    call.job.getUser(),
                    call.job.findTokenIssuedAtMillis()));
        }
    }

    private void abandonTransmission(Call call) {
        if (call.link != null) {
            sentCalls.remove(call.requestId);

            call.link.link.send(
                    new RequestFrame(call.requestId, call.documentId, new DocumentRequest.Cancel(), Job.NO_USER));
            call.link = null;
            call.outcomeUnknown = true;
        }
        call.discardParts();
    }

    private void handleResponse(Call call, DocumentResponse response) {
        sentCalls.remove(call.requestId);
        call.link = null;
        call.discardParts();
        if (!(response instanceof DocumentResponse.Failure failure)) {
            complete(call, response);
        } else if (failure.code() == ErrorCode.UNAVAILABLE) {
            call.outcomeUnknown = true;
        } else if (call.outcomeUnknown
                && (failure.code() == ErrorCode.DOCUMENT_EXISTS
                        || failure.code() == ErrorCode.CLIENT_CLOSED
                        || failure.code() == ErrorCode.RATE_LIMITED
                        || failure.code() == ErrorCode.TOKEN_REVOKED
                        || failure.code() == ErrorCode.FORBIDDEN)) {
            // A 4xx promises that nothing changed, but the earlier transmission may have committed, or closed the
            // client.
            completeAsUnavailable(call);
        } else if (failure.code() != ErrorCode.NOT_OWNER) {
            complete(call, response);
        }
    }

    /** Call once per tick. */
    private static boolean isAbandoned(Call call) {
        boolean awaitsOutcome = call.link != null && call.request instanceof DocumentRequest.Keyed;
        return call.job.isCancelled() && (!awaitsOutcome || ++call.cancelledTickCount > OUTCOME_TIMEOUT_TICKS);
    }

    private void completeAsUnavailable(Call call) {
        complete(
                call,
                new DocumentResponse.Failure(
                        ErrorCode.UNAVAILABLE,
                        "The owner of document " + call.documentId
                                + " did not answer; the outcome of a write is unknown",
                        1_000));
    }

    private void complete(Call call, DocumentResponse response) {
        abandonTransmission(call);
        calls.remove(call);
        if (response instanceof DocumentResponse.Failure failure
                && failure.code() == ErrorCode.OVERLOADED
                && !call.job.isCancelled()
                && call.isNeeded.getAsBoolean()) {
            long delayNanos =
                    Math.max(TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis()), SequencerLink.TICK_NANOS);
            // The same call starts again, because it must keep outcomeUnknown.
            loop.schedule(delayNanos, () -> startCall(call));
        } else {
            call.callback.accept(response);
        }
    }

    private final class RequestLink implements LinkListener {
        final SequencerLink owner;
        final Link link;
        long lastFrameNanos = Long.MIN_VALUE;

        RequestLink(SequencerLink owner) {
            this.owner = owner;
            this.link = network.connect(owner.getAddress(), Network.Service.REQUEST, this);
        }

        void close() {
            link.close();
            onClose(link);
        }

        @Override
        public void onOpen(Link source) {
            onWritable(source);
        }

        @Override
        public void onWritable(Link source) {
            calls.forEach(RequestClient.this::transmitIfPossible);
        }

        @Override
        public void onFrame(Link source, ByteReader frame) {
            lastFrameNanos = loop.getNanoTime();
            long requestId = frame.readVarint();
            DocumentResponse response = DocumentResponse.readFrom(frame);
            Call call = sentCalls.get(requestId);
            if (call == null) {
                return;
            }
            DocumentResponse answer;
            try {
                if (response instanceof DocumentResponse.ContentPart part) {
                    call.addPart(part);
                    return;
                }
                answer = call.prependParts(response);
            } catch (BudgetException refusal) {
                complete(call, refusal.toFailure());
                return;
            }
            handleResponse(call, answer);
        }

        @Override
        public void onClose(Link source) {
            links.remove(owner);
            for (Call call : calls) {
                if (call.link == this) {
                    abandonTransmission(call);
                }
            }
        }
    }

    private final class RouterEvents implements ShardRouter.Listener {
        @Override
        public void onClusterChanged() {
            calls.forEach(call -> call.shard = router.getShard(call.documentId));
        }

        @Override
        public void onRouteChanged(int shard) {
            SequencerLink owner = router.getServingLink(shard);
            for (Call call : calls) {
                if (call.shard == shard && owner != null && call.fixedSequencer == null) {
                    // An owner that only changed its epoch still answers, and its answer is the more precise one.
                    if (call.link != null && call.link.owner != owner) {
                        abandonTransmission(call);
                    }
                    transmitIfPossible(call);
                }
            }
        }

        @Override
        public void onDisconnected(SequencerLink link) {
            RequestLink requestLink = links.get(link);
            if (requestLink != null) {
                requestLink.close();
            }
        }

        @Override
        public void onTick() {
            long nowNanos = loop.getNanoTime();
            for (Call call : List.copyOf(calls)) {
                long ageNanos = nowNanos - call.startNanos;
                RequestLink link = call.link;
                if (isAbandoned(call) || (call.fixedSequencer != null && !call.fixedSequencer.isResponsive())) {
                    completeAsUnavailable(call);
                } else if (link != null && link.owner.isResponsive()) {
                    link.owner.markNeeded();
                    if (ageNanos >= RESPONSE_TIMEOUT_NANOS) {
                        // One slow request says nothing about a link on which others are answered.
                        if (link.lastFrameNanos < call.startNanos) {
                            link.close();
                        }
                        completeAsUnavailable(call);
                    }
                } else if (ageNanos >= FAILOVER_TIMEOUT_NANOS || router.isCutOff(getHomeShard(call))) {
                    completeAsUnavailable(call);
                } else {
                    transmitIfPossible(call);
                }
            }
        }
    }
}
