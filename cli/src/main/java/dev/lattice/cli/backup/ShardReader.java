package dev.lattice.cli.backup;

import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.sequencer.store.DocumentValue;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

    /** The first IDs of the sections that no replica can read. */
    private final Set<String> lostSections = new TreeSet<>();

    ShardReader(ClusterAccess cluster, int shard, long minIndex) {
        this.cluster = cluster;
        this.shard = shard;
        this.minIndex = minIndex;
        errorsBySection.put("", new LinkedHashMap<>());
    }

    /** Visits every document that a replica can read. After a {@link RetryableException}, the next call starts again at the first one. */
    void readValues(ShardFile.ValueVisitor visitor) throws IOException, InterruptedException {
        try {
            for (Map.Entry<String, Map<String, String>> section : errorsBySection.entrySet()) {
                if (lostSections.contains(section.getKey())) {
                    continue;
                }
                try (SequencerConnection source =
                        cluster.connectToNode(selectSource(section.getKey(), section.getValue()))) {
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

    /** Returns one line for each range of document IDs that {@link #readValues} has skipped. */
    List<String> describeLostSections() {
        return lostSections.stream()
                .map(startId -> {
                    String endId = errorsBySection.higherKey(startId);
                    // A bound that directly follows an ID is that ID with the byte 1 appended.
                    String start = (startId.endsWith("\1") ? "after " : "from ") + quoteBound(startId);
                    String end = endId == null
                            ? ""
                            : (endId.endsWith("\1") ? " through " : " and before ") + quoteBound(endId);
                    return "No replica of shard " + shard + " can read its document IDs " + start + end;
                })
                .toList();
    }

    private static String quoteBound(String documentId) {
        return '"' + documentId.replace("\1", "").replaceAll("\\P{Graph}", "?") + '"';
    }

    private String selectSource(String startId, Map<String, String> errorsByNode) throws InterruptedException {
        ShardRecord record = cluster.getRecord(shard);
        Optional<String> sourceId = Stream.concat(Stream.of(record.owner()), record.replicas().stream())
                .filter(nodeId -> !errorsByNode.containsKey(nodeId))
                .findFirst();
        if (sourceId.isPresent()) {
            return sourceId.get();
        }
        String message = String.join("\n", errorsByNode.values());
        splitSection(startId, errorsByNode);
        throw new RetryableException(message);
    }

    /** Shortens a section on which every replica has failed, until one of them can read all of it or none any of it. */
    private void splitSection(String startId, Map<String, String> errorsByNode) throws InterruptedException {
        for (String nodeId : List.copyOf(errorsByNode.keySet())) {
            List<String> bounds;
            try (SequencerConnection source = cluster.connectToNode(nodeId)) {
                bounds = new ReplicaReader(source, shard, minIndex, startId, errorsBySection.higherKey(startId))
                        .locateDamage();
            }
            bounds.forEach(bound -> errorsBySection.putIfAbsent(bound, new LinkedHashMap<>()));
            if (bounds.isEmpty() || bounds.get(0).compareTo(startId) > 0) {
                errorsByNode.remove(nodeId);
                return;
            }
        }
        lostSections.add(startId);
    }
}
