package dev.lattice.simulation.fault;

import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Faults that leave a machine working, but slowly. Each method injects one, and returns the action that ends it. */
public final class SlowFaults {
    private static final Duration STARVED_PAUSE = Duration.ofMillis(900);
    private static final Duration STARVED_RUN = Duration.ofMillis(30);
    private static final Duration HOST_DELAY = Duration.ofMillis(150);
    private static final double LOSS_PROBABILITY = 0.05;
    private static final Duration MAX_DISK_DELAY = Duration.ofMillis(300);

    private SlowFaults() {}

    static Runnable starveHost(FaultTarget target, Host host) {
        return pauseRepeatedly(target.cluster(), host, STARVED_PAUSE, STARVED_RUN);
    }

    /** Stalls {@code host} for 250 ms to 1 s, once every 2 to 5 s. The hardest case to notice is the likeliest. */
    static Runnable stallHost(FaultTarget target, Host host) {
        RandomGenerator random = target.getRandom();
        Duration pause = Duration.ofMillis(random.nextBoolean() ? 250 : random.nextInt(250, 1_000));
        Duration period = Duration.ofMillis(random.nextBoolean() ? 5_000 : random.nextInt(2_000, 5_000));
        return pauseRepeatedly(target.cluster(), host, pause, period.minus(pause));
    }

    public static Runnable pauseRepeatedly(SimulatedCluster cluster, Host host, Duration pause, Duration run) {
        var cycle = new PauseCycle(cluster.getContext().getSimulation(), host, pause, run);
        cycle.pauseHost();
        return cycle::end;
    }

    static Runnable delayHost(FaultTarget target, String host) {
        return impairHost(target, host, HOST_DELAY, 0);
    }

    static Runnable dropPackets(FaultTarget target, Host host) {
        return impairHost(target, host.getName(), Duration.ZERO, LOSS_PROBABILITY);
    }

    static Runnable slowDownDisk(FaultTarget target) {
        SimulatedDisk disk = target.sequencer().getDisk();
        disk.setMaxDelay(MAX_DISK_DELAY);
        return () -> disk.setMaxDelay(target.cluster().getSettings().maxDiskDelay());
    }

    private static Runnable impairHost(FaultTarget target, String host, Duration delay, double lossProbability) {
        SimulatedNetwork network = target.cluster().getNetwork();
        network.impairHost(host, delay, lossProbability);
        return () -> network.impairHost(host, Duration.ZERO, 0);
    }

    private static final class PauseCycle {
        private final Simulation simulation;
        private final Host host;
        private final Duration pause;
        private final Duration run;
        private boolean ended;

        PauseCycle(Simulation simulation, Host host, Duration pause, Duration run) {
            this.simulation = simulation;
            this.host = host;
            this.pause = pause;
            this.run = run;
        }

        void pauseHost() {
            if (!ended) {
                host.pause();
                simulation.schedule(pause.toNanos(), this::resumeHost);
            }
        }

        void resumeHost() {
            if (!ended) {
                host.resume();
                simulation.schedule(run.toNanos(), this::pauseHost);
            }
        }

        void end() {
            ended = true;
            host.resume();
        }
    }
}
