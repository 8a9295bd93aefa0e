package dev.lattice.cli.backup;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.store.LogRecord;
import dev.lattice.sequencer.store.StoredDocument;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Commits documents through their owners' logs, for one thread. */
final class DocumentRestorer implements AutoCloseable {
    private final ClusterAccess cluster;
    private final int shardCount;
    private final Map<String, SequencerConnection> connections = new HashMap<>();

    DocumentRestorer(ClusterAccess cluster, int shardCount) {
        this.cluster = cluster;
        this.shardCount = shardCount;
    }

    void restoreDocument(StoredDocument document) throws IOException, InterruptedException {
        long nonce = document.readHead().nonce();
        int shard = ClusterConfig.getShard(document.getDocumentId(), shardCount);
        for (LogRecord.Restoration part : document.splitIntoParts()) {
            var request = new AdminRequest.RestorePart(nonce, part.encode());
            boolean appended = cluster.retryTask(retriedShard -> sendPart(retriedShard, request))
                    .processShard(shard);
            if (!appended) {
                break;
            }
        }
        cluster.countDocument();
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
        }
    }
}
