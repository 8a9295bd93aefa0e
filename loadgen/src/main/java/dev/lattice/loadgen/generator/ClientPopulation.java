package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.RunPlan.DocumentShare;
import dev.lattice.loadgen.workload.SdkLoad;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates one generator's clients, spreads them over its loops, and opens them at the workload's connection rate. */
final class ClientPopulation {
    private final RunPlan plan;
    private final int generatorIndex;
    private final List<GeneratorLoop> loops;
    private final int typingLoopCount;
    private final SplittableRandom random;
    private final List<ActiveDocument> activeDocuments;
    private final List<Visitors> visitors;
    private final AtomicInteger userCount = new AtomicInteger();
    private final AtomicInteger openedCount = new AtomicInteger();

    /** Completes, for each loop on that loop, once it has the clock. */
    private final List<CompletableFuture<Boolean>> clockStarts;

    private final List<ClientProcess> processes = new ArrayList<>();
    private final List<SdkProcess> sdkProcesses = new ArrayList<>();
    private int clientCount;
    private int activeClientCount;

    /**
     * @param typingLoopCount how many of the first {@code loops} run typists and their readers. The others run the
     *     {@link Visitors}, whose handshakes and snapshots would delay keystrokes that real users type on other machines
     */
    ClientPopulation(
            RunPlan plan, int generatorIndex, List<GeneratorLoop> loops, int typingLoopCount, SplittableRandom random) {
        this.typingLoopCount = typingLoopCount;
        this.plan = plan;
        this.generatorIndex = generatorIndex;
        this.loops = loops;
        this.random = random;
        activeDocuments = plan.listDocumentShares(generatorIndex).stream()
                .map(share -> new ActiveDocument(share, this::createUser))
                .toList();
        visitors = loops.stream()
                .skip(typingLoopCount)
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
    void openClients() throws IOException {
        startSdkProcesses();
        for (ActiveDocument document : activeDocuments) {
            DocumentShare share = document.getShare();
            int typistIndex = 0;
            for (TypingRecord record : document.getTypists()) {
                scheduleTypist(document, share.getKeysPerSecond(typistIndex++), record);
            }
            for (int index = 0; index < share.readers(); index++) {
                SdkProcess process = assignSdkProcess();
                if (process == null) {
                    scheduleReader(document, share.group().name(), reader -> {});
                } else {
                    String user = createUser();
                    scheduleOpen(process.loop, loop -> new SdkClient(process, user, document, null), reader -> {});
                }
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
            Visitors loopVisitors = visitors.get(clientCount % visitors.size());
            scheduleOpen(loopVisitors.loop, loop -> loopVisitors.createIdleClient(), loopVisitors::scheduleReplacement);
        }
        if (plan.workload().browser() && generatorIndex == 0) {
            processes.add(new BrowserProcess(getNextLoop(), openedCount::incrementAndGet));
            clientCount++;
        }
    }

    /** Ends the SDK and browser processes, whose final reports are then queued on their loops. */
    void closeProcesses() {
        processes.forEach(ClientProcess::requestClose);
        processes.forEach(ClientProcess::waitUntilExited);
        processes.clear();
    }

    /** Starts the activity of every open client, and of the others as they open. */
    void startClock(RunClock clock) {
        for (int index = 0; index < loops.size(); index++) {
            GeneratorLoop loop = loops.get(index);
            CompletableFuture<Boolean> clockStart = clockStarts.get(index);
            List<ClientProcess> loopProcesses =
                    processes.stream().filter(process -> process.loop == loop).toList();
            loop.execute(() -> {
                loop.startClock(clock);
                loopProcesses.forEach(process -> process.startClock(clock));
                clockStart.complete(true);
            });
        }
        if (!visitors.isEmpty()) {
            visitors.get(0).loop.execute(() -> visitors.get(0).scheduleColdOpens(generatorIndex));
        }
    }

    /** Consecutive processes alternate between the builds, and clients are dealt to them in turn. */
    private void startSdkProcesses() throws IOException {
        SdkLoad sdk = plan.workload().sdk();
        List<String> builds = sdk.listBuilds();
        int sdkClientCount = sdk.countClients(activeDocuments.stream()
                .mapToInt(document ->
                        document.getShare().typists() + document.getShare().readers())
                .sum());
        for (int index = 0;
                index * sdk.clientsPerProcess() < sdkClientCount || (index > 0 && index % builds.size() != 0);
                index++) {
            var process = new SdkProcess(loops.get(index % typingLoopCount), builds.get(index % builds.size()));
            sdkProcesses.add(process);
            processes.add(process);
        }
    }

    /** Returns the process of the next typist or reader, or null if that is a Java client. */
    private @Nullable SdkProcess assignSdkProcess() {
        SdkLoad sdk = plan.workload().sdk();
        int sdkClientCount = sdk.countClients(activeClientCount++);
        return sdk.countClients(activeClientCount) > sdkClientCount
                ? sdkProcesses.get(sdkClientCount % sdkProcesses.size())
                : null;
    }

    private void scheduleTypist(ActiveDocument document, double keysPerSecond, TypingRecord record) {
        DocumentGroup group = document.getShare().group();
        SdkProcess process = assignSdkProcess();
        var keyboard = new Keyboard(
                process == null ? getNextLoop() : process.loop, group, keysPerSecond, record, random.split());
        boolean keepsCopy = drawKeepsCopy();
        if (process == null) {
            scheduleOpen(
                    getNextLoop(),
                    loop -> {
                        var typist = new Typist(loop, document, keyboard, keepsCopy);
                        typist.timeDeliveries(document, group.name());
                        return typist;
                    },
                    Typist::scheduleKeystroke);
        } else {
            scheduleOpen(
                    process.loop,
                    loop -> new SdkClient(process, record.getUser(), document, keyboard),
                    SdkClient::sendKeystrokes);
        }
    }

    private void scheduleReader(ActiveDocument document, String timelineName, Consumer<SimulatedClient> start) {
        DocumentShare share = document.getShare();
        String user = createUser();
        boolean keepsCopy = drawKeepsCopy();
        scheduleOpen(
                getNextLoop(),
                loop -> new SimulatedClient(
                                loop, user, share.documentId(), share.group().gateways(), keepsCopy)
                        .timeDeliveries(document, timelineName),
                start);
    }

    private GeneratorLoop getNextLoop() {
        return loops.get(clientCount % typingLoopCount);
    }

    private <T extends LoadClient> void scheduleOpen(
            GeneratorLoop loop, Function<GeneratorLoop, T> createClient, Consumer<T> start) {
        CompletableFuture<Boolean> clockStart = clockStarts.get(loops.indexOf(loop));
        long globalIndex = (long) clientCount++ * plan.generatorCount() + generatorIndex;
        loop.scheduleOpen(
                TimeUnit.SECONDS.toNanos(globalIndex) / plan.workload().connectionsPerSecond(), () -> {
                    T client = createClient.apply(loop);
                    client.open(() -> {
                        loop.finishOpen();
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
