package dev.lattice.cli.bench;

import dev.lattice.cli.JavaLauncher;
import dev.lattice.loadgen.http.ParallelLoop;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.ResultMerger;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Generators in other processes, on any machine, which run {@code bench join}. Typing starts once all are ready. */
final class JoinedGenerators implements Generators {
    /** Up to this many cores, the launcher also gives {@code bench} itself conf/generator.jvm. */
    private static final int MAX_SERIAL_CORE_COUNT = 8;

    /** A child touches this heap at its start, and collects to stay within it. It can grow beyond. */
    private static final long BASE_HEAP_KIB = 512 << 10;

    private static final long HEAP_KIB_PER_CONNECTION = 128;

    private final RunPlan plan;
    private final Path resultDirectory;
    private final Consumer<String> progress;
    private final ServerSocket server = new ServerSocket();
    private final List<RunLink> links = new ArrayList<>();
    private final List<Process> processes = new ArrayList<>();

    /** @param parentDirectory receives a new directory, named by the run ID, with the results */
    JoinedGenerators(RunPlan plan, InetSocketAddress address, Path parentDirectory, Consumer<String> progress)
            throws IOException {
        this.plan = plan;
        this.progress = progress;
        resultDirectory =
                Files.createDirectory(Files.createDirectories(parentDirectory).resolve(plan.runId()));
        server.setReuseAddress(true);
        server.bind(address, plan.generatorCount());
        server.setSoTimeout((int) RunLink.JOIN_TIMEOUT.toMillis());
    }

    /** Starts all generators as child processes, each of which sizes its JVM for {@code coreCount} cores. */
    void startProcesses(List<String> options, int coreCount) throws IOException {
        var arguments = new ArrayList<>(List.of("bench", "join", "--leader=localhost:" + server.getLocalPort()));
        arguments.addAll(options);
        boolean isConcurrent = Runtime.getRuntime().availableProcessors() > MAX_SERIAL_CORE_COUNT;
        List<String> command = JavaLauncher.createCommand(
                arguments, isConcurrent ? "concurrent-generator" : "generator", List.of(), null);
        long heapKib =
                BASE_HEAP_KIB + HEAP_KIB_PER_CONNECTION * plan.workload().countConnections() / plan.generatorCount();
        command.add(1, "-XX:ActiveProcessorCount=" + coreCount);
        if (isConcurrent) {
            command.addAll(1, List.of("-Xms" + heapKib + "k", "-XX:SoftMaxHeapSize=" + heapKib + "k"));
        }
        for (int index = 0; index < plan.generatorCount(); index++) {
            processes.add(new ProcessBuilder(command).inheritIO().start());
        }
    }

    @Override
    public void openClients() throws IOException {
        while (links.size() < plan.generatorCount()) {
            try {
                links.add(new RunLink(server.accept()));
            } catch (SocketTimeoutException exception) {
                throw new IllegalStateException(
                        "Only %d of --generators=%d joined".formatted(links.size(), plan.generatorCount()), exception);
            }
        }
        // Spare generators would otherwise wait in the backlog until the run ends.
        server.close();
        for (int index = 0; index < links.size(); index++) {
            links.get(index).sendAssignment(new RunLink.Assignment(plan, index));
        }
        for (int index = 0; index < links.size(); index++) {
            try {
                links.get(index).waitUntilClientsOpen();
            } catch (IOException exception) {
                throw new IllegalStateException(
                        "Generator " + index + " ended before its clients were open", exception);
            }
        }
    }

    /** A generator that fails after the start leaves a gap, which makes the run invalid. */
    @Override
    public ResultMerger runWorkload(RunClock clock) throws IOException, InterruptedException {
        for (RunLink link : links) {
            link.sendStartTime(clock.getStartEpochMillis());
        }
        progress.accept("Typing starts at Unix time " + clock.getStartEpochMillis() / 1000);
        List<Path> files = new CopyOnWriteArrayList<>();
        // In parallel, so that a generator that hangs keeps no other result from `bench merge`.
        ParallelLoop.forEachIndex(
                links.size(),
                links.size(),
                index -> {
                    try {
                        files.add(links.get(index)
                                .receiveResult(resultDirectory.resolve("generator-" + index + ".json.gz")));
                    } catch (IOException exception) {
                        progress.accept("Generator " + index + " sent no result: " + exception);
                    }
                },
                startedCount -> {
                    if (!files.isEmpty()) {
                        progress.accept("Received " + files.size() + " of " + links.size() + " results");
                    }
                });
        if (files.isEmpty()) {
            throw new IllegalStateException("No generator sent a result");
        }
        return ResultMerger.readFiles(files);
    }

    @Override
    public void close() throws IOException {
        processes.forEach(Process::destroyForcibly);
        for (RunLink link : links) {
            link.close();
        }
        server.close();
    }
}
