package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
            assertThat(earlierStore.compareAndSet(MetadataTable.NODES, "earlier", null, node))
                    .isEqualTo(MetadataStore.Outcome.UNKNOWN);
            assertThat(ensemble.readNodeIds(0)).isEmpty();
        }
    }

    @Test
    void diskOfEarlierClusterNeitherLeadsNorIsOverwritten() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            writeClusterId(ensemble, 1);
            // Another election gives the earlier cluster the higher epoch.
            ensemble.stopMembers(0, 1, 2);
            int earlierLeader = ensemble.createQuorum().findLeader();
            ensemble.stopMembers(0, 1, 2);
            for (int index = 0; index < 3; index++) {
                Files.move(ensemble.getDataDirectory(index), directory.resolve("earlier-" + index));
            }
            writeClusterId(ensemble.createQuorum(), 2);
            ensemble.writeNode("restored");
            TestEnsemble.waitUntil(
                    () -> ensemble.fetchReport(0).clusterId() == 2
                            && ensemble.fetchReport(1).clusterId() == 2,
                    "two members have the cluster record");
            ensemble.stopMembers(2);
            // Both remaining members must log this write, and so the earlier ones.
            ensemble.writeNode("restored");
            ensemble.stopMembers(0, 1);
            FileOperations.deleteTree(ensemble.getDataDirectory(2));
            Files.move(directory.resolve("earlier-" + earlierLeader), ensemble.getDataDirectory(2));

            ensemble.startAllMembers();

            TestEnsemble.waitUntil(() -> ensemble.fetchReport(0).state().isServing(), "a quorum");
            assertThat(ensemble.readNodeIds(0)).containsExactly("restored");
            TestEnsemble.waitUntil(
                    () -> ensemble.fetchReport(2).detail().contains("belongs to clusterId=1, not to clusterId=2"),
                    "the refusal of the earlier disk");
            assertThat(ensemble.fetchReport(2).state()).isEqualTo(MemberReport.State.WAITING);
        }
    }

    private static void writeClusterId(TestEnsemble ensemble, long clusterId) {
        try (var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            admin.putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(clusterId, 1));
        }
    }
}
