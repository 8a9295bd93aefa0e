package dev.lattice.log;

import dev.lattice.log.cluster.Registration;
import dev.lattice.log.shard.ShardHost;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.storage.WriteBatch;

/**
 * Stops a registered node: hands over its shards, closes its links, syncs its store, and records its last group commit in the
 * coordinators, which proves the disk current at the next start. Each phase has a timeout, and none is required.
 */
final class Shutdown {
    /** Includes the pacing of the handovers. */
    private static final int HANDOVER_LEASE_TIMEOUTS = 5;

    private static final int RECORDING_LEASE_TIMEOUTS = 2;

    private final NodeContext context;
    private final ShardHost host;
    private final Registration.Result registration;
    private final Runnable onStopped;
    private long phaseStartNanos;

    /** The sync of the store, and the record in the coordinators. */
    private int pendingWriteCount = 2;

    private boolean hostClosed;
    private boolean finished;

    Shutdown(NodeContext context, ShardHost host, Registration.Result registration, Runnable onStopped) {
        this.context = context;
        this.host = host;
        this.registration = registration;
        this.onStopped = onStopped;
        this.phaseStartNanos = context.clock().getNanos();
        host.beginShutdown();
    }

    void handleTick() {
        boolean timedOut = context.clock().getNanosSince(phaseStartNanos)
                > (hostClosed ? RECORDING_LEASE_TIMEOUTS : HANDOVER_LEASE_TIMEOUTS)
                        * context.settings().leaseTimeoutNanos();
        if (hostClosed) {
            if (timedOut) {
                finish();
            }
        } else if (!timedOut && host.isHandoverPending()) {
            host.handleTick();
        } else {
            hostClosed = true;
            phaseStartNanos = context.clock().getNanos();
            host.close();
            registration.storage().getGroupCommit().runAfterSync(this::recordCleanShutdown);
        }
    }

    private void recordCleanShutdown() {
        NodeStorage storage = registration.storage();
        // The next start then has fewer entries to apply again.
        storage.getStoreWriter().writeBatch(new WriteBatch(), true, this::completeWrite, this::completeWrite);
        storage.close();
        NodeRecord node = registration.nodeRecord();
        long writeCounter = storage.getGroupCommit().getWriteCounter();
        context.environment()
                .metadata()
                .compareAndSet(
                        MetadataTable.NODES,
                        node.nodeId(),
                        node,
                        new NodeRecord(
                                node.nodeId(),
                                node.address(),
                                node.zone(),
                                node.incarnation(),
                                writeCounter,
                                node.cell()),
                        outcome -> {
                            if (outcome == MetadataStore.Outcome.APPLIED) {
                                context.environment().crashMarker().delete();
                            }
                            completeWrite();
                        });
    }

    private void completeWrite() {
        if (--pendingWriteCount == 0) {
            finish();
        }
    }

    private void finish() {
        if (!finished) {
            finished = true;
            registration.storage().close();
            onStopped.run();
        }
    }
}
