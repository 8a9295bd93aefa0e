package dev.lattice.cli.backup;

import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.sequencer.store.DocumentValue;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reads a shard's documents from its owner, and from another replica wherever an earlier pass has met a bad block. All
 * values of one document come from one snapshot.
 */
final class ShardReader {
    private final ClusterAccess cluster;
    private final int shard;
    private final long minIndex;

    /** By the first document ID of each section of the shard, the error of each node that cannot read it. */
    private final NavigableMap<String, Map<String, String>> errorsBySection = new TreeMap<>();

    ShardReader(ClusterAccess cluster, int shard, long minIndex) {
        this.cluster = cluster;
        this.shard = shard;
        this.minIndex = minIndex;
        errorsBySection.put("", new LinkedHashMap<>());
    }

    /** Visits every value. After a {@link RetryableException}, the next call starts again at the first one. */
    void readValues(ShardFile.ValueVisitor visitor) throws IOException, InterruptedException {
        try {
            for (Map.Entry<String, Map<String, String>> section : errorsBySection.entrySet()) {
                try (SequencerConnection source = cluster.connectToNode(selectSource(section.getValue()))) {
                    var replica = new ReplicaReader(
                            source, shard, minIndex, section.getKey(), errorsBySection.higherKey(section.getKey()));
                    for (DocumentValue value = replica.readNextValue();
                            value != null;
                            value = replica.readNextValue()) {
                        visitor.visitValue(value);
                    }
                }
            }
        } catch (UnreadableReplicaException failure) {
            String message = String.valueOf(failure.getMessage());
            System.err.println(message);
            errorsBySection
                    .computeIfAbsent(failure.getDocumentId(), documentId -> new LinkedHashMap<>())
                    .put(failure.getNodeId(), message);
            throw new RetryableException(message);
        }
    }

    private String selectSource(Map<String, String> errorsByNode) {
        ShardRecord record = cluster.getRecord(shard);
        return Stream.concat(Stream.of(record.owner()), record.replicas().stream())
                .filter(nodeId -> !errorsByNode.containsKey(nodeId))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(String.join("\n", errorsByNode.values())));
    }
}
