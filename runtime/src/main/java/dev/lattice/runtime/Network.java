package dev.lattice.runtime;

import java.util.function.Function;

/** Opens links between nodes. Every method and callback runs on the node's event loop. */
public interface Network {
    /** The purpose of a link. One port serves all of them, each over its own connection. */
    enum Service {
        /** Sequencer to sequencer: leases, takeover and appends. */
        REPLICATION,
        /** Sequencer to sequencer: catch-up and shard copies. */
        REPLICATION_BULK,
        /** Gateway to sequencer: subscriptions and live edits. */
        LIVE,
        /** Gateway to sequencer: requests with one response each. */
        REQUEST,
        /** Operator to sequencer: backup, restore and verification. */
        ADMIN
    }

    /** Starts connecting to {@code host:port}. A failure is reported as {@link LinkListener#onClose}. */
    Link connect(String address, Service service, LinkListener listener);

    /** Accepts links for {@code service}. {@link LinkListener#onOpen} follows each call of {@code acceptor}. */
    void listen(Service service, Function<Link, LinkListener> acceptor);

    /** Returns this event loop's view of the cluster's feature level. Nodes that do not support it get no link. */
    ClusterLevel getClusterLevel();

    /** Returns the cluster of this process. A peer that is bound to another cluster gets no link. */
    ClusterIdentity getClusterIdentity();
}
