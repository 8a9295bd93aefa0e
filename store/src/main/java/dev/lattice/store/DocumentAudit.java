package dev.lattice.store;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.TreeSet;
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
            document.createReader().visitEdits(0, head.seq(), replay);
        } else if (document.streamValues().count() > 1) {
            throw new MalformedDataException("The document is deleted, but has values besides its tombstone");
        }
        var keys = new DocumentKeys(StoredDocument.SHARD, document.getDocumentId());
        if (document.findLast(keys.createHistoryKey(head.seq() + 1), keys.createHistoryKey(Long.MAX_VALUE)) != null) {
            throw new MalformedDataException("The history continues after the head's seq=" + head.seq());
        }
        if (!replay.snapshotSeqs.isEmpty()) {
            throw new MalformedDataException(
                    "The snapshot at seq=" + replay.snapshotSeqs.first() + " is not in the history");
        }
        MessageDigest valuesDigest = Sha256.createDigest();
        document.streamValues()
                .filter(value -> !DocumentKeys.isReplicaSpecific(value.key()))
                .<Encodable>map(value -> writer -> StoredDocument.writeValue(writer, value))
                .forEach(value -> valuesDigest.update(value.toBytes()));
        return new DocumentAudit(
                head,
                HexFormat.of().formatHex(replay.digest.digest()),
                HexFormat.of().formatHex(valuesDigest.digest()));
    }

    /** Returns the part of this audit that a replica with a rebuilt head shares; see {@link LostMetadata}. */
    public DocumentAudit keepRebuiltFields() {
        return new DocumentAudit(head.keepRebuiltFields(), historyDigest, valuesDigest);
    }

    private static final class Replay implements DocumentReader.EditVisitor {
        final NavigableSet<Long> snapshotSeqs = new TreeSet<>();
        final MessageDigest digest = Sha256.createDigest();
        private final StoredDocument document;
        private final DocumentKeys keys;
        private @Nullable BufferedDocument content;

        Replay(StoredDocument document) {
            this.document = document;
            keys = new DocumentKeys(StoredDocument.SHARD, document.getDocumentId());
            document.scanRange(keys.createSnapshotKey(0), keys.createSnapshotKey(Long.MAX_VALUE), this::addSnapshot);
        }

        @Override
        public boolean visitEdit(long seq, Entry entry, Provenance provenance) {
            digest.update(entry.toBytes());
            if (!provenance.isEmpty()) {
                digest.update(provenance.toBytes());
            }
            Delta delta = DeltaCodec.decode(entry.delta());
            if (content == null) {
                content = new BufferedDocument(Document.fromContent(delta));
            } else {
                content.applyAccepted(delta);
            }
            byte[] snapshot = snapshotSeqs.remove(seq) ? document.get(keys.createSnapshotKey(seq)) : null;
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
            snapshotSeqs.add(DocumentKeys.parseSeq(snapshot.key()));
            return true;
        }
    }
}
