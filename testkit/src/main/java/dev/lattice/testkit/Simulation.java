package dev.lattice.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Virtual time and seeded randomness for any number of simulated processes, all run by the calling thread. */
public final class Simulation {
    record Event(long timeNanos, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int comparison = Long.compare(timeNanos, other.timeNanos);
            return comparison != 0 ? comparison : Long.compare(order, other.order);
        }
    }

    private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Runnable> invariants = new ArrayList<>();
    private final SplittableRandom random;
    private List<WorkMeter> workMeters = List.of();
    private long nowNanos;
    private long scheduledEventCount;
    private int eventsAtThisInstant;

    public Simulation(long seed) {
        random = new SplittableRandom(seed);
    }

    public long getNanoTime() {
        return nowNanos;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    /** Returns a count that two runs of one seed must agree on. */
    public long getScheduledEventCount() {
        return scheduledEventCount;
    }

    public void setWorkMeters(List<WorkMeter> meters) {
        workMeters = meters;
    }

    @Nullable
    WorkMeter findWorkMeter(String host) {
        for (int index = 0; index < workMeters.size(); index++) {
            if (workMeters.get(index).includesHost(host)) {
                return workMeters.get(index);
            }
        }
        return null;
    }

    /** Adds a check that runs after every event and throws on a violation. */
    public void addInvariant(Runnable check) {
        invariants.add(check);
    }

    /** Schedules an action that belongs to no process. Actions with equal times run in scheduling order. */
    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduledEventCount++, action));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos() > deadlineNanos) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
            events.remove();
            runEvent(event);
        }
        return true;
    }

    /** Returns the events that have not run yet, in their order. */
    List<Event> listEvents() {
        return events.stream().sorted().toList();
    }

    private void runEvent(Event event) {
        eventsAtThisInstant = event.timeNanos() == nowNanos ? eventsAtThisInstant + 1 : 0;
        if (eventsAtThisInstant > MAX_EVENTS_PER_INSTANT) {
            throw new IllegalStateException("Livelock: time does not advance past nowNanos=" + nowNanos);
        }
        nowNanos = event.timeNanos();
        event.action().run();
        for (int index = 0; index < invariants.size(); index++) {
            invariants.get(index).run();
        }
    }
}
