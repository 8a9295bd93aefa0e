package dev.lattice.cli;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Opens archives of clusters with one coordinator and three sequencers. */
final class StoredFixtures {
    static final List<String> DATA_PATHS =
            List.of("created", "backup", "coordinator-1", "sequencer-1", "sequencer-2", "sequencer-3");

    private StoredFixtures() {}

    static void extractPaths(Path fixture, List<String> paths, Path targetDirectory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
            copyFiles(archive.getPath("/"), targetDirectory, paths);
        }
    }

    /** The fixture's ports may belong to another process now, so no node may try them. */
    static void replaceStoredAddresses(LocalCluster cluster) {
        int basePort = cluster.getSpec().basePort();
        cluster.startNode("coordinator-1");
        try (var admin = new ClusterAdmin(Ensemble.parse("127.0.0.1:" + (basePort + 80), null))) {
            cluster.waitUntilReady(List.of(cluster.getNode("coordinator-1")));
            int port = basePort + 40;
            for (var stored : admin.readTable(MetadataTable.NODES).values()) {
                NodeRecord node = stored.value();
                admin.putRecord(
                        MetadataTable.NODES,
                        node.nodeId(),
                        new NodeRecord(
                                node.nodeId(),
                                "127.0.0.1:" + port++,
                                node.zone(),
                                node.incarnation(),
                                node.shutdownWriteCounter()));
            }
        } catch (InterruptedException | RuntimeException exception) {
            cluster.killAllNodes();
            throw new IllegalStateException("Cannot open the fixture's coordinator", exception);
        }
    }

    /** Omits RocksDB's diagnostic logs and native library, which are not data. */
    static void copyFiles(Path sourceRoot, Path targetRoot, List<String> paths) throws IOException {
        for (String path : paths) {
            try (Stream<Path> files = Files.walk(sourceRoot.resolve(path))) {
                for (Path file : files.filter(
                                each -> !each.getFileName().toString().matches("LOG.*|librocksdbjni.*"))
                        .toList()) {
                    Files.copy(
                            file, targetRoot.resolve(sourceRoot.relativize(file).toString()));
                }
            }
        }
    }
}
