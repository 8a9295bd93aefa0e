package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.HealthReport;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.RequestFrame;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A live link and a request link to the node under test, which record what they receive. */
final class FakeGateway {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    final SimulatedProcess process;
    final List<OwnerMessage> messages = new ArrayList<>();
    Consumer<OwnerMessage> messageListener = messages::add;
    boolean liveLinkClosed;
    Map<String, Long> outlierSequencers = Map.of();

    String user = "";

    private final Map<Long, List<byte[]>> partsByRequest = new HashMap<>();

    final List<byte[]> contentParts = new ArrayList<>();

    private final Simulation simulation;
    private final Link liveLink;
    private final Link requestLink;
    private final Map<Long, DocumentResponse> responses = new HashMap<>();
    private long nextRequestId;
    private int nextSubscriptionId;

    FakeGateway(Simulation simulation, SimulatedNetwork simulatedNetwork, String host) {
        this.simulation = simulation;
        process = new SimulatedProcess(simulation, host);
        Network network = simulatedNetwork.attachProcess(process);
        liveLink = network.connect(SequencerFixture.NODE_ID, Network.Service.LIVE, new LinkListener() {
            @Override
            public void onFrame(Link link, ByteReader frame) {
                messageListener.accept(Objects.requireNonNull(OwnerMessage.readFrom(frame)));
            }

            @Override
            public void onClose(Link link) {
                liveLinkClosed = true;
            }
        });
        requestLink = network.connect(SequencerFixture.NODE_ID, Network.Service.REQUEST, new LinkListener() {
            @Override
            public void onFrame(Link link, ByteReader frame) {
                long requestId = frame.readVarint();
                DocumentResponse response = DocumentResponse.readFrom(frame);
                if (response instanceof DocumentResponse.ContentPart part) {
                    contentParts.add(part.bytes());
                    partsByRequest
                            .computeIfAbsent(requestId, key -> new ArrayList<>())
                            .add(part.bytes());
                } else {
                    List<byte[]> parts = partsByRequest.remove(requestId);
                    if (parts != null && response instanceof DocumentResponse.Divisible last) {
                        parts.add(last.chunks().joinChunks());
                        response = last.withChunks(new ByteChunks(parts));
                    }
                    assertThat(responses.put(requestId, response)).isNull();
                }
            }

            @Override
            public void onClose(Link link) {}
        });
        sendMessage(new GatewayMessage.Hello(new GatewayIdentity(host), List.of()));
        sendHeartbeats();
    }

    void sendMessage(Encodable message) {
        liveLink.send(message);
    }

    int requestSubscription(String documentId) {
        sendMessage(new GatewayMessage.Subscribe(++nextSubscriptionId, documentId));
        return nextSubscriptionId;
    }

    OwnerMessage.Subscribed subscribe(String documentId) {
        requestSubscription(documentId);
        return takeMessage(OwnerMessage.Subscribed.class);
    }

    /** Submits on the latest subscription, as user "user" with attempt 7. */
    void submitEdit(String clientId, long clientSeq, long baseSeq, Delta delta) {
        submitBytes(clientId, clientSeq, baseSeq, DeltaCodec.encode(delta));
    }

    void submitBytes(String clientId, long clientSeq, long baseSeq, byte[] delta) {
        submitBytes(clientId, clientSeq, baseSeq, delta, Originals.NONE);
    }

    void submitEdit(String clientId, long clientSeq, long baseSeq, Delta delta, byte[] originals) {
        submitBytes(
                clientId, clientSeq, baseSeq, DeltaCodec.encode(delta), new Originals(originals, ReadableVersions.ALL));
    }

    private void submitBytes(String clientId, long clientSeq, long baseSeq, byte[] delta, Originals originals) {
        sendMessage(new GatewayMessage.Submit(
                nextSubscriptionId, 1, "user", clientId, clientSeq, baseSeq, 7, delta, false, originals));
    }

    <T extends OwnerMessage> List<T> listMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Waits for a message of {@code type}, and removes it from {@link #messages}. */
    <T extends OwnerMessage> T takeMessage(Class<T> type) {
        assertThat(simulation.runUntil(() -> !listMessages(type).isEmpty(), TIMEOUT))
                .as("a message of type %s among %s", type.getSimpleName(), messages)
                .isTrue();
        T message = listMessages(type).get(0);
        messages.remove(message);
        return message;
    }

    List<Entry> listStreamedEntries() {
        return listMessages(OwnerMessage.Entries.class).stream()
                .flatMap(message -> message.entries().stream())
                .map(bytes -> Entry.readFrom(new ByteReader(bytes)))
                .toList();
    }

    long sendRequest(String documentId, DocumentRequest request) {
        long requestId = ++nextRequestId;
        requestLink.send(new RequestFrame(requestId, documentId, request, user));
        return requestId;
    }

    void cancelRequest(long requestId) {
        requestLink.send(new RequestFrame(requestId, "", new DocumentRequest.Cancel(), user));
    }

    boolean hasResponse(long requestId) {
        return responses.containsKey(requestId);
    }

    DocumentResponse awaitResponse(long requestId) {
        simulation.runUntil(() -> hasResponse(requestId), TIMEOUT);
        return Objects.requireNonNull(responses.get(requestId), "No response to requestId=" + requestId);
    }

    DocumentResponse call(String documentId, DocumentRequest request) {
        return awaitResponse(sendRequest(documentId, request));
    }

    void createDocument(String documentId, String text) {
        assertThat(call(documentId, createCreation(text))).isEqualTo(new DocumentResponse.Committed(1));
    }

    DocumentResponse.Content readContent(String documentId, long seq) {
        DocumentResponse response = call(documentId, new DocumentRequest.ReadContent(seq));
        assertThat(response).isInstanceOf(DocumentResponse.Content.class);
        return (DocumentResponse.Content) response;
    }

    String readText(String documentId) {
        return DeltaCodec.decode(readContent(documentId, 0).content()).getInsertedText();
    }

    static DocumentRequest.Create createCreation(String text) {
        return new DocumentRequest.Create(
                "user", DeltaCodec.encode(Delta.insertAt(0, text)), DocumentRequest.Create.NO_CREATION_ID);
    }

    static DocumentRequest.SubmitEdit createEdit(String clientId, long clientSeq, long baseSeq, Delta delta) {
        return new DocumentRequest.SubmitEdit("user", clientId, clientSeq, baseSeq, DeltaCodec.encode(delta));
    }

    static ErrorCode getErrorCode(DocumentResponse response) {
        assertThat(response).isInstanceOf(DocumentResponse.Failure.class);
        return ((DocumentResponse.Failure) response).code();
    }

    private void sendHeartbeats() {
        sendMessage(new GatewayMessage.Probe(new HealthReport(outlierSequencers, List.of(), List.of(), true)));
        process.schedule(TimeUnit.SECONDS.toNanos(1), this::sendHeartbeats);
    }
}
