package dev.lattice.loadgen.floor;

import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RoundTripProbe;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.GeneratorResult;
import dev.lattice.loadgen.typing.KeystrokeSchedule;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.RunPlan.DocumentShare;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.Network.Service;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One process's typists and readers of a floor run. Call {@link #openClients}, then {@link #runWorkload}. */
public final class FloorGenerator implements AutoCloseable {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int OPEN_RETRY_SECONDS = 3;
    private static final int OPEN_STALL_TIMEOUT_SECONDS = 30;
    private static final int SETTLE_TIMEOUT_SECONDS = 10;

    /** Follows the generator index, the typist index and the scheduled time, for 32 bytes a keystroke. */
    private static final byte[] PADDING = new byte[16];

    private record Worker(NettyEventLoop loop, NettyNetwork network, Measurements measurements) {}

    /** @param keystrokeNanos the scheduled times of the keystrokes that each typist in this process has sent */
    private record Document(DocumentShare share, long key, List<List<Long>> keystrokeNanos) {}

    private final RunPlan plan;
    private final Workload workload;
    private final int generatorIndex;
    private final FloorTopology topology;
    private final List<Worker> workers = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Semaphore openedClients = new Semaphore(0);
    private final LongAdder pendingDeliveryCount = new LongAdder();
    private volatile RunClock clock = new RunClock(0);

    /** @param threadCount of event loops; null for 8, but at most one per core */
    public FloorGenerator(RunPlan plan, int generatorIndex, FloorTopology topology, @Nullable Integer threadCount) {
        this.plan = plan;
        this.workload = plan.workload();
        this.generatorIndex = generatorIndex;
        this.topology = topology;
        int loopCount = threadCount != null
                ? threadCount
                : Math.min(8, Runtime.getRuntime().availableProcessors());
        if (loopCount < 1) {
            throw new IllegalArgumentException("threadCount=" + loopCount + " must be positive");
        }
        for (int index = 0; index < loopCount; index++) {
            var loop = new NettyEventLoop("generator-" + index);
            workers.add(new Worker(loop, new NettyNetwork(loop, null), new Measurements()));
        }
    }

    /** Connects at the workload's rate, and returns when every client's subscription is confirmed. */
    public void openClients() throws InterruptedException {
        var firstClientIndexes = new HashMap<String, Integer>();
        IntStream.range(0, generatorIndex)
                .mapToObj(plan::listDocumentShares)
                .flatMap(List::stream)
                .forEach(share -> firstClientIndexes.merge(share.documentId(), countClients(share), Integer::sum));
        for (DocumentShare share : plan.listDocumentShares(generatorIndex)) {
            var document = new Document(share, computeDocumentKey(share), new ArrayList<>());
            IntStream.range(0, share.typists())
                    .forEach(unused -> document.keystrokeNanos().add(new ArrayList<>()));
            int firstClientIndex = firstClientIndexes.getOrDefault(share.documentId(), 0);
            for (int index = 0; index < countClients(share); index++) {
                var client = new Client(workers.get(clients.size() % workers.size()), document, index);
                String address =
                        FloorTopology.formatAddress(topology.selectGateway(document.key(), firstClientIndex + index));
                long delayNanos =
                        clients.size() * SECOND_NANOS / workload.connectionsPerSecond() * plan.generatorCount();
                client.worker.loop().schedule(delayNanos, () -> client.openLink(address));
                clients.add(client);
            }
        }
        for (int count = 0; count < clients.size(); count++) {
            if (!openedClients.tryAcquire(OPEN_STALL_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                throw new IllegalStateException(
                        "Only %d of %d clients opened; every relay must be running".formatted(count, clients.size()));
            }
        }
    }

    /** Types from second 0 of {@code runClock}, waits for the last deliveries, and closes the clients. */
    public GeneratorResult runWorkload(RunClock runClock) throws InterruptedException {
        clock = runClock;
        SplittableRandom random = plan.createRandom(generatorIndex);
        clients.stream().filter(Client::isTypist).forEach(client -> client.startTyping(random.split()));
        var measurements = new Measurements();
        int stopSecond = workload.computeStopSecond();
        clock.sleepUntilSecond(workload.warmupSeconds());
        double[] startCpuSeconds = readThreadCpuSeconds();
        measurements
                .getTimeline(Measurements.BARE_ROUND_TRIP)
                .addAll(RoundTripProbe.measureRoundTrips(topology.gateways(), clock, stopSecond));
        double[] endCpuSeconds = readThreadCpuSeconds();
        var cpuSeconds = IntStream.range(0, workers.size())
                .mapToDouble(index -> endCpuSeconds[index] - startCpuSeconds[index])
                .summaryStatistics();
        do {
            Thread.sleep(500);
        } while (pendingDeliveryCount.sum() > 0 && clock.getElapsedSeconds() < stopSecond + SETTLE_TIMEOUT_SECONDS);
        close();
        clients.forEach(Client::recordMissingDeliveries);
        workers.forEach(worker -> measurements.addAll(worker.measurements()));
        measurements.addCount(Counter.CONNECTIONS, clients.size());
        return new GeneratorResult(
                plan,
                generatorIndex,
                clock.getStartEpochMillis(),
                measurements,
                new Violations(),
                List.of(),
                0,
                cpuSeconds.getMax() / workload.durationSeconds(),
                cpuSeconds.getSum(),
                0);
    }

    @Override
    public void close() {
        workers.forEach(worker -> worker.loop().close());
    }

    static long computeDocumentKey(DocumentShare share) {
        return UUID.nameUUIDFromBytes(share.documentId().getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
    }

    private static int countClients(DocumentShare share) {
        return share.typists() + share.readers();
    }

    private double[] readThreadCpuSeconds() {
        return workers.stream()
                .mapToDouble(worker ->
                        worker.loop().callAndWait(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime) / 1e9)
                .toArray();
    }

    private final class Client {
        private final Worker worker;
        private final Document document;

        /** Among the document's clients in this process, of which the typists come first. */
        private final int index;

        private final int[] receivedCounts;
        private @Nullable Link confirmedLink;

        Client(Worker worker, Document document, int index) {
            this.worker = worker;
            this.document = document;
            this.index = index;
            receivedCounts = new int[document.share().typists()];
        }

        boolean isTypist() {
            return index < receivedCounts.length;
        }

        void openLink(String address) {
            Link link = worker.network()
                    .connect(address, Service.LIVE, Relay.createListener(this::handleFrame, unused -> {}));
            link.send(writer -> writer.writeInt64(document.key()));
            worker.loop().schedule(OPEN_RETRY_SECONDS * SECOND_NANOS, () -> {
                if (confirmedLink == null) {
                    link.close();
                    openLink(address);
                }
            });
        }

        void startTyping(SplittableRandom random) {
            var schedule = new KeystrokeSchedule(random, document.share().getKeysPerSecond(index), 0);
            if (workload.warmupSeconds() > 1) {
                schedule.ensureKeystrokeBefore((workload.warmupSeconds() - 1) * SECOND_NANOS);
            }
            worker.loop().execute(() -> typeDueKeys(schedule));
        }

        private void typeDueKeys(KeystrokeSchedule schedule) {
            long stopNanos = workload.computeStopSecond() * SECOND_NANOS;
            schedule.consumeDueKeystrokes(Math.min(clock.getElapsedNanos(), stopNanos - 1), this::typeKey);
            if (schedule.getNextNanos() < stopNanos) {
                worker.loop().schedule(schedule.getNextNanos() - clock.getElapsedNanos(), () -> typeDueKeys(schedule));
            }
        }

        private void typeKey(long scheduledNanos) {
            recordLatency(worker.measurements().getTimeline(Measurements.GENERATOR_LAG), scheduledNanos);
            worker.measurements().addCount(Counter.KEYSTROKES, isMeasured(scheduledNanos) ? 1 : 0);
            document.keystrokeNanos().get(index).add(scheduledNanos);
            pendingDeliveryCount.add(countClients(document.share()));
            Objects.requireNonNull(confirmedLink)
                    .send(writer -> writer.writeInt64(document.key())
                            .writeInt32(generatorIndex)
                            .writeInt32(index)
                            .writeInt64(scheduledNanos)
                            .writeRaw(PADDING));
        }

        /** Times only the keystrokes of typists in this process, which share its clock. */
        private void handleFrame(Link link, ByteReader frame) {
            frame.readInt64();
            if (!frame.hasRemaining()) {
                confirmedLink = link;
                openedClients.release();
            }
            while (frame.hasRemaining()) {
                boolean isLocal = frame.readInt32() == generatorIndex;
                int typistIndex = frame.readInt32();
                long scheduledNanos = frame.readInt64();
                frame.skipBytes(PADDING.length);
                if (isLocal) {
                    receivedCounts[typistIndex]++;
                    pendingDeliveryCount.decrement();
                    recordLatency(getTimeline(typistIndex), scheduledNanos);
                }
                boolean isOwn = isLocal && typistIndex == index;
                worker.measurements().addCount(Counter.DELIVERIES, !isOwn && isMeasured(scheduledNanos) ? 1 : 0);
            }
        }

        /** Call it once the event loops have ended. */
        void recordMissingDeliveries() {
            for (int typistIndex = 0; typistIndex < receivedCounts.length; typistIndex++) {
                List<Long> sentNanos = document.keystrokeNanos().get(typistIndex);
                for (long nanos : sentNanos.subList(receivedCounts[typistIndex], sentNanos.size())) {
                    getTimeline(typistIndex).recordMissing(RunClock.convertToSecond(nanos), 1);
                }
            }
        }

        private LatencyTimeline getTimeline(int typistIndex) {
            String name = document.share().group().name();
            return worker.measurements().getTimeline(typistIndex == index ? Measurements.buildSaveName(name) : name);
        }

        private void recordLatency(LatencyTimeline timeline, long scheduledNanos) {
            timeline.recordLatency(RunClock.convertToSecond(scheduledNanos), clock.getElapsedNanos() - scheduledNanos);
        }

        private boolean isMeasured(long scheduledNanos) {
            return scheduledNanos >= workload.warmupSeconds() * SECOND_NANOS;
        }
    }
}
