package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.RequestFailedException;
import dev.lattice.archive.cluster.RetryableException;
import dev.lattice.archive.cluster.SequencerConnection;
import dev.lattice.archive.cluster.ShardTask;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** Commits documents through their owners' logs, many to a request, for one thread. */
final class DocumentWriter implements AutoCloseable {
    private static final int TARGET_PART_BYTES = 512 << 10;
    private static final int TARGET_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_PART_COUNT = 512;

    /** Above this sum of all batches, the largest is sent. */
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    private final ClusterAccess cluster;
    private final boolean isCompressing;
    private final Map<String, SequencerConnection> connections = new HashMap<>();
    private final Map<String, Batch> batchesByOwner = new HashMap<>();

    /** The IDs whose owners had the whole document, from an earlier run. */
    private final Set<String> presentIds = new HashSet<>();

    /** The IDs that other documents have. */
    private final Set<String> takenIds = new TreeSet<>();

    private static final class Batch {
        final Map<String, AdminRequest.RestorePart> partsById = new LinkedHashMap<>();
        long byteCount;
    }

    DocumentWriter(ClusterAccess cluster) {
        this.cluster = cluster;
        this.isCompressing =
                Feature.COMPRESSED_VALUES.isEnabledAt(cluster.getConfig().featureLevel());
    }

    /** Writes {@code document} under {@code documentId}. Its last part may wait for {@link #flushBatches}. */
    void writeDocument(String documentId, StoredDocument document) throws IOException, InterruptedException {
        DocumentHead head = document.readHead();
        long nonce = head.nonce();
        List<KeyValue> values = new ArrayList<>();
        // A hold or a freeze must also protect a partial restore from deletion, so the first part repeats the head.
        if (head.hold().isActive() || head.freeze() != null) {
            document.streamValues()
                    .filter(value ->
                            new DocumentValue(documentId, value).decodeHead().isPresent())
                    .findFirst()
                    .ifPresent(values::add);
        }
        long partBytes = 0;
        for (Iterator<KeyValue> iterator = document.streamValues().iterator(); iterator.hasNext(); ) {
            KeyValue value = isCompressing ? StoredDocument.compressValue(iterator.next()) : iterator.next();
            values.add(value);
            partBytes += value.key().length + (long) value.value().length;
            boolean isLast = !iterator.hasNext();
            if (isLast || partBytes >= TARGET_PART_BYTES) {
                String owner = cluster.getOwner(getShard(documentId));
                Batch batch = batchesByOwner.computeIfAbsent(owner, unused -> new Batch());
                byte[] part = new LogRecord.Restoration(documentId, isLast, values).encode();
                batch.partsById.put(documentId, new AdminRequest.RestorePart(nonce, part));
                batch.byteCount += part.length;
                values.clear();
                partBytes = 0;
                // Each part of a document must commit before its next one is appended.
                if (!isLast
                        || batch.byteCount >= TARGET_BATCH_BYTES
                        || batch.partsById.size() == MAX_BATCH_PART_COUNT) {
                    commitBatch(owner);
                } else if (batchesByOwner.values().stream()
                                .mapToLong(each -> each.byteCount)
                                .sum()
                        > MAX_BUFFERED_BYTES) {
                    commitBatch(Collections.max(
                                    batchesByOwner.entrySet(),
                                    Comparator.comparingLong(each -> each.getValue().byteCount))
                            .getKey());
                }
                if (presentIds.contains(documentId) || takenIds.contains(documentId)) {
                    return;
                }
            }
        }
    }

    void flushBatches() throws IOException, InterruptedException {
        for (String owner : List.copyOf(batchesByOwner.keySet())) {
            commitBatch(owner);
        }
    }

    Set<String> getPresentIds() {
        return presentIds;
    }

    Set<String> getTakenIds() {
        return takenIds;
    }

    @Override
    public void close() {
        connections.values().forEach(SequencerConnection::close);
        connections.clear();
    }

    private int getShard(String documentId) {
        return ClusterConfig.getShard(documentId, cluster.getConfig().shardCount());
    }

    private void commitBatch(String owner) throws IOException, InterruptedException {
        Map<String, AdminRequest.RestorePart> partsById =
                Objects.requireNonNull(batchesByOwner.remove(owner)).partsById;
        var isRetry = new AtomicBoolean();
        ShardTask<Boolean> sendBatch = unused -> {
            // An owner with a full backlog would receive the whole batch in vain, so a retry first offers one part.
            if (isRetry.getAndSet(true) && partsById.size() > 1) {
                sendParts(partsById, 1);
            }
            // Some of its shards may have moved.
            while (!partsById.isEmpty()) {
                sendParts(partsById, partsById.size());
            }
            return true;
        };
        cluster.retryTask(sendBatch)
                .processShard(getShard(partsById.keySet().iterator().next()));
    }

    /**
     * Sends parts to the owner of the first, removes those that need no further attempt, and throws a {@link RetryableException}
     * for any other.
     */
    private void sendParts(Map<String, AdminRequest.RestorePart> partsById, int maxPartCount)
            throws InterruptedException {
        int initialCount = partsById.size();
        Map.Entry<String, List<String>> firstGroup = partsById.keySet().stream()
                .limit(maxPartCount)
                .collect(Collectors.groupingBy(
                        documentId -> cluster.getOwner(getShard(documentId)), LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .iterator()
                .next();
        SequencerConnection owner = connections.computeIfAbsent(firstGroup.getKey(), cluster::connectToNode);
        List<String> documentIds = firstGroup.getValue();
        List<ByteReader> answers;
        try {
            answers = owner.sendRequest(new AdminRequest.RestoreParts(
                            documentIds.stream().map(partsById::get).toList()))
                    .readList(ByteReader::readDelimited);
        } catch (RetryableException failure) {
            close();
            throw failure;
        }
        String retryReason = null;
        for (int index = 0; index < answers.size(); index++) {
            String documentId = documentIds.get(index);
            try {
                if (!owner.openResult(answers.get(index), Duration.ZERO).readBoolean()) {
                    presentIds.add(documentId);
                }
            } catch (RetryableException failure) {
                retryReason = failure.getMessage();
                continue;
            } catch (RequestFailedException failure) {
                if (failure.getCode() != ErrorCode.DOCUMENT_EXISTS) {
                    throw failure;
                }
                takenIds.add(documentId);
            }
            partsById.remove(documentId);
        }
        if (retryReason != null) {
            throw new RetryableException(retryReason, Duration.ZERO, partsById.size() < initialCount);
        }
    }
}
