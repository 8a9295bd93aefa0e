package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SequencerDiskTest {
    @TempDir
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void crashMarkerIsDeletedOnlyOnceItsClusterDirectoryIsGone() throws IOException {
        Path clusterDirectory = directory.toRealPath().resolve("cluster");
        Path replicaDirectory = Files.createDirectories(clusterDirectory.resolve("sequencer-1/replicas"));
        Path marker = Files.createFile(CrashMarkerFiles.prepareMarkerFile(replicaDirectory));

        FileOperations.deleteTree(clusterDirectory.resolve("sequencer-1"));
        CrashMarkerFiles.deleteOrphanedMarkers();
        assertThat(marker).exists();

        FileOperations.deleteTree(clusterDirectory);
        CrashMarkerFiles.deleteOrphanedMarkers();
        assertThat(marker).doesNotExist();
        assertThat(Files.isSymbolicLink(Path.of(marker + ".directory"))).isFalse();
    }
}
