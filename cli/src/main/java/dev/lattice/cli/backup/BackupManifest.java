package dev.lattice.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Describes a backup directory. It is written last, so its presence means that the backup is complete.
 *
 * @param startedAt the backup holds every edit that was acknowledged before this time
 * @param shards the file of each shard, in order
 */
record BackupManifest(
        int formatVersion,
        String backupId,
        long clusterId,
        String startedAt,
        List<Revocation> revocations,
        List<ShardFile.Summary> shards) {
    static final int FORMAT_VERSION = 2;

    private static final String FILE_NAME = "manifest.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    static BackupManifest readManifest(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new IllegalArgumentException(file + " does not exist, so " + directory + " is not a complete backup");
        }
        JsonNode manifest = JSON.readTree(file.toFile());
        int version = manifest.path("formatVersion").asInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    file + " has formatVersion=" + version + ", but this release reads 1 to " + FORMAT_VERSION);
        }
        return JSON.treeToValue(manifest, BackupManifest.class);
    }

    void writeManifest(Path directory) throws IOException {
        Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
        JSON.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
        FileOperations.syncPath(temporaryFile);
        FileOperations.syncPath(directory);
        Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(directory);
    }

    long countDocuments() {
        return shards.stream().mapToLong(ShardFile.Summary::documentCount).sum();
    }
}
