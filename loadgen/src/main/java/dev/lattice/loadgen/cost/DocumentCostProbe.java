package dev.lattice.loadgen.cost;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.netty.WebSocketTransport;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.runtime.netty.NettyEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Measures opening, editing and catching up on one existing document. Each method blocks until its measurement ends. */
public final class DocumentCostProbe implements AutoCloseable {
    private static final int WRITER_COUNT = 16;

    private final NettyEventLoop loop = new NettyEventLoop("cost-probe");
    private final ClientEnvironment environment;
    private final Target target;
    private final String documentId;
    private int userCount;

    public DocumentCostProbe(Target target, String documentId) throws IOException {
        this.target = target;
        this.documentId = documentId;
        environment = new ClientEnvironment(
                loop,
                new WebSocketTransport(loop, target.createSslContext()),
                ClientSettings.forGateways(target.gatewayUrls()));
    }

    /** Returns the time from connecting until the decoded content is current. */
    public Duration measureOpen() {
        long startNanos = System.nanoTime();
        ProbeClient client = openClient();
        Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
        loop.execute(client::close);
        return duration;
    }

    /** Returns the times until the acknowledgement of {@code editCount} edits, sent one at a time. */
    public LatencySummary measureEdits(int editCount) {
        ProbeClient client = openClient();
        var latencies = new LatencyTimeline();
        for (int index = 0; index < editCount; index++) {
            long startNanos = System.nanoTime();
            client.writeEdits(1).join();
            latencies.recordLatency(0, System.nanoTime() - startNanos);
        }
        loop.execute(client::close);
        return latencies.summarize(0, 1);
    }

    /** The time that concurrent writers needed for some edits, and that a reader then needed to receive them all. */
    public record HistoryTimes(Duration write, Duration catchUp) {}

    /** Adds at least {@code editCount} edits, which leave the length about the same, while one reader is stalled. */
    public HistoryTimes extendHistory(long editCount) {
        ProbeClient reader = openClient();
        reader.pauseReading();
        List<ProbeClient> writers =
                IntStream.range(0, WRITER_COUNT).mapToObj(index -> openClient()).toList();
        long startNanos = System.nanoTime();
        List<CompletableFuture<Long>> lastSeqs = writers.stream()
                .map(writer -> writer.writeEdits((editCount + WRITER_COUNT - 1) / WRITER_COUNT))
                .toList();
        long lastSeq =
                lastSeqs.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
        long writtenNanos = System.nanoTime();
        reader.readThrough(lastSeq).join();
        long caughtUpNanos = System.nanoTime();
        loop.execute(reader::close);
        writers.forEach(writer -> loop.execute(writer::close));
        return new HistoryTimes(
                Duration.ofNanos(writtenNanos - startNanos), Duration.ofNanos(caughtUpNanos - writtenNanos));
    }

    @Override
    public void close() {
        loop.close();
    }

    private ProbeClient openClient() {
        String token = target.tokens().issueEditorToken("probe-" + userCount++, documentId);
        ProbeClient client = CompletableFuture.supplyAsync(
                        () -> new ProbeClient(environment, documentId, token), loop::execute)
                .join();
        client.open().orTimeout(1, TimeUnit.MINUTES).join();
        return client;
    }
}
