package dev.lattice.archive.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.StoredRevocation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Describes a base copy: all shards in a backup, or some in an archive. It is written last, so its presence means that
 * the copy is complete.
 *
 * @param featureLevel the level that the stored values need
 * @param startedAt a backup holds every edit that was acknowledged before this time
 * @param firstSequence the first segment that its archiver wrote after the copy began, or 0 in a backup
 */
public record BaseManifest(
        int formatVersion,
        String backupId,
        long clusterId,
        int shardCount,
        int featureLevel,
        String startedAt,
        long firstSequence,
        List<StoredRevocation> revocations,
        List<ShardCopy> shards) {
    public static final int FORMAT_VERSION = 4;
    public static final String KEY = "manifest.json";
    public static final String CHECKSUM_KEY = "manifest.sha256";

    /** A backup repeats its omissions in this file. Up to format 3, only this file has them. */
    public static final String OMISSIONS_KEY = "omitted.txt";

    /** A backup lists the URLs of its cluster's archives in this file, if it has any. */
    public static final String ARCHIVES_KEY = "archives.txt";

    private static final ObjectMapper JSON =
            JsonMapper.builder().disable(MapperFeature.AUTO_DETECT_IS_GETTERS).build();

    /** Formats 1 to 3, each of which holds values up to the feature level that follows its number. */
    private record GzipManifest(
            int formatVersion,
            String backupId,
            long clusterId,
            String startedAt,
            List<StoredRevocation> revocations,
            List<GzipShard> shards) {}

    private record GzipShard(long documentCount, long byteCount, String sha256) {}

    /** Throws a {@link DamagedObjectException} if the manifest in {@code store} is missing or damaged. */
    public static BaseManifest readManifest(ObjectStore store) throws IOException {
        return DamagedObjectException.confirmDamage(() -> readOnce(store));
    }

    private static BaseManifest readOnce(ObjectStore store) throws IOException {
        byte[] content =
                store.readObject(KEY).orElseThrow(() -> new DamagedObjectException(store, KEY, "it does not exist"));
        Optional<byte[]> checksum = store.readObject(CHECKSUM_KEY);
        if (checksum.isPresent() && !Arrays.equals(checksum.get(), computeChecksum(content))) {
            throw new DamagedObjectException(store, KEY, "its SHA-256 differs from " + CHECKSUM_KEY);
        }
        JsonNode manifest;
        try {
            manifest = JSON.readTree(content);
        } catch (JsonProcessingException exception) {
            throw new DamagedObjectException(store, KEY, "it is not JSON");
        }
        if (!manifest.has("formatVersion")) {
            throw new DamagedObjectException(store, KEY, "it has no formatVersion");
        }
        int version = manifest.path("formatVersion").asInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException("%s has formatVersion=%d, but this release reads 1 to %d"
                    .formatted(store.getLocation(KEY), version, FORMAT_VERSION));
        }
        if (version < FORMAT_VERSION) {
            return convertManifest(JSON.treeToValue(manifest, GzipManifest.class), store);
        }
        // Releases through 0.3.0 wrote no checksum.
        if (checksum.isEmpty()) {
            throw new DamagedObjectException(store, CHECKSUM_KEY, "it does not exist");
        }
        return JSON.treeToValue(manifest, BaseManifest.class);
    }

    public void writeManifest(ObjectStore store) throws IOException {
        byte[] content = JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
        store.writeObject(CHECKSUM_KEY, computeChecksum(content));
        store.writeObject(KEY, content);
    }

    private static byte[] computeChecksum(byte[] content) throws IOException {
        return ValueFile.computeSha256(new ByteArrayInputStream(content)).getBytes(StandardCharsets.US_ASCII);
    }

    private static BaseManifest convertManifest(GzipManifest manifest, ObjectStore store) throws IOException {
        List<String> omissions = new String(store.readObject(OMISSIONS_KEY).orElse(new byte[0]), StandardCharsets.UTF_8)
                .lines()
                .toList();
        long startedMillis = Instant.parse(manifest.startedAt()).toEpochMilli();
        List<ShardCopy> copies = new ArrayList<>();
        for (GzipShard shard : manifest.shards()) {
            String key = String.format(Locale.ROOT, "shard-%04d.gz", copies.size());
            copies.add(new ShardCopy(
                    copies.size(),
                    new ShardCursor(0, 0, 0, 0, startedMillis, 0),
                    startedMillis,
                    new TreeMap<>(Map.of("", 0L)),
                    shard.documentCount(),
                    0,
                    List.of(new ValueFile(key, shard.byteCount(), shard.sha256())),
                    List.of(),
                    copies.isEmpty() ? omissions : List.of()));
        }
        return new BaseManifest(
                manifest.formatVersion(),
                manifest.backupId(),
                manifest.clusterId(),
                copies.size(),
                manifest.formatVersion() + 1,
                manifest.startedAt(),
                0,
                manifest.revocations(),
                copies);
    }
}
