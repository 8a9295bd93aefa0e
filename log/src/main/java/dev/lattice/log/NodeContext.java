package dev.lattice.log;

import dev.lattice.runtime.EventLoop;

/** What every part of the log needs: the environment, the settings and the timeout clock. */
public record NodeContext(LogEnvironment environment, LogSettings settings, LeaseClock clock) {
    public String getNodeId() {
        return environment.nodeId();
    }

    public boolean isLocalNode(String nodeId) {
        return environment.nodeId().equals(nodeId);
    }

    public EventLoop getLoop() {
        return environment.loop();
    }

    public boolean isWithinLeaseTimeout(long startNanos) {
        return clock.getNanosSince(startNanos) < settings.leaseTimeoutNanos();
    }

    public void scheduleRetry(Runnable task) {
        environment.loop().schedule(settings.getRetryDelayNanos(), task);
    }

    public void incrementCounter(LogCounter counter, double amount) {
        counter.register(environment.metrics()).increment(amount);
    }
}
