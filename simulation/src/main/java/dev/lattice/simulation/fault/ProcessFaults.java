package dev.lattice.simulation.fault;

import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Faults of processes and whole machines. Each method injects one, and returns the action that ends it. */
final class ProcessFaults {
    private static final long MAX_CLOCK_STEP_MILLIS = TimeUnit.DAYS.toMillis(2);

    private ProcessFaults() {}

    static Runnable killHost(Host host) {
        host.kill();
        return host::start;
    }

    static Runnable stopHost(Host host) {
        host.stop();
        return host::start;
    }

    static Runnable pauseHost(Host host) {
        host.pause();
        return host::resume;
    }

    /** Unlike a process that is killed, a machine without power does not close its connections. */
    static Runnable cutPower(FaultTarget target) {
        Runnable reconnect = NetworkFaults.isolateSequencer(target);
        target.sequencer().cutPower();
        return () -> {
            reconnect.run();
            target.sequencer().start();
        };
    }

    /** Starts the next process at once, so that a following fault can interrupt its start. */
    static Runnable restartSequencer(FaultTarget target) {
        killHost(target.sequencer()).run();
        return () -> {};
    }

    static Runnable killAllSequencers(FaultTarget target) {
        List<SequencerHost> hosts = List.copyOf(target.cluster().getSequencers());
        hosts.forEach(Host::kill);
        return () -> hosts.forEach(Host::start);
    }

    static Runnable cutAllPower(FaultTarget target) {
        SimulatedCluster cluster = target.cluster();
        cluster.getSequencers().forEach(SequencerHost::cutPower);
        var hosts = new ArrayList<Host>(cluster.getSequencers());
        hosts.addAll(cluster.getGateways());
        hosts.add(cluster.getPlacement());
        hosts.forEach(Host::kill);
        Runnable startCoordinators = NetworkFaults.stopCoordinators(target);
        return () -> {
            startCoordinators.run();
            hosts.forEach(Host::start);
        };
    }

    static Runnable stepClocks(FaultTarget target) {
        for (Host host :
                List.of(target.sequencer(), target.gateway(), target.cluster().getPlacement())) {
            host.stepWallClock(
                    Duration.ofMillis(target.getRandom().nextLong(-MAX_CLOCK_STEP_MILLIS, MAX_CLOCK_STEP_MILLIS)));
        }
        return () -> {};
    }

    static Runnable stallTypist(FaultTarget target) {
        target.editor().setReadingPaused(true);
        return () -> target.editor().setReadingPaused(false);
    }

    static Runnable stallReader(FaultTarget target) {
        target.editor().setTyping(false);
        Runnable resumeReading = stallTypist(target);
        return () -> {
            resumeReading.run();
            target.editor().setTyping(true);
        };
    }
}
