package dev.lattice.sequencer.document;

import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.ClientKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a document's deduplication table that are in memory. It holds every client that has an unapplied record,
 * so the stored row of any other client is current.
 */
final class ClientTable {
    private static final int HEAP_BYTES_PER_CLIENT = 400;
    private static final long MAX_BRIDGE_BYTES = 64 << 20;

    /** Under this size, rows stay for as long as the document, so that a typist's pause does not cost a read. */
    private static final int RETAINED_CLIENT_COUNT = 64;

    private final Map<ClientKey, ClientState> clients = new HashMap<>();
    private long bridgeBytes;

    @Nullable
    ClientState getClient(ClientKey key) {
        return clients.get(key);
    }

    ClientState addClient(ClientKey key) {
        var client = new ClientState();
        clients.put(key, client);
        return client;
    }

    void removeClient(ClientKey key) {
        clients.remove(key);
    }

    /** Replaces the bridge of {@code client}. Over the memory limit it keeps none, which costs that client a resend. */
    void setBridge(ClientState client, @Nullable Bridge bridge) {
        bridgeBytes -= estimateBridgeBytes(client.bridge);
        client.bridge = bridgeBytes + estimateBridgeBytes(bridge) > MAX_BRIDGE_BYTES ? null : bridge;
        bridgeBytes += estimateBridgeBytes(client.bridge);
    }

    long estimateHeapBytes() {
        return (long) clients.size() * HEAP_BYTES_PER_CLIENT + bridgeBytes;
    }

    /** Drops the bridges that can no longer be used, and stored rows that were last used before {@code cutoffNanos}. */
    void removeUnusedState(DocumentLog log, RecentEntries recentEntries, long cutoffNanos) {
        for (var iterator = clients.values().iterator(); iterator.hasNext(); ) {
            ClientState client = iterator.next();
            if (client.bridge != null && !recentEntries.containsEntriesAfter(client.bridge.baseSeq())) {
                setBridge(client, null);
            }
            if (clients.size() > RETAINED_CLIENT_COUNT
                    && client.record != null
                    && client.lastUsedAtNanos < cutoffNanos
                    && log.isApplied(client.recordPosition)) {
                setBridge(client, null);
                iterator.remove();
            }
        }
    }

    private static long estimateBridgeBytes(@Nullable Bridge bridge) {
        return bridge == null ? 0 : bridge.estimateHeapBytes();
    }
}
