package dev.lattice.loadgen.cluster;

import dev.lattice.loadgen.cluster.ClusterControl.Node;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.workload.NetworkSpec;
import java.io.IOException;
import java.net.URI;
import java.util.List;

/** The network between the sites of a cluster on this machine. */
public interface SiteControl {
    NetworkSpec getNetwork();

    List<Node> listRelays();

    /** Returns one URL for each relay, and for each generator that delays its own sockets. */
    List<URI> listMetricsUrls();

    /** Replaces all faults of links. */
    void setLinkFaults(List<LinkFault> faults) throws IOException, InterruptedException;

    /** Returns the highest ZooKeeper transaction ID on any coordinator's disk: an epoch and a counter of 32 bits each. */
    long readLastTransactionId();
}
