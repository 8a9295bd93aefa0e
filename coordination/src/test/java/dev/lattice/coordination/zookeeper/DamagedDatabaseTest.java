package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedDatabaseTest {
    @TempDir
    Path directory;

    @Test
    void logWithHoleCountsAsEmpty() throws IOException {
        try (MemberDisk disk = writeTwoEpochs()) {
            Path versionDirectory = disk.getDatabaseDirectory().resolve("version-2");
            // A follower that needs no copy starts an epoch without a snapshot.
            try (Stream<Path> paths = Files.list(versionDirectory)) {
                for (Path path : paths.toList()) {
                    if (path.getFileName().toString().matches("snapshot\\.[^0].*")) {
                        Files.delete(path);
                    }
                }
            }
            assertThat(disk.recoverDatabase()).isNotNull();

            Path logFile = versionDirectory.resolve("log.100000001");
            byte[] bytes = Files.readAllBytes(logFile);
            int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("/first");
            Arrays.fill(bytes, offset, offset + 4096, (byte) 0);
            Files.write(logFile, bytes);

            assertThat(disk.recoverDatabase()).isNull();
        }
    }

    @Test
    void damagedNewestSnapshotCountsAsEmptyButUnfinishedOneDoesNot() throws IOException {
        try (MemberDisk disk = writeTwoEpochs()) {
            ShardRecordRewriter.startNewGenerations(disk.getDatabaseDirectory(), 2, 0);
            long zxid = Objects.requireNonNull(disk.recoverDatabase()).lastZxid();
            Path versionDirectory = disk.getDatabaseDirectory().resolve("version-2");

            Files.writeString(versionDirectory.resolve("snapshot.%x.tmp".formatted(zxid + 1)), "unfinished");
            assertThat(disk.recoverDatabase()).isNotNull();

            Files.writeString(versionDirectory.resolve("snapshot.%x".formatted(zxid)), "not a snapshot");
            assertThat(disk.recoverDatabase()).isNull();
        }
    }

    /** core-1: ZooKeeper does not start with such a file, so the member must not be chosen as a voter. */
    @Test
    void damagedAcceptedEpochCountsAsEmptyButMissingOneDoesNot() throws IOException {
        try (MemberDisk disk = writeTwoEpochs()) {
            Path file = disk.getDatabaseDirectory().resolve("version-2/acceptedEpoch");
            for (String content : new String[] {"", "\0", "x", "1"}) {
                Files.writeString(file, content);
                assertThat(disk.recoverDatabase()).as("content=%s", content).isNull();
            }

            Files.delete(file);
            assertThat(disk.recoverDatabase()).isNotNull();
        }
    }

    private MemberDisk writeTwoEpochs() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            ensemble.writeNode("first");
            ensemble.stopMembers(0);
            ensemble.startMembers(0);
            ensemble.waitUntilReady();
            ensemble.writeNode("second");
            ensemble.stopMembers(0);
            return new MemberDisk(ensemble.getDataDirectory(0));
        }
    }
}
