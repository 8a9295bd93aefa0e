package dev.lattice.loadgen.link;

import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.netty.LatticeClient;
import dev.lattice.client.netty.SharedDocument;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Target;
import dev.lattice.ot.Delta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One document with one client behind a slow link, and others on direct connections. The slow client sees four gateways,
 * two on each of two host names.
 */
final class SlowLinkRoom implements AutoCloseable {
    private static final List<String> HOST_NAMES = List.of("127.0.0.1", "localhost");
    private static final int GATEWAYS_PER_HOST = 2;
    private static final int MAX_KEYS_PER_TYPIST_SECOND = 250;

    private final Target target;
    private final String documentId;
    private final List<ThrottledRelay> relays = new ArrayList<>();
    private final List<URI> relayUrls = new ArrayList<>();
    private final List<LatticeClient> clients = new ArrayList<>();
    private final List<SharedDocument> otherCopies = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger connectionFailureCount = new AtomicInteger();
    private final AtomicInteger typedLength = new AtomicInteger();
    private final int initialLength;
    private volatile @Nullable SharedDocument slowCopy;

    SlowLinkRoom(Target target, String documentId, int length, long upBytesPerSecond, long downBytesPerSecond)
            throws IOException {
        this.target = target;
        this.documentId = documentId;
        var api = new GatewayApi(target);
        api.createDocument(documentId, length);
        initialLength = openOtherCopy().getContent().getLength();
        var uplink = new ThrottledRelay.Bandwidth(upBytesPerSecond);
        var downlink = new ThrottledRelay.Bandwidth(downBytesPerSecond);
        List<InetSocketAddress> addresses = target.listAddresses();
        for (int index = 0; index < HOST_NAMES.size() * GATEWAYS_PER_HOST; index++) {
            var relay = new ThrottledRelay(addresses.get(index % addresses.size()), uplink, downlink);
            relays.add(relay);
            relayUrls.add(URI.create("http://" + HOST_NAMES.get(index / GATEWAYS_PER_HOST) + ":" + relay.getPort()));
        }
    }

    int getConnectionFailureCount() {
        return connectionFailureCount.get();
    }

    SharedDocument getOtherCopy() {
        return otherCopies.get(0);
    }

    SharedDocument getSlowCopy() {
        return Objects.requireNonNull(slowCopy);
    }

    CompletableFuture<?> openSlowCopy() {
        return openCopy(relayUrls, new DocumentListener() {
                    @Override
                    public void onConnectionFailure(String cause) {
                        connectionFailureCount.incrementAndGet();
                    }
                })
                .thenAccept(copy -> slowCopy = copy);
    }

    /** Inserts {@code length} characters at the start of {@code copy}. */
    CompletableFuture<Long> insertText(SharedDocument copy, int length) {
        typedLength.addAndGet(length);
        return copy.edit(content -> Delta.insertAt(0, "x".repeat(length)));
    }

    void startOtherTypists(int keysPerSecond) {
        int typistCount = (keysPerSecond + MAX_KEYS_PER_TYPIST_SECOND - 1) / MAX_KEYS_PER_TYPIST_SECOND;
        for (int index = 0; index < typistCount; index++) {
            SharedDocument copy = openOtherCopy();
            repeatTask(
                    () -> insertText(copy, 1), Duration.ofSeconds(typistCount).dividedBy(keysPerSecond));
        }
    }

    void startResets(Duration interval) {
        repeatTask(
                () -> {
                    try {
                        for (ThrottledRelay relay : relays) {
                            relay.resetConnections();
                        }
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                },
                interval);
    }

    /** Returns the relays on the host name to which the slow client is connected. */
    List<ThrottledRelay> listRelaysOfCurrentHost() {
        int firstIndex = relayUrls.indexOf(getSlowCopy().getGatewayUrl()) / GATEWAYS_PER_HOST * GATEWAYS_PER_HOST;
        return relays.subList(firstIndex, firstIndex + GATEWAYS_PER_HOST);
    }

    /** Stops typing and resets, and returns whether all copies are equal and hold each inserted character once. */
    boolean checkCopies() throws InterruptedException, ExecutionException {
        timer.shutdown();
        timer.awaitTermination(1, TimeUnit.MINUTES);
        for (SharedDocument copy : otherCopies) {
            copy.waitUntilSaved().get();
        }
        // Its acknowledgement follows every other entry.
        insertText(getSlowCopy(), 1).get();
        SharedDocument storedCopy = openOtherCopy();
        return storedCopy.getContent().getLength() == initialLength + typedLength.get()
                && storedCopy.getText().equals(getSlowCopy().getText());
    }

    @Override
    public void close() throws IOException {
        timer.shutdownNow();
        clients.forEach(LatticeClient::close);
        for (ThrottledRelay relay : relays) {
            relay.close();
        }
    }

    private void repeatTask(Runnable task, Duration interval) {
        var unused = timer.scheduleAtFixedRate(task, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    private SharedDocument openOtherCopy() {
        SharedDocument copy =
                openCopy(target.gatewayUrls(), new DocumentListener() {}).join();
        otherCopies.add(copy);
        return copy;
    }

    private CompletableFuture<SharedDocument> openCopy(List<URI> urls, DocumentListener listener) {
        String token = target.tokens().issueEditorToken(documentId + "-" + clients.size(), documentId);
        var client = new LatticeClient(ClientSettings.forGateways(urls), () -> token);
        clients.add(client);
        return client.openDocument(documentId, listener);
    }
}
