package dev.lattice.archive.cluster;

import dev.lattice.archive.format.ValueFile;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.store.DocumentValue;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a shard's documents from its owner, and from another replica wherever an earlier pass has met a bad block. All
 * values of one document come from one snapshot.
 */
final class ShardReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReader.class);

    private final ClusterAccess cluster;
    private final int shard;
    private final long minIndex;

    /** By the first document ID of each section of the shard, the error of each node that cannot read it. */
    private final NavigableMap<String, Map<String, String>> errorsBySection = new TreeMap<>();

    /** The first IDs of the sections that no replica can read. */
    private final Set<String> lostSections = new TreeSet<>();

    /** The replicas that have failed to open a snapshot. The others are asked first. */
    private final Set<String> failedNodeIds = new TreeSet<>();

    /** The replicas that could not open a snapshot for the whole retry timeout. */
    private final Set<String> unavailableNodeIds = new TreeSet<>();

    ShardReader(ClusterAccess cluster, int shard, long minIndex) {
        this.cluster = cluster;
        this.shard = shard;
        this.minIndex = minIndex;
        errorsBySection.put("", new LinkedHashMap<>());
    }

    /** Visits every document that a replica can read. After a {@link RetryableException}, the next call starts again at the first one. */
    ClusterSource.ShardRead readValues(ValueFile.ValueVisitor visitor) throws IOException, InterruptedException {
        NavigableMap<String, Long> indexesByStartId = new TreeMap<>();
        try {
            for (Map.Entry<String, Map<String, String>> section : errorsBySection.entrySet()) {
                if (lostSections.contains(section.getKey())) {
                    indexesByStartId.put(section.getKey(), minIndex);
                    continue;
                }
                try (SequencerConnection source =
                        cluster.connectToNode(selectSource(section.getKey(), section.getValue()))) {
                    var replica = new ReplicaReader(
                            source, shard, minIndex, section.getKey(), errorsBySection.higherKey(section.getKey()));
                    indexesByStartId.put(section.getKey(), replica.getAppliedIndex());
                    for (DocumentValue value = replica.readNextValue();
                            value != null;
                            value = replica.readNextValue()) {
                        visitor.visitValue(value);
                    }
                }
            }
            return new ClusterSource.ShardRead(indexesByStartId, describeLostSections());
        } catch (UnreadableReplicaException failure) {
            String message = String.valueOf(failure.getMessage());
            LOGGER.warn("{}", message);
            boolean isNewSection = !errorsBySection.containsKey(failure.getDocumentId());
            errorsBySection
                    .computeIfAbsent(failure.getDocumentId(), documentId -> new LinkedHashMap<>())
                    .put(failure.getNodeId(), message);
            throw new RetryableException(message, Duration.ZERO, isNewSection);
        }
    }

    /** Returns one line for each range of document IDs that {@link #readValues} has skipped. */
    private List<String> describeLostSections() {
        return lostSections.stream()
                .map(startId -> {
                    String endId = errorsBySection.higherKey(startId);
                    // A bound that directly follows an ID is that ID with the byte 1 appended.
                    String start = (startId.endsWith("\1") ? "after " : "from ") + quoteBound(startId);
                    String end = endId == null
                            ? ""
                            : (endId.endsWith("\1") ? " through " : " and before ") + quoteBound(endId);
                    return "No replica of shard " + shard + " can read its document IDs " + start + end
                            + (unavailableNodeIds.isEmpty()
                                    ? ""
                                    : "; the unavailable sequencers " + unavailableNodeIds + " may hold them");
                })
                .toList();
    }

    private static String quoteBound(String documentId) {
        return '"' + documentId.replace("\1", "").replaceAll("\\P{Graph}", "?") + '"';
    }

    private String selectSource(String startId, Map<String, String> errorsByNode)
            throws IOException, InterruptedException {
        ShardRecord record = cluster.getRecord(shard);
        if (!errorsByNode.containsKey(record.owner())) {
            return record.owner();
        }
        Optional<String> sourceId = waitForReplica(record.replicas().stream()
                .filter(nodeId -> !errorsByNode.containsKey(nodeId))
                .toList());
        if (sourceId.isPresent()) {
            return sourceId.get();
        }
        String message = String.join("\n", errorsByNode.values());
        splitSection(startId, errorsByNode);
        throw new RetryableException(message, Duration.ZERO, lostSections.contains(startId));
    }

    /** Returns one of {@code nodeIds} that can open a snapshot, or nothing if none could for the retry timeout. */
    private Optional<String> waitForReplica(List<String> nodeIds) throws IOException, InterruptedException {
        List<String> candidateIds = nodeIds.stream()
                .filter(nodeId -> !unavailableNodeIds.contains(nodeId))
                .sorted(Comparator.comparing(failedNodeIds::contains))
                .toList();
        if (candidateIds.isEmpty()) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    cluster.retryTask(unused -> probeReplicas(candidateIds)).processShard(shard));
        } catch (RetryTimeoutException timeout) {
            LOGGER.warn("Continuing shard={} without the unavailable sequencers {}", shard, candidateIds);
            unavailableNodeIds.addAll(candidateIds);
            return Optional.empty();
        }
    }

    private String probeReplicas(List<String> nodeIds) throws InterruptedException {
        Duration waitTime = Duration.ZERO;
        for (String nodeId : nodeIds) {
            try (SequencerConnection source = cluster.connectToNode(nodeId)) {
                return new ReplicaReader(source, shard, minIndex).getNodeId();
            } catch (RetryableException failure) {
                failedNodeIds.add(nodeId);
                waitTime = waitTime.plus(failure.getWaitTime());
            } catch (UnreadableReplicaException failure) {
                failedNodeIds.add(nodeId);
            }
        }
        throw new RetryableException("None of nodeIds=" + nodeIds + " can open a snapshot", waitTime);
    }

    /** Shortens a section on which every available replica has failed, until one of them can read all of it or none any of it. */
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
