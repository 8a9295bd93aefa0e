package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.RunPlan.DocumentShare;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** Creates one generator's clients, spreads them over its loops, and opens them at the workload's connection rate. */
final class ClientPopulation {
    private final RunPlan plan;
    private final int generatorIndex;
    private final List<GeneratorLoop> loops;
    private final SplittableRandom random;
    private final List<ActiveDocument> activeDocuments;
    private final List<Visitors> visitors;
    private final AtomicInteger userCount = new AtomicInteger();
    private final AtomicInteger openedCount = new AtomicInteger();

    /** Completes, for each loop on that loop, once it has the clock. */
    private final List<CompletableFuture<Boolean>> clockStarts;

    private int clientCount;

    ClientPopulation(RunPlan plan, int generatorIndex, List<GeneratorLoop> loops, SplittableRandom random) {
        this.plan = plan;
        this.generatorIndex = generatorIndex;
        this.loops = loops;
        this.random = random;
        activeDocuments = plan.listDocumentShares(generatorIndex).stream()
                .map(share -> new ActiveDocument(share, this::createUser))
                .toList();
        visitors = loops.stream()
                .map(loop -> new Visitors(loop, activeDocuments, this::createUser))
                .toList();
        clockStarts =
                loops.stream().map(unused -> new CompletableFuture<Boolean>()).toList();
    }

    List<ActiveDocument> getActiveDocuments() {
        return activeDocuments;
    }

    /** Returns how many clients {@link #openClients} has scheduled. */
    int getClientCount() {
        return clientCount;
    }

    int getOpenedCount() {
        return openedCount.get();
    }

    /** Schedules the opens, those of typists and their readers first, and returns at once. */
    void openClients() {
        for (ActiveDocument document : activeDocuments) {
            DocumentShare share = document.getShare();
            for (TypingRecord record : document.getTypists()) {
                SplittableRandom typistRandom = random.split();
                boolean keepsCopy = drawKeepsCopy();
                scheduleOpen(
                        loop -> {
                            var typist = new Typist(loop, document, record, typistRandom, keepsCopy);
                            typist.timeDeliveries(document, share.group().name());
                            return typist;
                        },
                        Typist::scheduleKeystroke);
            }
            for (int index = 0; index < share.readers(); index++) {
                scheduleReader(document, share.group().name(), reader -> {});
            }
            for (int index = 0; index < share.slowReaders(); index++) {
                boolean stalls = (generatorIndex + index) % 2 == 0;
                scheduleReader(
                        document,
                        Measurements.buildSlowReaderName(share.group().name()),
                        reader -> ReadThrottle.throttleReads(reader, stalls));
            }
        }
        for (int index = 0; index < plan.countIdleConnections(generatorIndex); index++) {
            Visitors loopVisitors = visitors.get(clientCount % loops.size());
            scheduleOpen(loop -> loopVisitors.createIdleClient(), loopVisitors::scheduleReplacement);
        }
    }

    /** Starts the activity of every open client, and of the others as they open. */
    void startClock(RunClock clock) {
        for (int index = 0; index < loops.size(); index++) {
            GeneratorLoop loop = loops.get(index);
            CompletableFuture<Boolean> clockStart = clockStarts.get(index);
            loop.execute(() -> {
                loop.startClock(clock);
                clockStart.complete(true);
            });
        }
        loops.get(0).execute(() -> visitors.get(0).scheduleColdOpens(generatorIndex));
    }

    private void scheduleReader(ActiveDocument document, String timelineName, Consumer<SimulatedClient> start) {
        DocumentShare share = document.getShare();
        String user = createUser();
        boolean keepsCopy = drawKeepsCopy();
        scheduleOpen(
                loop -> new SimulatedClient(
                                loop, user, share.documentId(), share.group().gateways(), keepsCopy)
                        .timeDeliveries(document, timelineName),
                start);
    }

    private <T extends SimulatedClient> void scheduleOpen(Function<GeneratorLoop, T> createClient, Consumer<T> start) {
        GeneratorLoop loop = loops.get(clientCount % loops.size());
        CompletableFuture<Boolean> clockStart = clockStarts.get(clientCount % loops.size());
        long globalIndex = (long) clientCount++ * plan.generatorCount() + generatorIndex;
        loop.scheduleAfter(
                TimeUnit.SECONDS.toNanos(globalIndex) / plan.workload().connectionsPerSecond(), () -> {
                    T client = createClient.apply(loop);
                    client.open(() -> {
                        openedCount.incrementAndGet();
                        clockStart.thenRun(() -> loop.execute(() -> start.accept(client)));
                    });
                });
    }

    /** The first client always keeps a copy, so that the smallest run compares one too. */
    private boolean drawKeepsCopy() {
        return random.nextDouble() < plan.workload().fullCopyShare() || clientCount == 0;
    }

    private String createUser() {
        return plan.buildUserPrefix() + generatorIndex + "-" + userCount.getAndIncrement();
    }
}
