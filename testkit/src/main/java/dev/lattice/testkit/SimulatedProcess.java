package dev.lattice.testkit;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.RestartRequiredException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One start of a program on a simulated host. A restart is a new instance. Exceptions propagate to the test. */
public final class SimulatedProcess implements EventLoop {
    private static final long START_WALL_CLOCK_MILLIS = 1_800_000_000_000L;
    private static final Pattern HARNESS_PACKAGE = Pattern.compile(".*\\.(testkit|simulation|harness)(\\..*)?");

    private final Simulation simulation;
    private final String host;
    private final RandomGenerator random;
    private final long clockOffsetNanos;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private final List<Runnable> exitListeners = new ArrayList<>();
    private final Set<Runnable> requestTimeouts = new LinkedHashSet<>();
    private final List<Supplier<Runnable>> snapshotListeners = new ArrayList<>();

    /** Counts the returns to a snapshot. What the process began before the last one no longer exists. */
    private int timeline;

    private long wallClockOffsetMillis = START_WALL_CLOCK_MILLIS;
    private @Nullable Consumer<RestartRequiredException> supervisor;
    private boolean alive = true;
    private boolean paused;

    /** Creates a process; {@code host} is also its network address. */
    public SimulatedProcess(Simulation simulation, String host) {
        this.simulation = simulation;
        this.host = host;
        this.random = simulation.getRandom().split();
        this.clockOffsetNanos = random.nextLong(TimeUnit.HOURS.toNanos(1));
    }

    public String getHost() {
        return host;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Ends the process at once. Its links close, as after SIGKILL. */
    public void kill() {
        if (alive) {
            alive = false;
            deferredTasks.clear();
            exitListeners.forEach(Runnable::run);
        }
    }

    /** Stops running tasks, as after SIGSTOP, while the clock continues. */
    public void pause() {
        paused = true;
    }

    /** Runs the tasks that became due during the pause, in order. */
    public void resume() {
        paused = false;
        var tasks = List.copyOf(deferredTasks);
        deferredTasks.clear();
        tasks.forEach(this::runTask);
    }

    public void stepWallClock(long stepMillis) {
        wallClockOffsetMillis += stepMillis;
    }

    /** Passes a {@link RestartRequiredException} to {@code newSupervisor}, which must kill the process. */
    public void setSupervisor(Consumer<RestartRequiredException> newSupervisor) {
        supervisor = newSupervisor;
    }

    public void addExitListener(Runnable listener) {
        exitListeners.add(listener);
    }

    /**
     * Saves the memory and the timers of this process, which must be running. Returns an action that resumes it from
     * there once it has been killed, as a virtual machine does: its connections and pending requests then fail.
     *
     * @param isHarnessState selects the classes of the test's own packages whose instances belong to the process
     */
    public Runnable takeSnapshot(Predicate<Class<?>> isHarnessState) {
        if (!alive || paused) {
            throw new IllegalStateException("Cannot take a snapshot of host=" + host + ", which is not running");
        }
        var resumeActions = new ArrayList<Runnable>();
        snapshotListeners.forEach(listener -> resumeActions.add(listener.get()));
        for (Simulation.Event event : simulation.listEvents()) {
            if (event.action() instanceof QueuedTask queued
                    && queued.process() == this
                    && queued.timeline() == timeline) {
                long delayNanos = event.timeNanos() - simulation.getNanoTime();
                Runnable task = queued.task();
                resumeActions.add(() -> schedule(delayNanos, task));
            }
        }
        requestTimeouts.forEach(timeout -> resumeActions.add(() -> execute(timeout)));
        var heap = new HeapSnapshot(resumeActions, type -> isProcessState(type) || isHarnessState.test(type));
        return () -> {
            if (alive) {
                throw new IllegalStateException("Cannot resume host=" + host + " from a snapshot while it is running");
            }
            heap.restore();
            requestTimeouts.clear();
            timeline++;
            alive = true;
            paused = false;
            resumeActions.forEach(Runnable::run);
        };
    }

    /** {@code listener} runs at each snapshot, and returns what reconnects the environment when the process resumes. */
    void addSnapshotListener(Supplier<Runnable> listener) {
        snapshotListeners.add(listener);
    }

    /**
     * Registers a request to another host, for which a resumed process runs {@code timeout}. Returns the check that its
     * completion must pass, which fails if the process has returned to a snapshot meanwhile.
     */
    BooleanSupplier beginRequest(Runnable timeout) {
        requestTimeouts.add(timeout);
        return () -> requestTimeouts.remove(timeout);
    }

    /** Creates an executor for work that needs no disk. It runs tasks in any order. */
    public BackgroundExecutor createExecutor() {
        return new SimulatedExecutor(this, false, () -> random.nextLong(10_000, 1_000_000), () -> false);
    }

    @Override
    public long getNanoTime() {
        return simulation.getNanoTime() + clockOffsetNanos;
    }

    @Override
    public long getWallClockMillis() {
        return wallClockOffsetMillis + TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime());
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        simulation.schedule(0, new QueuedTask(this, timeline, task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        var timer = new CancellableTask(task);
        simulation.schedule(delayNanos, new QueuedTask(this, timeline, timer));
        return timer;
    }

    /** Runs {@code task} now, after the pause, or never if the process has ended. */
    void runTask(Runnable task) {
        if (alive && paused) {
            deferredTasks.add(task);
        } else if (alive) {
            WorkMeter meter = simulation.findWorkMeter(host);
            try {
                if (meter == null) {
                    task.run();
                } else {
                    meter.runTask(task);
                }
            } catch (RestartRequiredException exception) {
                if (supervisor == null) {
                    throw exception;
                }
                supervisor.accept(exception);
            }
        }
    }

    <T> T runBackgroundTask(Supplier<T> task) {
        WorkMeter meter = simulation.findWorkMeter(host);
        return meter == null ? task.get() : meter.runBackgroundTask(task);
    }

    void countBackgroundTask() {
        WorkMeter meter = simulation.findWorkMeter(host);
        if (meter != null) {
            meter.countBackgroundTask();
        }
    }

    private static boolean isProcessState(Class<?> type) {
        return type == CancellableTask.class
                || type == SimulatedExecutor.class
                || !HARNESS_PACKAGE.matcher(type.getPackageName()).matches();
    }

    private record QueuedTask(SimulatedProcess process, int timeline, Runnable task) implements Runnable {
        @Override
        public void run() {
            if (timeline == process.timeline) {
                process.runTask(task);
            }
        }
    }

    private static final class CancellableTask implements Timer, Runnable {
        private @Nullable Runnable task;

        CancellableTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }
}
