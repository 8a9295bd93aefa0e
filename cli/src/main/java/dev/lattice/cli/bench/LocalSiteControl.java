package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.loadgen.cluster.ClusterControl.Node;
import dev.lattice.loadgen.cluster.SiteControl;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.workload.NetworkSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/** Lets the fault injector and the sampler control the relays of a {@link LocalCluster}. */
record LocalSiteControl(LocalCluster cluster) implements SiteControl {
    @Override
    public NetworkSpec getNetwork() {
        return cluster.getSpec().resolveNetwork();
    }

    @Override
    public List<Node> listRelays() {
        return cluster.getRelays().stream()
                .map(relay -> LocalClusterControl.convertNode(relay, ""))
                .toList();
    }

    @Override
    public void setLinkFaults(List<LinkFault> faults) throws IOException, InterruptedException {
        cluster.setLinkFaults(faults);
    }

    /** Reads the transaction logs, because they count every kind of write of every release. */
    @Override
    public long readLastTransactionId() {
        return cluster.getNodes().stream()
                .filter(node -> node.role().equals("coordinator"))
                .mapToLong(node -> new FileTxnLog(
                                Path.of(node.dataDir(), "current", "version-2").toFile())
                        .getLastLoggedZxid())
                .max()
                .orElseThrow();
    }
}
