package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableSnapshotLogTest {
    @Test
    void neverOverwritesSnapshotInPlace(@TempDir Path directory) throws IOException {
        var disk = new MemberDisk(directory);
        disk.initializeDatabase();
        Path snapshot = disk.getDatabaseDirectory().resolve("version-2/snapshot.0");
        Path originalFile = Files.createLink(directory.resolve("original"), snapshot);
        var files = new DurableSnapshotLog(disk.getDatabaseDirectory());

        files.save(new DataTree(), new ConcurrentHashMap<>(), /* syncSnap= */ false);

        assertThat(Files.isSameFile(originalFile, snapshot)).isFalse();
        files.close();
        disk.close();
    }
}
