package dev.lattice.protocol.cluster;

import dev.lattice.protocol.FeatureLevel;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * The settings of a cluster, of which only the feature level changes after creation. Written after every {@link ShardRecord}, so its presence means that the
 * cluster exists.
 *
 * @param clusterId random and positive; a restore from backup creates a cluster with another one
 * @param featureLevel see {@link FeatureLevel}; releases of the initial level store none
 */
public record ClusterConfig(long clusterId, int shardCount, int featureLevel) {
    /** The only key of {@link MetadataTable#CLUSTER}. */
    public static final String KEY = "config";

    public static final int MAX_SHARD_COUNT = 8_192;

    public ClusterConfig {
        featureLevel = Math.max(featureLevel, FeatureLevel.INITIAL);
    }

    /** The settings of a new cluster, which starts at the highest feature level. */
    public ClusterConfig(long clusterId, int shardCount) {
        this(clusterId, shardCount, FeatureLevel.HIGHEST);
    }

    public ClusterConfig withFeatureLevel(int level) {
        return new ClusterConfig(clusterId, shardCount, level);
    }

    /** Returns the shard whose hash range holds {@code documentId}. Stored data depends on this function. */
    public static int getShard(String documentId, int shardCount) {
        var checksum = new CRC32C();
        checksum.update(documentId.getBytes(StandardCharsets.UTF_8));
        // A CRC is linear; the multiplication spreads similar IDs over the high bits.
        long hash = (checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32;
        return (int) ((hash * shardCount) >>> 32);
    }
}
