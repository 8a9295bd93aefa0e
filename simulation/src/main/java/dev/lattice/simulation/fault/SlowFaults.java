package dev.lattice.simulation.fault;

import dev.lattice.simulation.cluster.Host;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.Simulation;
import java.time.Duration;

/** Faults that leave a machine working, but slowly. Each method injects one, and returns the action that ends it. */
final class SlowFaults {
    private static final Duration STARVED_PAUSE = Duration.ofMillis(900);
    private static final Duration STARVED_RUN = Duration.ofMillis(30);
    private static final Duration HOST_DELAY = Duration.ofMillis(150);
    private static final double LOSS_PROBABILITY = 0.05;
    private static final Duration MAX_DISK_DELAY = Duration.ofMillis(300);

    private SlowFaults() {}

    static Runnable starveHost(FaultTarget target, Host host) {
        var starvation = new Starvation(target.cluster().getContext().getSimulation(), host);
        starvation.pauseHost();
        return starvation::end;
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

    private static final class Starvation {
        private final Simulation simulation;
        private final Host host;
        private boolean ended;

        Starvation(Simulation simulation, Host host) {
            this.simulation = simulation;
            this.host = host;
        }

        void pauseHost() {
            if (!ended) {
                host.pause();
                simulation.schedule(STARVED_PAUSE.toNanos(), this::resumeHost);
            }
        }

        void resumeHost() {
            if (!ended) {
                host.resume();
                simulation.schedule(STARVED_RUN.toNanos(), this::pauseHost);
            }
        }

        void end() {
            ended = true;
            host.resume();
        }
    }
}
