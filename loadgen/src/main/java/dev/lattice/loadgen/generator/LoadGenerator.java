package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.DocumentDigest;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.http.CommentWriter;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.ParallelLoop;
import dev.lattice.loadgen.http.Preloader;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RoundTripProbe;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.GeneratorResult;
import dev.lattice.loadgen.typing.ContractText;
import dev.lattice.loadgen.typing.StructuredContract;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.RunPlan.DocumentShare;
import dev.lattice.loadgen.workload.Workload;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of a run. Call {@link #openClients}, optionally {@link #waitUntilOpen}, then
 * {@link #runWorkload}, all from one thread.
 */
public final class LoadGenerator implements AutoCloseable {
    private static final int MIN_DEFAULT_THREADS = 8;

    private static final int OPEN_STALL_TIMEOUT_SECONDS = 30;

    /** Past the 2 s of promise 3, so that a late edit from another generator is seen to be late. */
    private static final int MIN_SETTLE_SECONDS = 3;

    private static final int SETTLE_TIMEOUT_SECONDS = 60;

    private final RunPlan plan;
    private final Workload workload;
    private final int generatorIndex;
    private final Consumer<String> progress;
    private final GatewayApi api;
    private final Target target;
    private final Violations violations = new Violations();
    private final Measurements measurements = new Measurements();
    private final List<GeneratorLoop> loops = new ArrayList<>();
    private final ClientPopulation population;
    private final Queue<CommentWriter> commentWriters = new ConcurrentLinkedQueue<>();

    /**
     * @param threadCount of event loops for typists and their readers; null for 8, or more for large rooms, but at most one
     *     per core. Idle connections and cold opens get as many again
     */
    public LoadGenerator(
            RunPlan plan, int generatorIndex, Target target, @Nullable Integer threadCount, Consumer<String> progress)
            throws IOException {
        this(plan, generatorIndex, target, threadCount, channel -> {}, progress);
    }

    /** @param configureChannel is called for the channel of each Java client's connection */
    public LoadGenerator(
            RunPlan plan,
            int generatorIndex,
            Target target,
            @Nullable Integer threadCount,
            Consumer<Channel> configureChannel,
            Consumer<String> progress)
            throws IOException {
        this.plan = plan;
        this.workload = plan.workload();
        this.generatorIndex = generatorIndex;
        this.progress = progress;
        int loopCount = Objects.requireNonNullElseGet(
                threadCount,
                () -> plan.computeThreadCount(
                        MIN_DEFAULT_THREADS, Runtime.getRuntime().availableProcessors()));
        if (loopCount < 1) {
            throw new IllegalArgumentException("threadCount=" + loopCount + " must be positive");
        }
        workload.requireGateways(target.gatewayUrls().size());
        api = new GatewayApi(target);
        this.target = target;
        SslContext sslContext = target.createSslContext();
        SplittableRandom random = plan.createRandom(generatorIndex);
        SplittableRandom populationRandom = random.split();
        boolean hasVisitors =
                workload.idle().connections() > 0 || workload.idle().coldOpensPerSecond() > 0;
        for (int index = 0; index < (hasVisitors ? 2 : 1) * loopCount; index++) {
            String lagTimelineName = index < loopCount ? Measurements.GENERATOR_LAG : Measurements.IDLE_CLIENT_LAG;
            loops.add(new GeneratorLoop(
                    "generator-" + index,
                    lagTimelineName,
                    plan,
                    target,
                    sslContext,
                    configureChannel,
                    random.split(),
                    violations));
        }
        population = new ClientPopulation(plan, generatorIndex, loops, loopCount, populationRandom);
    }

    /** Creates the documents that this generator types in, and starts connecting. */
    public void openClients() throws InterruptedException {
        List<ActiveDocument> documents = population.getActiveDocuments();
        ParallelLoop.forEachIndex(
                documents.size(),
                Preloader.computeConcurrency(plan.generatorCount()),
                index -> createDocument(documents.get(index).getShare()),
                count -> progress.accept("Creating: " + count + " of " + documents.size() + " documents"));
        try {
            population.openClients();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        progress.accept("Opening " + population.getClientCount() + " clients");
    }

    /** Returns when every client is open, and throws if one fails or none opens for a long time. */
    public void waitUntilOpen() throws InterruptedException {
        int previousCount = 0;
        for (int tick = 1; population.getOpenedCount() < population.getClientCount(); tick++) {
            Thread.sleep(100);
            if (tick % 50 == 0) {
                progress.accept(
                        "Opening: " + population.getOpenedCount() + " of " + population.getClientCount() + " clients");
            }
            if (tick % (10 * OPEN_STALL_TIMEOUT_SECONDS) == 0) {
                if (population.getOpenedCount() == previousCount) {
                    closeClients();
                }
                previousCount = population.getOpenedCount();
            }
            Violations.Failures errors = violations.getFailures().get(Check.CLIENT_ERRORS);
            if (errors != null) {
                throw new IllegalStateException(
                        "Not every client could open: " + errors.examples().get(0));
            }
        }
    }

    /** Starts typing at second 0 of {@code clock}, and returns at once. {@link #runWorkload} calls this itself. */
    public void startTyping(RunClock clock) {
        population.startClock(clock);
    }

    /** Types from second 0 of {@code clock}, waits for the clients to settle, closes them, and verifies. */
    public GeneratorResult runWorkload(RunClock clock) throws InterruptedException {
        startTyping(clock);
        clock.sleepUntilSecond(0);
        int lateClientCount = population.getClientCount() - population.getOpenedCount();
        var roundTrips = new FutureTask<>(
                () -> RoundTripProbe.measureRoundTrips(target.listAddresses(), clock, workload.computeStopSecond()));
        new Thread(roundTrips, "round-trip-probe").start();
        List<Future<Integer>> replyCounts = commentWriters.stream()
                .map(writer -> startReplies(writer, clock))
                .toList();
        var progressLine = new ProgressLine(workload, measurements);

        observeSeconds(clock, 1, workload.warmupSeconds(), progressLine);
        long[] startCpuNanos = readThreadCpuNanos();
        double startCpuSeconds = readProcessCpuSeconds();
        observeSeconds(clock, workload.warmupSeconds() + 1, workload.computeStopSecond(), progressLine);
        long[] endCpuNanos = readThreadCpuNanos();
        double cpuSeconds = readProcessCpuSeconds() - startCpuSeconds;
        long busiestCpuNanos = IntStream.range(0, loops.size())
                .mapToLong(index -> endCpuNanos[index] - startCpuNanos[index])
                .max()
                .orElseThrow();
        measurements.addCount(Counter.CONNECTIONS, countClients(client -> !client.isOpening() && !client.isStopped()));

        waitUntilSettled(clock);
        Map<String, List<ClientHistory>> histories = closeClients();
        collectMeasurements();
        try {
            measurements.getTimeline(Measurements.BARE_ROUND_TRIP).addAll(roundTrips.get());
            for (Future<Integer> replyCount : replyCounts) {
                progress.accept("Wrote " + replyCount.get() + " replies to comments");
            }
        } catch (ExecutionException exception) {
            throw new IllegalStateException("The round trip probe or a reply to a comment failed", exception);
        }
        List<DocumentDigest> sharedDocuments = new RunVerifier(api, plan, violations, measurements)
                .verifyDocuments(histories, population.getActiveDocuments(), progress);
        return new GeneratorResult(
                plan,
                generatorIndex,
                clock.getStartEpochMillis(),
                measurements,
                violations,
                sharedDocuments,
                TimeUnit.NANOSECONDS.toMillis(findLastApplyNanos()),
                busiestCpuNanos / 1e9 / workload.durationSeconds(),
                cpuSeconds,
                lateClientCount);
    }

    @Override
    public void close() {
        population.closeProcesses();
        loops.forEach(GeneratorLoop::close);
    }

    private void createDocument(DocumentShare share) {
        DocumentGroup group = share.group();
        String documentId = share.documentId();
        int length = ContractText.drawLength(documentId, group.characters(), group.characterSigma());
        boolean isCreated = group.structured()
                ? api.createDocument(documentId, StructuredContract.generateContent(documentId, length))
                : api.createDocument(documentId, length);
        // Of the generators that share a document, only its creator comments.
        if (isCreated && group.comments() > 0) {
            commentWriters.add(new CommentWriter(api, documentId, group.comments()));
        }
    }

    private Future<Integer> startReplies(CommentWriter writer, RunClock clock) {
        var replyCount = new FutureTask<>(() -> writer.writeReplies(clock, workload.computeStopSecond()));
        new Thread(replyCount, "comment-writer").start();
        return replyCount;
    }

    private void observeSeconds(RunClock clock, int firstSecond, int lastSecond, ProgressLine progressLine)
            throws InterruptedException {
        for (int second = firstSecond; second <= lastSecond; second++) {
            clock.sleepUntilSecond(second);
            collectMeasurements();
            progressLine.formatIfDue(second).ifPresent(progress);
        }
    }

    /** Moves the loops' histograms here, so that a long run holds one per second instead of one per second and loop. */
    private void collectMeasurements() {
        for (GeneratorLoop loop : loops) {
            measurements.addAll(loop.call(loop::drainMeasurements));
        }
    }

    private void waitUntilSettled(RunClock clock) throws InterruptedException {
        int stopSecond = workload.computeStopSecond();
        clock.sleepUntilSecond(stopSecond + MIN_SETTLE_SECONDS);
        // After the last client has reconnected or saved, its edits still have to reach the others.
        double lastActiveSecond = 0;
        while (clock.getElapsedSeconds() < stopSecond + SETTLE_TIMEOUT_SECONDS) {
            if (countClients(LoadClient::isSettling) > 0) {
                lastActiveSecond = clock.getElapsedSeconds();
            }
            if (clock.getElapsedSeconds() > Math.max(lastActiveSecond, findLastApplyNanos() / 1e9) + 2) {
                return;
            }
            Thread.sleep(200);
        }
    }

    private Map<String, List<ClientHistory>> closeClients() {
        population.closeProcesses();
        var histories = new HashMap<String, List<ClientHistory>>();
        for (GeneratorLoop loop : loops) {
            loop.call(loop::closeAllClients)
                    .forEach((documentId, clients) -> histories
                            .computeIfAbsent(documentId, unused -> new ArrayList<>())
                            .addAll(clients));
        }
        return histories;
    }

    private int countClients(Predicate<LoadClient> condition) {
        return loops.stream()
                .mapToInt(loop -> loop.call(() -> loop.countClients(condition)))
                .sum();
    }

    private long findLastApplyNanos() {
        return loops.stream()
                .mapToLong(loop -> loop.call(loop::getLastApplyNanos))
                .max()
                .orElseThrow();
    }

    private long[] readThreadCpuNanos() {
        return loops.stream()
                .mapToLong(loop -> loop.call(loop::readThreadCpuNanos))
                .toArray();
    }

    private static double readProcessCpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos()
                / 1e9;
    }
}
