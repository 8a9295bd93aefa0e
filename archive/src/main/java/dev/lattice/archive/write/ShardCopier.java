package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.cluster.ReplicaReader;
import dev.lattice.archive.format.LaterChanges;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Copies one shard into files of bounded size. It keeps unfinished creations and restores, which the log may complete. */
final class ShardCopier implements ClusterSource.ValueSink {
    private static final int TARGET_FILE_BYTES = 2 << 20;

    private final ObjectStore store;
    private final String keyPrefix;
    private final Runnable onDocumentCopied;
    private final FileSequence values = new FileSequence();
    private final FileSequence heads = new FileSequence();
    private final List<String> omissions = new ArrayList<>();

    /** Never reset, since a write of an earlier attempt may still take effect. */
    private int fileCount;

    private long documentCount;
    private long valueBytes;
    private String documentId = "";
    private boolean hasHead;
    private boolean isUnfinished;

    private ShardCopier(ObjectStore store, String keyPrefix, Runnable onDocumentCopied) {
        this.store = store;
        this.keyPrefix = keyPrefix;
        this.onDocumentCopied = onDocumentCopied;
    }

    /** The destination of one base copy. The keys of its files start with {@code keyPrefix}. */
    record Target(ObjectStore store, String keyPrefix, LongSupplier millisClock, Runnable onDocumentCopied) {
        /** Copies a state of {@code shard} that reflects at least {@code cursor}. */
        ShardCopy copyShard(ClusterSource cluster, int shard, ShardCursor cursor)
                throws IOException, InterruptedException {
            var copier = new ShardCopier(
                    store, keyPrefix + String.format(Locale.ROOT, "shard-%04d-", shard), onDocumentCopied);
            ClusterSource.ShardRead read = cluster.readShard(shard, cursor.index(), copier);
            copier.finishDocument();
            copier.omissions.addAll(read.omissions());
            return new ShardCopy(
                    shard,
                    cursor,
                    millisClock.getAsLong(),
                    read.indexesByStartId(),
                    copier.documentCount,
                    copier.valueBytes,
                    copier.values.flushRecords(),
                    copier.heads.flushRecords(),
                    copier.omissions);
        }
    }

    @Override
    public void startAttempt() {
        values.clear();
        heads.clear();
        omissions.clear();
        documentCount = 0;
        valueBytes = 0;
        documentId = "";
    }

    @Override
    public void visitValue(DocumentValue value) throws IOException {
        if (!value.documentId().equals(documentId)) {
            finishDocument();
            documentId = value.documentId();
            hasHead = false;
            isUnfinished = ReplicaReader.startsUnfinishedCreation(value);
        }
        isUnfinished |= value.isRestoringMarker();
        Optional<DocumentHead> head = value.decodeHead();
        hasHead |= head.isPresent();
        if (head.isPresent() && LaterChanges.isRelevant(head.get())) {
            heads.addValue(value);
        }
        values.addValue(value);
        valueBytes += value.countBytes();
    }

    private void finishDocument() {
        if (documentId.isEmpty() || isUnfinished) {
            return;
        }
        if (hasHead) {
            documentCount++;
            onDocumentCopied.run();
        } else {
            omissions.add("Cannot copy document " + documentId + ": it has no head; run 'lattice admin verify'");
        }
    }

    private final class FileSequence {
        private final ByteWriter records = new ByteWriter();
        private final List<ValueFile> files = new ArrayList<>();

        void addValue(DocumentValue value) throws IOException {
            ValueFile.writeRecord(records, value);
            if (records.size() >= TARGET_FILE_BYTES) {
                flushRecords();
            }
        }

        /** Returns all files so far. */
        List<ValueFile> flushRecords() throws IOException {
            if (records.size() > 0) {
                files.add(ValueFile.writeFile(store, keyPrefix + fileCount++ + ".zst", records));
            }
            return files;
        }

        void clear() {
            records.clear();
            files.clear();
        }
    }
}
