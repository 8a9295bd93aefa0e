package dev.lattice.simulation.cluster;

import dev.lattice.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A simulated machine that runs at most one process at a time. Each method does nothing if its state does not apply. */
public abstract class Host {
    /** After this time a process that is stopping exits anyway, as the real ones do. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    final SimulatedCluster cluster;
    private final String name;
    private final String cell;
    private @Nullable SimulatedProcess process;
    private boolean stopping;
    private boolean restartRequested;
    private boolean destroyed;

    Host(SimulatedCluster cluster, String name, String cell) {
        this.cluster = cluster;
        this.name = name;
        this.cell = cell;
    }

    abstract void startProgram(SimulatedProcess newProcess);

    abstract void stopProgram(Runnable onStopped);

    public final String getName() {
        return name;
    }

    /** Returns the cell that the operator has chosen. Processes are told it only once the cluster uses cells. */
    public final String getCell() {
        return cell;
    }

    public final boolean isRunning() {
        return process != null;
    }

    final boolean isStopping() {
        return stopping;
    }

    /** Starts a process, at once or when the one that is stopping has exited. */
    public final void start() {
        restartRequested = stopping;
        if (process == null && !destroyed) {
            process = new SimulatedProcess(cluster.getContext().getSimulation(), name);
            startProgram(process);
        }
    }

    /** Sends SIGTERM. */
    public final void stop() {
        if (process != null && !stopping) {
            stopping = true;
            process.execute(() -> stopProgram(this::exitProcess));
            process.schedule(STOP_TIMEOUT.toNanos(), this::exitProcess);
        }
    }

    /** Sends SIGKILL. */
    public final void kill() {
        if (process != null) {
            process.kill();
            process = null;
            stopping = false;
        }
    }

    /** Sends SIGSTOP. */
    public final void pause() {
        if (process != null) {
            process.pause();
        }
    }

    /** Sends SIGCONT. */
    public final void resume() {
        if (process != null) {
            process.resume();
        }
    }

    public final void stepWallClock(Duration step) {
        if (process != null) {
            process.stepWallClock(step.toMillis());
        }
    }

    /** Returns an action that kills the process of that time, and resumes the present one from its present state. */
    final Runnable takeProcessSnapshot(Predicate<Class<?>> isHarnessState) {
        SimulatedProcess savedProcess = Objects.requireNonNull(process);
        Runnable resumeProcess = savedProcess.takeSnapshot(isHarnessState);
        return () -> {
            kill();
            process = savedProcess;
            resumeProcess.run();
        };
    }

    /** Kills the process, and never starts another. */
    final void destroy() {
        destroyed = true;
        kill();
    }

    /** Runs {@code task} on the event loop of the current process. */
    final void execute(Runnable task) {
        if (process != null) {
            process.execute(task);
        }
    }

    private void exitProcess() {
        kill();
        if (restartRequested) {
            start();
        }
    }
}
