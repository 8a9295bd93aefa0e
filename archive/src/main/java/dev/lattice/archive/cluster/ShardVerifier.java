package dev.lattice.archive.cluster;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.store.DocumentAudit;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replicas of one shard. Each has applied a different prefix of the log, so the entries that separate them
 * are applied here, to this process's copy of each document, which makes the comparison exact under load.
 */
public final class ShardVerifier {
    private static final int MAX_PROBLEM_COUNT = 100;

    /** The first problems of a shard, each of which names its document or replica. */
    public record Result(long documentCount, List<String> problems) {}

    private final ClusterAccess cluster;
    private final List<ReplicaReader> replicas = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    private ShardVerifier(ClusterAccess cluster) {
        this.cluster = cluster;
    }

    /** Reports each unreadable replica, and compares the others. */
    public static Result verifyShard(ClusterAccess cluster, int shard, long minIndex)
            throws IOException, InterruptedException {
        Map<String, String> readErrorsByNode = new LinkedHashMap<>();
        while (true) {
            try {
                Result result = cluster.retryTask(
                                unused -> verifyReplicas(cluster, shard, minIndex, readErrorsByNode.keySet()))
                        .processShard(shard);
                return new Result(
                        result.documentCount(),
                        Stream.concat(readErrorsByNode.values().stream(), result.problems().stream())
                                .toList());
            } catch (UnreadableReplicaException failure) {
                readErrorsByNode.put(failure.getNodeId(), failure.getMessage());
            }
        }
    }

    private static Result verifyReplicas(ClusterAccess cluster, int shard, long minIndex, Set<String> skippedNodeIds)
            throws IOException, InterruptedException {
        List<SequencerConnection> connections = cluster.getRecord(shard).replicas().stream()
                .filter(nodeId -> !skippedNodeIds.contains(nodeId))
                .map(cluster::connectToNode)
                .toList();
        if (connections.isEmpty()) {
            return new Result(0, List.of());
        }
        try {
            var verifier = new ShardVerifier(cluster);
            for (SequencerConnection connection : connections) {
                verifier.replicas.add(new ReplicaReader(connection, shard, minIndex));
            }
            return verifier.compareReplicas();
        } finally {
            connections.forEach(SequencerConnection::close);
        }
    }

    private Result compareReplicas() throws IOException, InterruptedException {
        Comparator<ReplicaReader> byPosition = Comparator.comparingLong(ReplicaReader::getAppliedIndex);
        NavigableMap<String, List<LogEntry>> recentEntries = Collections.max(replicas, byPosition)
                .readLog(Collections.min(replicas, byPosition).getAppliedIndex());
        long documentCount = 0;
        for (String documentId = findNextDocumentId(); documentId != null; documentId = findNextDocumentId()) {
            if (compareDocument(documentId, recentEntries.getOrDefault(documentId, List.of()))) {
                cluster.getTasks().countDocument();
                documentCount++;
            }
        }
        return new Result(documentCount, problems);
    }

    private @Nullable String findNextDocumentId() throws InterruptedException {
        String first = null;
        for (ReplicaReader replica : replicas) {
            String documentId = replica.peekDocumentId();
            if (documentId != null && (first == null || documentId.compareTo(first) < 0)) {
                first = documentId;
            }
        }
        return first;
    }

    /** Returns false if the replicas have at most the parts of an unfinished creation under {@code documentId}. */
    private boolean compareDocument(String documentId, List<LogEntry> recentEntries)
            throws IOException, InterruptedException {
        Map<String, DocumentAudit> auditsByNode = new LinkedHashMap<>();
        for (ReplicaReader replica : replicas) {
            try (var spillFile = new SpillFile()) {
                auditDocument(replica, replica.readDocument(documentId, spillFile::storeValue), recentEntries)
                        .ifPresent(audit -> auditsByNode.put(replica.getNodeId(), audit));
            }
        }
        if (auditsByNode.values().stream().anyMatch(audit -> audit.head().isNonceUnknown())) {
            auditsByNode.replaceAll((nodeId, audit) -> audit.keepRebuiltFields());
        }
        Map<DocumentAudit, List<String>> nodesByAudit = new LinkedHashMap<>();
        auditsByNode.forEach((nodeId, audit) ->
                nodesByAudit.computeIfAbsent(audit, key -> new ArrayList<>()).add(nodeId));
        if (nodesByAudit.size() > 1) {
            addProblem(
                    documentId,
                    "replicas differ: "
                            + nodesByAudit.entrySet().stream()
                                    .map(group -> "%s seq=%d history=%.8s values=%.8s"
                                            .formatted(
                                                    group.getValue(),
                                                    group.getKey().head().seq(),
                                                    group.getKey().historyDigest(),
                                                    group.getKey().valuesDigest()))
                                    .collect(Collectors.joining(", ")));
        }
        return nodesByAudit.isEmpty()
                || nodesByAudit.keySet().stream().anyMatch(audit -> audit.head().exists());
    }

    private Optional<DocumentAudit> auditDocument(
            ReplicaReader replica, StoredDocument document, List<LogEntry> recentEntries) {
        try {
            document.applyEntries(recentEntries.stream()
                    .filter(entry -> entry.index() > replica.getAppliedIndex())
                    .toList());
            if (!document.isRestoring()) {
                return Optional.of(DocumentAudit.auditDocument(document));
            }
            addProblem(document.getDocumentId(), "its restore is incomplete on " + replica.getNodeId());
        } catch (MalformedDataException | InvalidDeltaException | StorageException exception) {
            addProblem(document.getDocumentId(), "damaged on " + replica.getNodeId() + ": " + exception.getMessage());
        }
        return Optional.empty();
    }

    private void addProblem(String documentId, String description) {
        if (problems.size() < MAX_PROBLEM_COUNT) {
            problems.add("Document " + documentId + ": " + description);
        }
    }
}
