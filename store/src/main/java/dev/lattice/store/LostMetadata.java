package dev.lattice.store;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Rebuilds metadata that release 0.3.0 overwrote with {@code seq=0} after a restore. The document's other values are
 * intact, and give everything but its nonce. See journal/bugs/lost-heads.md.
 */
final class LostMetadata {
    private LostMetadata() {}

    /** Returns {@code stored}, whose head has {@code seq=0}, unless the document has a complete history. */
    static DocumentMetadata rebuildIfLost(DocumentMetadata stored, KeyValueReader store, DocumentKeys keys) {
        KeyValue lastChunk = store.findLast(keys.createHistoryKey(0), keys.createHistoryKey(Long.MAX_VALUE));
        if (lastChunk == null || store.get(keys.createRestoringKey()) != null) {
            return stored;
        }
        var head = new DocumentHead(
                DocumentHead.LOST_NONCE,
                DocumentKeys.parseSeq(lastChunk.key()),
                stored.head().freeze(),
                false,
                rebuildConflictState(stored.head().conflicts(), store, keys),
                Schema.INITIAL_VERSION,
                stored.head().stopped(),
                stored.head().hasComments(),
                stored.head().hold());
        return new DocumentMetadata(head, rebuildSchedule(store, keys), stored.changeIndex());
    }

    private static ConflictState rebuildConflictState(ConflictState stored, KeyValueReader store, DocumentKeys keys) {
        boolean hasHadConflicts = stored.hasHadConflicts()
                || store.get(keys.createDisputesKey()) != null
                || store.findLast(keys.createConflictKey(0), keys.createConflictKey(Long.MAX_VALUE)) != null;
        List<Long> pendingSeqs = new ArrayList<>();
        store.scanRange(
                keys.createCheckKey(0),
                keys.createCheckKey(Long.MAX_VALUE),
                check -> pendingSeqs.add(DocumentKeys.parseSeq(check.key())));
        return pendingSeqs.isEmpty()
                ? new ConflictState(hasHadConflicts, 0, 0)
                : new ConflictState(hasHadConflicts, pendingSeqs.get(pendingSeqs.size() - 1), pendingSeqs.get(0) - 1);
    }

    private static SnapshotSchedule rebuildSchedule(KeyValueReader store, DocumentKeys keys) {
        KeyValue snapshot = store.findLast(keys.createSnapshotKey(0), keys.createSnapshotKey(Long.MAX_VALUE));
        if (snapshot != null) {
            return SnapshotSchedule.INITIAL.addSnapshot(
                    DocumentKeys.parseSeq(snapshot.key()), ValueCompression.getUncompressedLength(snapshot.value()));
        }
        List<Entry> firstEntries = new ArrayList<>();
        store.scanRange(
                keys.createHistoryKey(0),
                keys.createHistoryKey(Long.MAX_VALUE),
                chunk -> !firstEntries.addAll(HistoryChunk.decode(chunk.value()).entries()));
        return SnapshotSchedule.INITIAL.addEntry(1, firstEntries.get(0).delta());
    }
}
