package dev.lattice.simulation.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Restarts hosts in turn, each once the cluster is healthy, as docs/operators/runbook.md prescribes. */
final class RollingRestart {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final SimulatedCluster cluster;
    private final Queue<Host> remainingHosts = new ArrayDeque<>();
    private boolean outageAllowed = true;

    RollingRestart(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    boolean isFinished() {
        return remainingHosts.isEmpty();
    }

    void setOutageAllowed(boolean allowed) {
        outageAllowed = allowed;
    }

    void restartHosts(List<? extends Host> hosts) {
        boolean wasFinished = isFinished();
        remainingHosts.addAll(hosts);
        if (wasFinished) {
            restartNextHost();
        }
    }

    private void restartNextHost() {
        boolean causesOutage = cluster.getGateways().equals(List.of(remainingHosts.element()));
        if (cluster.areNodesHealthy() && (outageAllowed || !causesOutage)) {
            Host host = remainingHosts.remove();
            cluster.getContext().traceEvent("Restarting " + host.getName());
            host.stop();
            host.start();
        }
        if (!isFinished()) {
            cluster.getContext().getSimulation().schedule(POLL_INTERVAL.toNanos(), this::restartNextHost);
        }
    }
}
