package dev.lattice.gateway;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.HealthReport;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.ShardRoute;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sequencer's side of the gateway links, for a cluster whose shards all have one owner. */
public final class FakeSequencer {
    int featureLevel = FeatureLevel.HIGHEST;
    ReadableVersions lastReadableVersions = ReadableVersions.NONE;
    String cell = "";
    long commitMicros;

    /** Delays the commit of each streamed edit, and no probe. */
    long editDelayNanos;

    int replicationMicros;

    private static final int MAX_PAGE_BYTES = 1 << 20;

    private record Subscriber(Link link, int subscriptionId, String documentId) {}

    public final List<DocumentRequest> requests = new ArrayList<>();
    public final List<GatewayMessage> messages = new ArrayList<>();
    /** Answers the next request in place of its real answer, after the request has taken effect. */
    public final ArrayDeque<DocumentResponse> forcedResponses = new ArrayDeque<>();

    /** Sends the first bytes of each content as a part. */
    public boolean splitsContents;

    /** Follows the next part in place of the rest of its content. */
    public final ArrayDeque<DocumentResponse> forcedEndings = new ArrayDeque<>();

    /** While set, subscriptions wait for {@link #answerHeldSubscriptions}. */
    public boolean holdsSubscriptions;

    /** If set, converts whole documents off the loop, as an owner does, which therefore keeps answering probes. */
    public @Nullable Executor contentExecutor;

    final List<Author> authors = new ArrayList<>();
    List<String> outlierGateways = List.of();
    List<byte[]> participants = List.of();

    private final List<Runnable> heldSubscriptions = new ArrayList<>();
    private final TreeMap<Integer, byte[]> stagedParts = new TreeMap<>();
    private final EventLoop loop;
    private final String nodeId;
    private final List<NodeAddress> nodes;
    private final FakeStore store;
    private final List<Link> liveLinks = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private ShardRoute route = new ShardRoute(0, 0, "", false);
    private long clusterId = 1;

    public FakeSequencer(EventLoop loop, Network network, String nodeId, List<NodeAddress> nodes, FakeStore store) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.nodes = nodes;
        this.store = store;
        network.listen(Network.Service.LIVE, link -> new LiveListener());
        network.listen(Network.Service.REQUEST, link -> new RequestListener());
        sendProbes();
    }

    public void setClusterId(long value) {
        clusterId = value;
    }

    public void announceOwner(long epoch, String owner) {
        route = new ShardRoute(0, epoch, owner, owner.equals(nodeId));
        liveLinks.forEach(this::sendShardMap);
    }

    public void broadcast(OwnerMessage message) {
        liveLinks.forEach(link -> link.send(message));
    }

    /** Sends one probe that reports {@code outlierIds}. */
    public void broadcastProbe(List<String> outlierIds) {
        Map<String, Long> outliers =
                outlierIds.stream().collect(Collectors.toMap(gatewayId -> gatewayId, unused -> 150L));
        broadcast(new OwnerMessage.Probe(new HealthReport(outliers, List.of(), List.of(), true)));
    }

    public void answerHeldSubscriptions() {
        heldSubscriptions.forEach(Runnable::run);
        heldSubscriptions.clear();
    }

    void sendRevocation(Revocation revocation) {
        broadcastMessage(new OwnerMessage.Revocations(List.of(revocation)));
    }

    void broadcastMessage(OwnerMessage message) {
        liveLinks.forEach(link -> link.send(message));
    }

    public int getSubscriberCount() {
        return subscribers.size();
    }

    /** Commits an insertion by another user, and publishes it. */
    public void commitInsert(String documentId, String text) {
        commitEdit(documentId, Delta.insertAt(0, text));
    }

    public void commitEdit(String documentId, Delta edit) {
        commitEntry(documentId, new Entry("other", "other", 1, 1, DeltaCodec.encode(edit)));
    }

    /** Commits an insertion without publishing it, as an owner does while its link is unwritable. */
    public void commitSilently(String documentId, String text) {
        store.append(documentId, new Entry("other", "other", 1, 1, DeltaCodec.encode(Delta.insertAt(0, text))));
    }

    public void publish(String documentId, Function<Integer, OwnerMessage> createMessage) {
        subscribers.stream()
                .filter(subscriber -> subscriber.documentId().equals(documentId))
                .forEach(subscriber -> subscriber.link().send(createMessage.apply(subscriber.subscriptionId())));
    }

    private long commitEntry(String documentId, Entry entry) {
        long seq = store.append(documentId, entry);
        publish(documentId, id -> new OwnerMessage.Entries(id, seq, List.of(entry.toBytes()), replicationMicros));
        return seq;
    }

    private void sendShardMap(Link link) {
        List<ShardRoute> routes = IntStream.range(0, store.shardCount)
                .mapToObj(shard -> new ShardRoute(
                        shard, route.epoch(), route.owner(), route.serving() && !store.unservedShards.contains(shard)))
                .toList();
        link.send(new OwnerMessage.ShardMap(nodeId, clusterId, store.shardCount, nodes, routes, featureLevel, cell));
    }

    private void sendProbes() {
        broadcastProbe(outlierGateways);
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(250), this::sendProbes);
    }

    private DocumentResponse answerRequest(String documentId, DocumentRequest request) {
        FakeStore.Log log = store.logs.get(documentId);
        if (!route.serving()) {
            return createFailure(ErrorCode.NOT_OWNER);
        } else if (request instanceof DocumentRequest.Keyed keyed) {
            return answerRequest(documentId, DocumentRequest.readFrom(new ByteReader(keyed.request())));
        } else if (request instanceof DocumentRequest.Catalog catalog) {
            return store.answerCatalogRequest.apply(documentId, catalog.request());
        } else if (request instanceof DocumentRequest.Create create) {
            if (log != null) {
                return createFailure(ErrorCode.DOCUMENT_EXISTS);
            }
            store.createDocument(documentId, DeltaCodec.decode(create.content()));
            return new DocumentResponse.Committed(1);
        } else if (request instanceof DocumentRequest.StagePart part) {
            stagedParts.put(part.index(), part.bytes());
            return new DocumentResponse.Committed(0);
        } else if (request instanceof DocumentRequest.CreateFromParts create) {
            byte[] content = new ByteChunks(List.copyOf(
                            stagedParts.headMap(create.content().getPartCount()).values()))
                    .joinChunks();
            return answerRequest(documentId, new DocumentRequest.Create(create.user(), content, create.creationId()));
        } else if (log == null) {
            return createFailure(ErrorCode.DOCUMENT_NOT_FOUND);
        } else if (request instanceof DocumentRequest.ReadContent) {
            return new DocumentResponse.Content(
                    log.generation,
                    log.entries.size(),
                    log.content.getChecksum(),
                    DeltaCodec.encode(log.content.toDelta()));
        } else if (request instanceof DocumentRequest.ListAuthors) {
            return new DocumentResponse.Authors(List.of());
        } else if (request instanceof DocumentRequest.ListComments) {
            return DocumentResponse.Comments.fromList(new ThreadList(log.entries.size(), List.of()));
        } else if (request instanceof DocumentRequest.ReadEntries read) {
            return readEntries(log, read);
        } else if (request instanceof DocumentRequest.SubmitEdit edit) {
            return submitEdit(documentId, log, edit);
        }
        return new DocumentResponse.Placement(0, route.epoch(), nodeId, List.of(nodeId));
    }

    private static DocumentResponse readEntries(FakeStore.Log log, DocumentRequest.ReadEntries read) {
        var page = new ArrayList<byte[]>();
        int byteCount = 0;
        for (long index = read.afterSeq();
                index < log.entries.size() && page.size() < read.maxCount() && byteCount < MAX_PAGE_BYTES;
                index++) {
            page.add(log.entries.get((int) index));
            byteCount += log.entries.get((int) index).length;
        }
        return new DocumentResponse.Entries(log.generation, Math.min(read.afterSeq(), log.entries.size()) + 1, page);
    }

    private DocumentResponse submitEdit(String documentId, FakeStore.Log log, DocumentRequest.SubmitEdit edit) {
        if (log.closedClientIds.contains(edit.clientId())) {
            return createFailure(ErrorCode.CLIENT_CLOSED);
        }
        try {
            return new DocumentResponse.Committed(commitEntry(
                    documentId, new Entry(edit.user(), edit.clientId(), edit.clientSeq(), 7, edit.delta())));
        } catch (InvalidDeltaException exception) {
            log.closedClientIds.add(edit.clientId());
            return createFailure(ErrorCode.valueOf(exception.getReason().name()));
        }
    }

    private static DocumentResponse createFailure(ErrorCode code) {
        return new DocumentResponse.Failure(code, "Refused by the fake sequencer", 0);
    }

    private final class LiveListener implements LinkListener {
        @Override
        public void onOpen(Link link) {
            liveLinks.add(link);
            link.send(new OwnerMessage.Revocations(List.of()));
            sendShardMap(link);
        }

        @Override
        public void onFrame(Link link, ByteReader frame) {
            GatewayMessage message = Objects.requireNonNull(GatewayMessage.readFrom(frame));
            messages.add(message);
            if (message instanceof GatewayMessage.Subscribe subscribe) {
                heldSubscriptions.add(() -> handleSubscribe(link, subscribe));
                if (!holdsSubscriptions) {
                    answerHeldSubscriptions();
                }
            } else if (message instanceof GatewayMessage.PresenceChanges changes) {
                if (changes.requestsList()) {
                    link.send(new OwnerMessage.PresenceList(changes.subscriptionId(), participants, 0, false));
                }
            } else if (message instanceof GatewayMessage.Probe) {
                link.send(new OwnerMessage.ProbeReply(commitMicros));
            } else if (message instanceof GatewayMessage.Hello) {
                link.send(new OwnerMessage.Gateways(List.of(), List.of()));
            } else if (message instanceof GatewayMessage.ClockQuery query) {
                link.send(new OwnerMessage.ClockReply(query.queryMillis(), loop.getWallClockMillis()));
            } else if (message instanceof GatewayMessage.Unsubscribe unsubscribe) {
                subscribers.removeIf(subscriber ->
                        subscriber.link() == link && subscriber.subscriptionId() == unsubscribe.subscriptionId());
            } else if (message instanceof GatewayMessage.Submit edit && route.serving()) {
                lastReadableVersions = edit.originals().readableVersions();
                if (!edit.authorName().isEmpty()) {
                    authors.add(new Author(edit.user(), edit.authorName()));
                }
                subscribers.stream()
                        .filter(subscriber ->
                                subscriber.link() == link && subscriber.subscriptionId() == edit.subscriptionId())
                        .forEach(subscriber -> loop.schedule(
                                editDelayNanos,
                                () -> commitEntry(
                                        subscriber.documentId(),
                                        new Entry(edit.user(), edit.clientId(), edit.clientSeq(), 7, edit.delta()))));
            }
        }

        @Override
        public void onClose(Link link) {
            liveLinks.remove(link);
            subscribers.removeIf(subscriber -> subscriber.link() == link);
        }

        private void handleSubscribe(Link link, GatewayMessage.Subscribe subscribe) {
            FakeStore.Log log = store.logs.get(subscribe.documentId());
            if (!route.serving() || log == null) {
                ErrorCode code = route.serving() ? ErrorCode.DOCUMENT_NOT_FOUND : ErrorCode.NOT_OWNER;
                link.send(new OwnerMessage.SubscriptionEnded(
                        subscribe.subscriptionId(), code, "Refused by the fake sequencer"));
            } else {
                subscribers.add(new Subscriber(link, subscribe.subscriptionId(), subscribe.documentId()));
                link.send(new OwnerMessage.Subscribed(
                        subscribe.subscriptionId(), route.epoch(), log.generation, log.entries.size()));
            }
        }
    }

    private final class RequestListener implements LinkListener {
        @Override
        public void onFrame(Link link, ByteReader frame) {
            long requestId = frame.readVarint();
            String documentId = frame.readString();
            DocumentRequest request = DocumentRequest.readFrom(frame);
            requests.add(request);
            if (request instanceof DocumentRequest.Cancel) {
                return;
            }
            if (contentExecutor != null
                    && (request instanceof DocumentRequest.CreateFromParts
                            || request instanceof DocumentRequest.ReadContent)) {
                CompletableFuture.supplyAsync(() -> answerRequest(documentId, request), contentExecutor)
                        .thenAcceptAsync(response -> sendResponse(link, requestId, response), loop::execute)
                        .exceptionally(failure -> {
                            loop.execute(link::close);
                            return null;
                        });
            } else {
                sendResponse(link, requestId, answerRequest(documentId, request));
            }
        }

        private void sendResponse(Link link, long requestId, DocumentResponse realResponse) {
            DocumentResponse response = forcedResponses.isEmpty() ? realResponse : forcedResponses.remove();
            if (splitsContents && response instanceof DocumentResponse.Content content) {
                var part = new DocumentResponse.ContentPart(
                        content.chunks().copyRange(0, 3), content.chunks().size());
                link.send(writer -> part.writeTo(writer.writeVarint(requestId)));
                DocumentResponse last = forcedEndings.isEmpty()
                        ? content.withChunks(ByteChunks.wrap(content.chunks().copyRange(3, Integer.MAX_VALUE)))
                        : forcedEndings.remove();
                link.send(writer -> last.writeTo(writer.writeVarint(requestId)));
            } else {
                link.send(writer -> response.writeTo(writer.writeVarint(requestId)));
            }
        }

        @Override
        public void onClose(Link link) {}
    }
}
