package dev.lattice.sequencer.store;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What all replicas of a document share at one log position, although their history chunks and snapshots differ.
 *
 * @param historyDigest covers the decoded entries
 * @param valuesDigest covers the values that are equal byte for byte, such as the deduplication table
 */
public record DocumentAudit(DocumentHead head, String historyDigest, String valuesDigest) {
    /**
     * Replays the whole history of {@code document}.
     *
     * @throws MalformedDataException if a value does not decode, an entry is missing, or a snapshot differs from the replay
     * @throws dev.lattice.ot.InvalidDeltaException if an entry does not apply
     */
    public static DocumentAudit auditDocument(StoredDocument document) {
        DocumentHead head = document.readHead();
        if (head.stopped()) {
            throw new MalformedDataException("The document is stopped after seq=" + head.seq()
                    + ", at a record that the replica could not interpret");
        }
        var replay = new Replay(document);
        if (!head.deleted()) {
            document.createReader().visitEntries(0, head.seq(), replay);
        } else if (document.listValues().size() > 1) {
            throw new MalformedDataException("The document is deleted, but has values besides its tombstone");
        }
        if (!replay.snapshots.isEmpty()) {
            throw new MalformedDataException(
                    "The snapshot at seq=" + replay.snapshots.firstKey() + " is not in the history");
        }
        MessageDigest valuesDigest = Sha256.createDigest();
        document.listValues().stream()
                .filter(value -> !DocumentKeys.isReplicaSpecific(value.key()))
                .<Encodable>map(value -> writer -> StoredDocument.writeValue(writer, value))
                .forEach(value -> valuesDigest.update(value.toBytes()));
        return new DocumentAudit(
                head,
                HexFormat.of().formatHex(replay.digest.digest()),
                HexFormat.of().formatHex(valuesDigest.digest()));
    }

    private static final class Replay implements DocumentReader.EntryVisitor {
        final NavigableMap<Long, byte[]> snapshots = new TreeMap<>();
        final MessageDigest digest = Sha256.createDigest();
        private @Nullable BufferedDocument content;

        Replay(StoredDocument document) {
            var keys = new DocumentKeys(StoredDocument.SHARD, document.getDocumentId());
            document.scanRange(keys.createSnapshotKey(0), keys.createSnapshotKey(Long.MAX_VALUE), this::addSnapshot);
        }

        @Override
        public boolean visitEntry(long seq, Entry entry) {
            digest.update(entry.toBytes());
            Delta delta = DeltaCodec.decode(entry.delta());
            if (content == null) {
                content = new BufferedDocument(Document.fromContent(delta));
            } else {
                content.applyAccepted(delta);
            }
            byte[] snapshot = snapshots.remove(seq);
            if (snapshot != null
                    && !SnapshotCodec.decode(snapshot)
                            .toDelta()
                            .equals(content.createSnapshot().toDelta())) {
                throw new MalformedDataException(
                        "The snapshot at seq=" + seq + " differs from a replay of the history");
            }
            return true;
        }

        private boolean addSnapshot(KeyValue snapshot) {
            snapshots.put(DocumentKeys.parseSeq(snapshot.key()), snapshot.value());
            return true;
        }
    }
}
