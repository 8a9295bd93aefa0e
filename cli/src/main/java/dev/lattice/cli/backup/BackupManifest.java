package dev.lattice.cli.backup;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/**
 * Describes a backup directory. It is written last, so its presence means that the backup is complete.
 *
 * @param formatVersion also gives the feature level that the stored values need; see {@link #getFormatVersion}
 * @param startedAt the backup holds every edit that was acknowledged before this time
 * @param revocations with their requesters from format 3 on
 * @param shards the file of each shard, in order
 */
record BackupManifest(
        int formatVersion,
        String backupId,
        long clusterId,
        String startedAt,
        List<StoredRevocation> revocations,
        List<ShardFile.Summary> shards) {
    private static final int FORMAT_VERSION = getFormatVersion(FeatureLevel.HIGHEST);

    private static final String FILE_NAME = "manifest.json";
    private static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";
    private static final String CHECKSUM_FILE_NAME = "manifest.sha256";
    private static final String OMISSIONS_FILE_NAME = "omitted.txt";
    private static final ObjectMapper JSON =
            new ObjectMapper().addMixIn(StoredRevocation.class, RevocationFormat.class);

    /** Release 0.3.0 refuses a manifest with an unknown property. */
    @JsonIgnoreProperties("requestIds")
    interface RevocationFormat {
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        String requester();
    }

    /** Format 1 holds values up to feature level 2, format 2 up to level 3, and each later level has its own format. */
    static int getFormatVersion(int featureLevel) {
        return Math.max(2, featureLevel - 1);
    }

    int getRequiredFeatureLevel() {
        return formatVersion + 1;
    }

    /** Creates {@code directory} or takes an empty one. The manifest's temporary file excludes any concurrent backup. */
    static void reserveDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path temporaryFile = directory.resolve(TEMPORARY_FILE_NAME);
        try {
            Files.createFile(temporaryFile);
        } catch (FileAlreadyExistsException exception) {
            throw new IllegalArgumentException(directory + " is not empty: another backup has begun there", exception);
        }
        try (Stream<Path> files = Files.list(directory)) {
            if (files.count() > 1) {
                Files.delete(temporaryFile);
                throw new IllegalArgumentException(directory + " is not empty");
            }
        }
    }

    static BackupManifest readManifest(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new IllegalArgumentException(file + " does not exist, so " + directory + " is not a complete backup");
        }
        // Releases through 0.3.0 wrote no checksum.
        Path checksumFile = directory.resolve(CHECKSUM_FILE_NAME);
        if (Files.exists(checksumFile)
                && !Files.readString(checksumFile, StandardCharsets.ISO_8859_1).equals(ShardFile.computeSha256(file))) {
            throw new IllegalArgumentException(file + " is damaged: its SHA-256 differs from " + checksumFile);
        }
        JsonNode manifest = JSON.readTree(file.toFile());
        int version = manifest.path("formatVersion").asInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    file + " has formatVersion=" + version + ", but this release reads 1 to " + FORMAT_VERSION);
        }
        return JSON.treeToValue(manifest, BackupManifest.class);
    }

    /** Records the ranges of document IDs that the backup lacks. Call it before {@link #writeManifest}. */
    static void writeOmissions(Path directory, List<String> descriptions) throws IOException {
        if (!descriptions.isEmpty()) {
            FileOperations.syncPath(Files.write(directory.resolve(OMISSIONS_FILE_NAME), descriptions));
        }
    }

    static void requireNoOmission(Path directory) throws IOException {
        Path file = directory.resolve(OMISSIONS_FILE_NAME);
        if (Files.exists(file)) {
            throw new IllegalStateException("The backup has every document but those that " + file + " lists:\n"
                    + Files.readString(file).strip());
        }
    }

    void writeManifest(Path directory) throws IOException {
        Path temporaryFile = directory.resolve(TEMPORARY_FILE_NAME);
        JSON.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
        FileOperations.syncPath(temporaryFile);
        FileOperations.syncPath(
                Files.writeString(directory.resolve(CHECKSUM_FILE_NAME), ShardFile.computeSha256(temporaryFile)));
        FileOperations.syncPath(directory);
        Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(directory);
    }

    long countDocuments() {
        return shards.stream().mapToLong(ShardFile.Summary::documentCount).sum();
    }
}
