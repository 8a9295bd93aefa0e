package dev.lattice.cli.bench;

import dev.lattice.cli.local.LinkControlServer;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalClusterSpec;
import dev.lattice.loadgen.cluster.ClusterControl.Node;
import dev.lattice.loadgen.cluster.SiteControl;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.workload.NetworkSpec;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * Lets the fault injector and the sampler control the links of a {@link LocalCluster}.
 *
 * @param generatorCount the generators that delay their own sockets
 */
record LocalSiteControl(LocalCluster cluster, int generatorCount) implements SiteControl {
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
    public List<URI> listMetricsUrls() {
        LocalClusterSpec spec = cluster.getSpec();
        return IntStream.range(0, spec.relayCount() + generatorCount)
                .mapToObj(index -> LinkControlServer.getUrl(spec, index).resolve("/metrics"))
                .toList();
    }

    @Override
    public void setLinkFaults(List<LinkFault> faults) throws IOException, InterruptedException {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        List<URI> urls = listMetricsUrls();
        int relayCount = urls.size() - generatorCount;
        for (int index = 0; index < urls.size(); index++) {
            try {
                LinkControlServer.sendFaults(client, urls.get(index), faults);
            } catch (ConnectException exception) {
                // A fault can outlast the generators. One that exits without a result makes the run invalid.
                if (index < relayCount) {
                    throw exception;
                }
            }
        }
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
