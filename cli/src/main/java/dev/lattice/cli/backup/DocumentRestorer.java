package dev.lattice.cli.backup;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.store.LogRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Commits documents through their owners' logs, for one thread. */
final class DocumentRestorer implements AutoCloseable {
    private static final int TARGET_PART_BYTES = 512 << 10;

    private final ClusterAccess cluster;
    private final int shardCount;
    private final Map<String, SequencerConnection> connections = new HashMap<>();
    private final List<KeyValue> partValues = new ArrayList<>();
    private final List<String> skippedIds = new ArrayList<>();
    private long partBytes;
    private String documentId = "";
    private long nonce;

    /** Whether the owner already has the whole document, from an earlier run. */
    private boolean isRestored;

    DocumentRestorer(ClusterAccess cluster, int shardCount) {
        this.cluster = cluster;
        this.shardCount = shardCount;
    }

    /** Returns the IDs that it has skipped because other documents have them. */
    List<String> restoreFile(ShardFile file) throws IOException, InterruptedException {
        // A document's first part needs its nonce, which follows its history.
        var nonces = new ArrayDeque<Long>();
        file.readValues(value -> value.decodeHead().ifPresent(head -> nonces.add(head.nonce())));
        file.readValues(value -> {
            if (!value.documentId().equals(documentId)) {
                commitPart(true);
                documentId = value.documentId();
                nonce = nonces.remove();
                isRestored = false;
                cluster.countDocument();
            } else if (partBytes >= TARGET_PART_BYTES) {
                commitPart(false);
            }
            partValues.add(value.value());
            partBytes += value.countBytes();
        });
        commitPart(true);
        return skippedIds;
    }

    /** Each part must commit before the next is appended. */
    private void commitPart(boolean isLast) throws IOException, InterruptedException {
        if (!isRestored && !partValues.isEmpty()) {
            var request = new AdminRequest.RestorePart(
                    nonce, new LogRecord.Restoration(documentId, isLast, partValues).encode());
            isRestored = !cluster.retryTask(shard -> sendPart(shard, request))
                    .processShard(ClusterConfig.getShard(documentId, shardCount));
        }
        partValues.clear();
        partBytes = 0;
    }

    @Override
    public void close() {
        connections.values().forEach(SequencerConnection::close);
        connections.clear();
    }

    private boolean sendPart(int shard, AdminRequest.RestorePart request) throws InterruptedException {
        try {
            return connections
                    .computeIfAbsent(cluster.getRecord(shard).owner(), cluster::connectToNode)
                    .sendRequest(request)
                    .readBoolean();
        } catch (RetryableException failure) {
            close();
            throw failure;
        } catch (RequestFailedException failure) {
            if (failure.getCode() != ErrorCode.DOCUMENT_EXISTS) {
                throw failure;
            }
            skippedIds.add(documentId);
            return false;
        }
    }
}
