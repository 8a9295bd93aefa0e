package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore creates another cluster at the coordinators' addresses. */
class ForeignClusterTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nodeOfEarlierClusterCannotReadOrWrite(boolean connectsBeforeCreation) throws IOException {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            if (!connectsBeforeCreation) {
                writeClusterId(ensemble, 1);
            }
            BlockingMetadataStore earlierStore = ensemble.openStore();
            TestEnsemble.waitUntil(
                    () -> earlierStore.readTable(MetadataTable.NODES).isPresent(), "a session");
            if (connectsBeforeCreation) {
                writeClusterId(ensemble, 1);
                TestEnsemble.waitUntil(
                        () -> earlierStore.readTable(MetadataTable.CLUSTER).isPresent(), "a read");
            }
            ensemble.stopMembers(0);
            FileOperations.deleteTree(ensemble.getDataDirectory(0));
            ensemble.createQuorum();

            assertThat(earlierStore.readTable(MetadataTable.NODES)).isEmpty();
            writeClusterId(ensemble, 2);
            var node = new NodeRecord("earlier", "127.0.0.1:1", "a", 1, -1);
            assertThat(earlierStore.compareAndSet(MetadataTable.NODES, "earlier", MetadataStore.ABSENT, node))
                    .isEqualTo(MetadataStore.Outcome.UNKNOWN);
            assertThat(ensemble.readNodeIds(0)).isEmpty();
        }
    }

    private static void writeClusterId(TestEnsemble ensemble, long clusterId) {
        try (var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            admin.putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(clusterId, 1));
        }
    }
}
