package dev.lattice.testkit;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.RestartRequiredException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One start of a program on a simulated host. A restart is a new instance. Exceptions propagate to the test. */
public final class SimulatedProcess implements EventLoop {
    private static final long START_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

    private final Simulation simulation;
    private final String host;
    private final RandomGenerator random;
    private final long clockOffsetNanos;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private final List<Runnable> exitListeners = new ArrayList<>();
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
        simulation.schedule(0, () -> runTask(task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        var timer = new CancellableTask(task);
        simulation.schedule(delayNanos, () -> runTask(timer));
        return timer;
    }

    /** Runs {@code task} now, after the pause, or never if the process has ended. */
    void runTask(Runnable task) {
        if (alive && paused) {
            deferredTasks.add(task);
        } else if (alive) {
            try {
                task.run();
            } catch (RestartRequiredException exception) {
                if (supervisor == null) {
                    throw exception;
                }
                supervisor.accept(exception);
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
