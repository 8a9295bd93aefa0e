package dev.lattice.loadgen.noisy;

import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.ParallelLoop;
import dev.lattice.loadgen.noisy.HeavyUser.Request;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What the heavy user does in each case, and the documents that it needs. */
final class HeavyWorkloads {
    /** Each character has three bytes, so the largest document has 48 MB. */
    private static final String WIDE_TEXT = "合".repeat(99_999);

    private static final int LARGE_DOCUMENT_COUNT = 3;
    private static final int REBASED_LENGTH = 200_000;
    private static final int REBASED_ENTRY_COUNT = 2_000;

    private final GatewayApi api;
    private final String prefix;
    private final AtomicInteger idCount = new AtomicInteger();

    HeavyWorkloads(GatewayApi api, String prefix) {
        this.api = api;
        this.prefix = prefix;
    }

    /** Returns each case by name. A case starts its load and returns. */
    Map<String, Consumer<HeavyUser>> listCases() {
        Map<String, Consumer<HeavyUser>> cases = new LinkedHashMap<>();
        cases.put("none", user -> {});
        cases.put(
                "exports",
                user -> readLargeDocuments(user, 100, "/export", "/export?format=html", "/export?format=json"));
        cases.put("log-reads", user -> readLargeDocuments(user, 100, "/edits"));
        cases.put(
                "content-reads", user -> readLargeDocuments(user, 100, "", "?seq=1", "?time=9999999999999", "/freeze"));
        cases.put("history", user -> readLargeDocuments(user, 48, "/redline?from=1", "/versions", "/conflicts"));
        cases.put("rebases", this::submitOldEdits);
        cases.put(
                "slow-readers",
                user -> IntStream.range(0, 24).forEach(index -> user.openStalledStream(getLargeId(index / 2), null)));
        cases.put("stalled-uploads", this::stallUploads);

        cases.put("creations", this::createLargeDocuments);
        cases.put("large-edits", this::submitLargeEdits);
        cases.put("small-requests", this::sendSmallRequests);
        cases.put("five-users", this::combineUsers);
        // Last, because the gateways keep these uploads for a client that may resume them.
        cases.put("stalled-pastes", this::stallPastes);
        return cases;
    }

    void createDocuments() throws InterruptedException {
        String body = "{\"text\":\"" + (WIDE_TEXT + "\\n").repeat(Schema.MAX_DOCUMENT_LENGTH / 100_000 - 1) + "\"}";
        for (int index = 0; index < LARGE_DOCUMENT_COUNT; index++) {
            api.createDocument(getLargeId(index), body);
            api.sendChange("POST", getLargeId(index) + "/edits", formatEdit("{\"insert\":\"x\"}"));
            api.sendChange("POST", getLargeId(index) + "/freeze", "{\"seq\":2}");
        }
        api.createDocument(prefix + "-small", 1_000);
        api.createDocument(prefix + "-edited", "{\"text\":\"" + "x".repeat(Schema.MAX_EDIT_INSERTED_LENGTH) + "\"}");
        api.createDocument(prefix + "-rebased", "{\"text\":\"" + "x".repeat(REBASED_LENGTH) + "\"}");
        String ops = "{\"insert\":\"a\"},{\"retain\":" + (REBASED_LENGTH - 1) + "},{\"insert\":\"b\"}";
        ParallelLoop.forEachIndex(
                REBASED_ENTRY_COUNT,
                16,
                index -> api.sendChange("POST", prefix + "-rebased/edits", formatEdit(ops)),
                count -> {});
    }

    private void readLargeDocuments(HeavyUser user, int concurrency, String... subpaths) {
        user.repeatRequests(
                concurrency,
                index -> Request.createGet(getLargeId(index / subpaths.length) + subpaths[index % subpaths.length]));
    }

    private void combineUsers(HeavyUser user) {
        user.addUsers(4);
        readLargeDocuments(user, 48, "/export?format=html", "/redline?from=1", "/edits");
        createLargeDocuments(user);
    }

    private void submitOldEdits(HeavyUser user) {
        String ops = String.join(",", Collections.nCopies(99_000, "{\"retain\":1},{\"delete\":1}"));
        user.repeatRequests(
                8, index -> new Request("POST", prefix + "-rebased/edits", BodyPublishers.ofString(formatEdit(ops))));
    }

    private void stallUploads(HeavyUser user) {
        BodyPublisher sentBytes = createBody("{\"text\":\"", WIDE_TEXT, 149, "");
        BodyPublisher body = BodyPublishers.fromPublisher(
                subscriber -> sentBytes.subscribe(new EndlessSubscriber(subscriber)), sentBytes.contentLength() + 1);
        user.repeatRequests(6, index -> new Request("PUT", createId(), body));
    }

    private void stallPastes(HeavyUser user) {
        var part = new ClientMessage.SubmitPart(
                1, Limits.MAX_EDIT_BYTES, 0, new ClientMessage.Submit(1, 1, 1, new byte[Limits.PART_BYTES]));
        IntStream.range(0, 100).forEach(index -> user.openStalledStream(prefix + "-small", part));
    }

    /** The second body has the largest size, and four times too much text. */
    private void createLargeDocuments(HeavyUser user) {
        List<BodyPublisher> bodies = List.of(
                createBody("{\"text\":\"", WIDE_TEXT, 160, "\"}"),
                createBody("{\"text\":\"", "x".repeat(1 << 16), 1_023, "\"}"));
        user.repeatRequests(8, index -> new Request("PUT", createId(), bodies.get(index % bodies.size())));
    }

    /** An edit replaces the original text, so once three are saved the others would make the document too large. */
    private void submitLargeEdits(HeavyUser user) {
        user.repeatRequests(16, index -> {
            String[] parts = formatEdit("{\"insert\":\"|\"},{\"delete\":" + Schema.MAX_EDIT_INSERTED_LENGTH + "}")
                    .split("\\|", 2);
            return new Request("POST", prefix + "-edited/edits", createBody(parts[0], WIDE_TEXT, 40, parts[1]));
        });
    }

    private void sendSmallRequests(HeavyUser user) {
        String documentId = prefix + "-small";
        String conflict = "{\"seq\":1,\"start\":0,\"end\":1,\"users\":[\"other\"]}";
        user.repeatRequests(300, index -> switch (index % 10) {
            case 0 ->
                new Request(
                        "PUT", documentId + "/conflicts/" + (1 + index / 10 % 50), BodyPublishers.ofString(conflict));
            case 1 -> Request.createGet(documentId + "/conflicts");
            case 2 ->
                new Request("PUT", documentId + "/versions/1/name", BodyPublishers.ofString("{\"name\":\"Draft\"}"));
            case 3 ->
                new Request("POST", documentId + "/edits", BodyPublishers.ofString(formatEdit("{\"insert\":\"x\"}")));
            case 4 ->
                new Request(
                        "POST",
                        prefix + "-rebased/restore",
                        BodyPublishers.ofString("{\"seq\":1,\"baseSeq\":" + REBASED_ENTRY_COUNT + "}"));
            case 5 -> Request.createGet(prefix + "-rebased/edits?after=1&limit=10000");
            case 6 -> Request.createGet(documentId + "/placement");
            case 7 -> new Request("PUT", createId(), BodyPublishers.noBody());
            case 8 -> new Request("DELETE", prefix + "-" + (idCount.get() - 100), BodyPublishers.noBody());
            default ->
                new Request(
                        "POST",
                        documentId + "/revocations",
                        BodyPublishers.ofString("{\"user\":\"" + prefix + "-other\"}"));
        });
    }

    /** Returns the body of a new client's edit of version 1. */
    private String formatEdit(String ops) {
        return "{\"clientId\":\"" + createId() + "\",\"clientSeq\":1,\"baseSeq\":1,\"delta\":{\"ops\":[" + ops + "]}}";
    }

    private String createId() {
        return prefix + "-" + idCount.incrementAndGet();
    }

    private String getLargeId(int index) {
        return prefix + "-large-" + index % LARGE_DOCUMENT_COUNT;
    }

    /** Returns a body that repeats {@code middle} without holding the copies. */
    private static BodyPublisher createBody(String start, String middle, int repeatCount, String end) {
        List<byte[]> parts = new ArrayList<>(Collections.nCopies(repeatCount, middle.getBytes(StandardCharsets.UTF_8)));
        parts.add(0, start.getBytes(StandardCharsets.UTF_8));
        parts.add(end.getBytes(StandardCharsets.UTF_8));
        parts.removeIf(part -> part.length == 0);
        return BodyPublishers.fromPublisher(
                BodyPublishers.ofByteArrays(parts),
                parts.stream().mapToLong(part -> part.length).sum());
    }

    /** Passes on everything but the end of the body. */
    private record EndlessSubscriber(Flow.Subscriber<? super ByteBuffer> subscriber)
            implements Flow.Subscriber<ByteBuffer> {
        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            subscriber.onSubscribe(subscription);
        }

        @Override
        public void onNext(ByteBuffer bytes) {
            subscriber.onNext(bytes);
        }

        @Override
        public void onError(Throwable failure) {
            subscriber.onError(failure);
        }

        @Override
        public void onComplete() {}
    }
}
