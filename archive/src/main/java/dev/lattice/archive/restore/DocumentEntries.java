package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Groups a shard's entries by document, in bounded memory. */
final class DocumentEntries implements AutoCloseable {
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** A snapshot is written only at the end of a batch, so these limits give about as many as a replica has. */
    private static final int MAX_BATCH_ENTRY_COUNT = 1024;

    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final SpillFile spillFile = new SpillFile();
    private final NavigableMap<String, List<Supplier<byte[]>>> blocksById = new TreeMap<>();
    private final Map<String, ByteWriter> buffersById = new HashMap<>();
    private long bufferedBytes;

    void addDocumentId(String documentId) {
        blocksById.computeIfAbsent(documentId, unused -> new ArrayList<>(0));
    }

    void addEntry(String documentId, LogEntry entry) {
        ByteWriter buffer = buffersById.computeIfAbsent(documentId, unused -> {
            addDocumentId(documentId);
            return new ByteWriter();
        });
        LogPage.writeEntry(buffer, entry);
        bufferedBytes += entry.payload().length;
        if (bufferedBytes >= MAX_BUFFERED_BYTES) {
            buffersById.forEach((id, entries) ->
                    Objects.requireNonNull(blocksById.get(id)).add(spillFile.storeValue(entries.toByteArray())));
            buffersById.clear();
            bufferedBytes = 0;
        }
    }

    /** Returns the lowest ID that {@link #applyEntries} has not received, or null. */
    @Nullable
    String peekDocumentId() {
        return blocksById.isEmpty() ? null : blocksById.firstKey();
    }

    /** Applies and removes the entries of {@code document}. */
    void applyEntries(StoredDocument document) {
        List<Supplier<byte[]>> blocks = blocksById.remove(document.getDocumentId());
        ByteWriter buffer = buffersById.remove(document.getDocumentId());
        if (blocks == null) {
            return;
        }
        if (buffer != null) {
            blocks.add(buffer::toByteArray);
        }
        List<LogEntry> batch = new ArrayList<>();
        long[] batchBytes = {0};
        for (Supplier<byte[]> block : blocks) {
            LogPage.visitEntries(block.get(), entry -> {
                batch.add(entry);
                batchBytes[0] += entry.payload().length;
                if (batch.size() == MAX_BATCH_ENTRY_COUNT || batchBytes[0] >= MAX_BATCH_BYTES) {
                    document.applyEntries(batch);
                    batch.clear();
                    batchBytes[0] = 0;
                }
            });
        }
        document.applyEntries(batch);
    }

    @Override
    public void close() throws IOException {
        spillFile.close();
    }
}
