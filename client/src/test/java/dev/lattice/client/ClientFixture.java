package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One client in virtual time, with a record of its events and the gateway's side of its connections. */
final class ClientFixture implements DocumentListener {
    static final String USER = "alice";
    static final long GENERATION = 7;
    static final List<URI> GATEWAYS =
            List.of(URI.create("http://gateway-1"), URI.create("http://gateway-2"), URI.create("http://gateway-3"));

    final Simulation simulation = new Simulation(1);
    final SimulatedProcess loop = new SimulatedProcess(simulation, "client");
    final FakeTransport transport = new FakeTransport(loop);
    final FullCopy copy = new FullCopy();
    final DocumentClient client;
    final List<Long> entrySeqs = new ArrayList<>();
    final List<Rejection> rejections = new ArrayList<>();
    final List<String> errorCodes = new ArrayList<>();
    String role = "editor";
    int featureLevel = FeatureLevel.HIGHEST;
    long tokenLifetimeMillis = 3_600_000;
    boolean tokenAvailable = true;

    /** The last entry that was delivered. */
    long seq;

    /** The content as an editor would render it, from the listener's changes alone. */
    Document rendered = Document.fromText("\n");

    int tokenCount;
    private int answeredSocketCount;

    ClientFixture() {
        this(ClientSettings.forGateways(GATEWAYS));
    }

    ClientFixture(ClientSettings settings) {
        TokenProvider tokenProvider = callback -> callback.accept(tokenAvailable ? "token-" + ++tokenCount : null);
        client = new DocumentClient(
                new ClientEnvironment(loop, transport, settings), "deal-42", tokenProvider, copy, this);
    }

    static ServerMessage.Snapshot createSnapshot(long seq, String text) {
        byte[] content = DeltaCodec.encode(Delta.insertAt(0, text));
        return new ServerMessage.Snapshot(seq, Document.fromText(text).getChecksum(), content.length, content);
    }

    static Entry createRemoteEntry(Delta delta) {
        return new Entry("bob", "remote", 1, 0, DeltaCodec.encode(delta));
    }

    Entry createOwnEntry(long clientSeq, Delta delta) {
        return new Entry(USER, client.getClientId(), clientSeq, 0, DeltaCodec.encode(delta));
    }

    ServerMessage.Opened createOpened(long headSeq, boolean sendsSnapshot) {
        byte[] resumeToken = {(byte) answeredSocketCount};
        return new ServerMessage.Opened(
                USER,
                role,
                tokenLifetimeMillis,
                GENERATION,
                headSeq,
                resumeToken,
                sendsSnapshot,
                featureLevel,
                Schema.VERSION,
                0);
    }

    FakeSocket openDocument(String text) {
        client.open("client-1", 0);
        FakeSocket socket = waitForOpenMessage();
        socket.deliverMessages(createOpened(1, true), createSnapshot(1, text));
        return socket;
    }

    /** Advances time until a new connection has sent {@code OPEN}. */
    FakeSocket waitForOpenMessage() {
        BooleanSupplier hasOpenMessage = () -> transport.sockets.size() > answeredSocketCount
                && !getSocket().messages.isEmpty();
        assertThat(simulation.runUntil(hasOpenMessage, Duration.ofSeconds(20)))
                .as("sent OPEN")
                .isTrue();
        answeredSocketCount = transport.sockets.size();
        return getSocket();
    }

    /** Returns the newest connection. */
    FakeSocket getSocket() {
        return transport.sockets.get(transport.sockets.size() - 1);
    }

    /** Skips a newer connection that only compares gateways. */
    void deliverEntries(Entry... entries) {
        transport.sockets.stream()
                .filter(socket -> !socket.getMessages(ClientMessage.Open.class).isEmpty())
                .reduce((older, newer) -> newer)
                .orElseThrow()
                .deliverMessages(new ServerMessage.Edits(
                        seq + 1, Stream.of(entries).map(Entry::toBytes).toList()));
    }

    long submit(Delta edit) {
        long clientSeq = client.submit(edit);
        rendered.apply(edit);
        return clientSeq;
    }

    void advanceMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    /** Advances time while heartbeats keep the newest connection alive. */
    void advanceWithHeartbeats(long millis) {
        for (long remainingMillis = millis; remainingMillis > 0; remainingMillis -= 4000) {
            getSocket().deliverMessages(new ServerMessage.Heartbeat(seq, 4000, false, 0));
            advanceMillis(Math.min(remainingMillis, 4000));
        }
    }

    String getText() {
        assertThat(rendered.toDelta()).isEqualTo(copy.getDocument().toDelta());
        return rendered.getText();
    }

    @Override
    public void onSnapshot(long snapshotSeq, Delta content) {
        seq = snapshotSeq;
        rendered = Document.fromContent(content);
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        seq = entry.getSeq();
        entrySeqs.add(seq);
        rendered.apply(entry.getChange());
    }

    @Override
    public void onRejection(Rejection rejection) {
        rejections.add(rejection);
        rendered.apply(rejection.revertChange());
    }

    @Override
    public void onError(ClientException error) {
        errorCodes.add(error.getCode());
    }
}
