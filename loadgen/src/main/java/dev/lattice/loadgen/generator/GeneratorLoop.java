package dev.lattice.loadgen.generator;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.ClientTransport;
import dev.lattice.client.netty.WebSocketTransport;
import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.runtime.netty.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop of a generator, with what its clients share. Only the constructor, {@link #execute}, {@link #call},
 * {@link #scheduleAfter} and {@link #close} may be called from another thread.
 */
final class GeneratorLoop implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GeneratorLoop.class);
    private static final long LAG_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * On loopback, a server's send pays for waking the receiving thread, which it would not for a remote client. The
     * wait counts as latency. See journal/load-generator.md.
     */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_PENDING_OPEN_COUNT = 32;

    final Measurements measurements = new Measurements();
    final Violations violations;
    final RunPlan plan;
    final SplittableRandom random;
    final Target target;

    private final NettyEventLoop loop;
    private final ClientTransport transport;
    private final Map<List<Integer>, ClientEnvironment> environments = new HashMap<>();
    private final ArrayDeque<Runnable> dueOpens = new ArrayDeque<>();
    private final Set<LoadClient> clients = new LinkedHashSet<>();
    private final Map<String, List<ClientHistory>> closedClients = new HashMap<>();
    private final Map<ActiveDocument, DeliveryTimer> deliveryTimers = new HashMap<>();
    private final LatencyTimeline lagTimeline;
    private final long measuredStartNanos;
    private final long stopNanos;
    private @Nullable RunClock clock;
    private long lastApplyNanos;
    private int pendingOpenCount;

    GeneratorLoop(
            String threadName,
            String lagTimelineName,
            RunPlan plan,
            Target target,
            SslContext sslContext,
            Consumer<Channel> configureChannel,
            SplittableRandom random,
            Violations violations) {
        this.plan = plan;
        this.target = target;
        this.random = random;
        this.violations = violations;
        lagTimeline = measurements.getTimeline(lagTimelineName);
        loop = new NettyEventLoop(threadName);
        loop.execute(() -> Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            LOGGER.error("A simulated client failed on thread={}", thread.getName(), failure);
            violations.add(Check.CLIENT_ERRORS, "A simulated client threw " + failure);
        }));
        var sockets = new WebSocketTransport(loop, sslContext, configureChannel);
        transport = (url, documentId, listener) -> new MeasuredConnection(this, sockets, url, documentId, listener);
        measuredStartNanos = plan.workload().warmupSeconds() * SECOND_NANOS;
        stopNanos = plan.workload().computeStopSecond() * SECOND_NANOS;
    }

    void execute(Runnable task) {
        loop.execute(task);
    }

    /** Runs {@code task} on the loop and waits for its result. */
    <T> T call(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute).join();
    }

    @Override
    public void close() {
        // A client whose socket the loop's shutdown closes would reconnect on that loop.
        loop.execute(() -> {
            dueOpens.clear();
            closeAllClients();
        });
        loop.close();
    }

    void startClock(RunClock runClock) {
        clock = runClock;
        loop.setPollInterval(() -> POLL_INTERVAL_NANOS);
        probeLag(0);
    }

    /** Returns the time since typing started, which is negative before. */
    long getElapsedNanos() {
        return clock == null ? -1 : clock.getElapsedNanos();
    }

    long getStopNanos() {
        return stopNanos;
    }

    boolean isMeasured(long elapsedNanos) {
        return elapsedNanos >= measuredStartNanos && elapsedNanos < stopNanos;
    }

    void scheduleAfter(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, task);
    }

    /**
     * Runs {@code open} after {@code delayNanos}, or later if {@link #MAX_PENDING_OPEN_COUNT} opens await their
     * {@link #finishOpen}. Otherwise a backlog of TLS handshakes would make them time out, and retries would add to it.
     */
    void scheduleOpen(long delayNanos, Runnable open) {
        loop.schedule(delayNanos, () -> {
            dueOpens.add(open);
            startDueOpen();
        });
    }

    void finishOpen() {
        pendingOpenCount--;
        startDueOpen();
    }

    /** Runs {@code task} at a time since typing started, unless that is after typing has stopped. */
    void scheduleDuringTyping(long elapsedNanos, Runnable task) {
        if (elapsedNanos < stopNanos) {
            loop.schedule(Math.max(0, elapsedNanos - getElapsedNanos()), task);
        }
    }

    void recordLag(long scheduledNanos) {
        lagTimeline.recordLatency(RunClock.convertToSecond(scheduledNanos), getElapsedNanos() - scheduledNanos);
    }

    /** Records the time since {@code startNanos}, unless that precedes the start of typing. */
    void recordDuration(String timelineName, long startNanos) {
        if (startNanos >= 0) {
            measurements
                    .getTimeline(timelineName)
                    .recordLatency(RunClock.convertToSecond(startNanos), getElapsedNanos() - startNanos);
        }
    }

    void countIfMeasured(Counter counter) {
        measurements.addCount(counter, isMeasured(getElapsedNanos()) ? 1 : 0);
    }

    void countEntry(long elapsedNanos, boolean isOwn, Supplier<String> getAuthor) {
        if (isMeasured(elapsedNanos)) {
            measurements.addCount(isOwn ? Counter.SAVED_EDITS : Counter.DELIVERIES, 1);
        } else if (elapsedNanos >= stopNanos && getAuthor.get().startsWith(plan.buildUserPrefix())) {
            lastApplyNanos = Math.max(lastApplyNanos, elapsedNanos);
        }
    }

    Measurements drainMeasurements() {
        if (plan.workload().sdk().share() > 0) {
            deliveryTimers.values().forEach(DeliveryTimer::recordPostponedDeliveries);
        }
        return measurements.drain();
    }

    /** Returns when a client last applied an edit of this run, if that was after typing stopped. */
    long getLastApplyNanos() {
        return lastApplyNanos;
    }

    long readThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    DeliveryTimer getDeliveryTimer(ActiveDocument document) {
        return deliveryTimers.computeIfAbsent(document, DeliveryTimer::new);
    }

    /** @param gatewayIndexes empty for all */
    ClientEnvironment getEnvironment(List<Integer> gatewayIndexes) {
        return environments.computeIfAbsent(
                gatewayIndexes,
                unused -> new ClientEnvironment(
                        loop, transport, ClientSettings.forGateways(listGatewayUrls(gatewayIndexes))));
    }

    /** Any thread may call it. */
    List<URI> listGatewayUrls(List<Integer> gatewayIndexes) {
        List<URI> urls = target.gatewayUrls();
        return gatewayIndexes.isEmpty()
                ? urls
                : gatewayIndexes.stream().map(urls::get).toList();
    }

    String issueToken(String user, String documentId) {
        return target.tokens().issueEditorToken(user, documentId);
    }

    String issueSuggesterToken(String user, String documentId) {
        return target.tokens().issueSuggesterToken(user, documentId);
    }

    void addClient(LoadClient client) {
        clients.add(client);
    }

    int countClients(Predicate<LoadClient> condition) {
        return (int) clients.stream().filter(condition).count();
    }

    /** Closes a client, and keeps its history if there is anything in it to check. */
    void closeClient(LoadClient client, boolean stayedOpen) {
        clients.remove(client);
        client.close(stayedOpen)
                .ifPresent(history -> closedClients
                        .computeIfAbsent(client.documentId, unused -> new ArrayList<>(1))
                        .add(history));
    }

    /** Closes every client, and returns the histories of the whole run by document ID. */
    Map<String, List<ClientHistory>> closeAllClients() {
        List.copyOf(clients).forEach(client -> closeClient(client, true));
        return closedClients;
    }

    private void startDueOpen() {
        if (pendingOpenCount < MAX_PENDING_OPEN_COUNT && !dueOpens.isEmpty()) {
            pendingOpenCount++;
            dueOpens.remove().run();
        }
    }

    /** Shows the lag of a loop that has no typists too, since it delays deliveries and opens. */
    private void probeLag(long scheduledNanos) {
        scheduleDuringTyping(scheduledNanos, () -> {
            // With one probe per turn, turns longer than the interval would add up to a lag that no task has had.
            long dueNanos = scheduledNanos;
            do {
                recordLag(dueNanos);
                dueNanos += LAG_PROBE_INTERVAL_NANOS;
            } while (dueNanos <= getElapsedNanos() && dueNanos < stopNanos);
            probeLag(dueNanos);
        });
    }
}
