package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shard copies between real processes. Other short tests repair a replica from retained entries instead. */
class ShardCopyClusterTest {
    private static final List<String> SEQUENCER_IDS = List.of("sequencer-1", "sequencer-2", "sequencer-3");

    /** Several chunks of a copy, and enough that the replicas apply it at once. */
    private static final String TEXT = "0123456789".repeat(300_000);

    @Test
    void documentSurvivesOnCopiesAloneAfterEachDiskIsErasedInTurn(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"" + TEXT + "\"}");
            for (String nodeId : SEQUENCER_IDS) {
                nodes.stopNode(nodeId);
                expireRetainedEntries(Path.of(nodes.getNode(nodeId).dataDir()));
                cluster.startNodes(nodeId);
            }

            long seq = 1;
            for (String nodeId : SEQUENCER_IDS) {
                String dataDirectory = nodes.getNode(nodeId).dataDir();
                nodes.killNode(nodeId);
                FileOperations.deleteTree(Path.of(dataDirectory));
                nodes.startNode(nodeId);
                TestCluster.Response response =
                        cluster.submitEdit("deal", nodeId, 1, seq, "[{\"insert\":\"" + seq + " \"}]");
                assertThat(response.body().path("seq").asLong())
                        .as("%s", response)
                        .isEqualTo(++seq);
                nodes.waitUntilReady(List.of(nodes.getNode(nodeId)));
                assertThat(Files.readString(Path.of(dataDirectory + ".log"))).contains("Copied shard=0");
            }

            assertThat(cluster.readText("deal").equals("3 2 1 " + TEXT + "\n"))
                    .as("the text is intact")
                    .isTrue();
            cluster.runAdmin("verify").assertSuccess("VERIFIED");
        }
    }

    /** Deletes what the retention period of 10 minutes would. */
    private static void expireRetainedEntries(Path dataDirectory) throws IOException {
        try (RocksDbStore store = RocksDbStore.open(dataDirectory.resolve("replicas/store"))) {
            var batch = new WriteBatch();
            batch.deleteRange(new byte[] {'e'}, new byte[] {'f'});
            store.write(batch, true);
        }
    }
}
