package dev.lattice.log.cluster;

import dev.lattice.log.LogSettings;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.NodeStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether this node should own shards, from its disk, its shutdown and whether it is degraded. */
public final class NodeHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeHealth.class);

    private final NodeContext context;
    private final NodeStorage storage;
    private long eligibleFromNanos;
    private boolean diskHealthy = true;
    private boolean degraded;
    private boolean stopping;

    public NodeHealth(NodeContext context, NodeStorage storage) {
        this.context = context;
        this.storage = storage;
    }

    public void setDegraded(boolean newDegraded) {
        degraded = newDegraded;
    }

    public boolean isDegraded() {
        return degraded;
    }

    public void beginShutdown() {
        stopping = true;
    }

    public boolean isStopping() {
        return stopping;
    }

    public boolean isDiskHealthy() {
        return diskHealthy;
    }

    /** Returns whether the node must hand over every shard that it owns. Those of a degraded node are claimed instead. */
    public boolean mustHandOver() {
        return stopping || !diskHealthy;
    }

    /** Returns whether other nodes may hand shards over to this one. */
    public boolean isEligibleOwner() {
        return !mustHandOver() && !degraded && context.clock().getNanos() >= eligibleFromNanos;
    }

    /** Reassesses the node, and returns whether the disk's health changed. */
    public boolean updateHealth() {
        LogSettings settings = context.settings();
        boolean wasDiskHealthy = diskHealthy;
        diskHealthy = !storage.isStalled(settings.leaseTimeoutNanos());
        // Becoming ineligible earlier than unhealthy keeps shards in place when all disks stall together.
        if (storage.isStalled(settings.leaseTimeoutNanos() / 2)) {
            eligibleFromNanos = context.clock().getNanos() + settings.stablePeriodNanos();
        }
        if (wasDiskHealthy && !diskHealthy) {
            LOGGER.warn("The disk is stalled, full or failing, so this node hands over its shards and is not ready");
        } else if (diskHealthy && !wasDiskHealthy) {
            LOGGER.info("The disk works again");
        }
        return diskHealthy != wasDiskHealthy;
    }
}
