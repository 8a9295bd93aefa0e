package dev.lattice.cli.admin;

import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "activate", description = "Lets a drained or removed sequencer take its share of shards again.")
final class ActivateCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Parameters(paramLabel = "NODE_ID", description = "The sequencer.")
    private String nodeId;

    @Override
    public Integer call() throws IOException {
        try (var admin = new ClusterAdmin(cluster.loadEnsemble())) {
            Set<String> nodeIds = admin.readTable(MetadataTable.NODES).keySet();
            if (!nodeIds.contains(nodeId)) {
                throw new IllegalArgumentException("No sequencer has nodeId=" + nodeId + "; there are " + nodeIds);
            }
            admin.putRecord(MetadataTable.INTENTS, nodeId, new NodeIntent(nodeId, NodeIntent.Action.ACTIVE));
        }
        System.out.println(nodeId + " is active.");
        return 0;
    }
}
