package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.EditLog;
import dev.lattice.conflict.LoggedEdit;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.store.DocumentReader;
import java.util.List;
import java.util.function.Consumer;

/**
 * A document's log for its detector. Methods block.
 *
 * @param batch consecutive edits that are already decoded
 */
public record StoredEditLog(DocumentReader reader, CachedVersions versions, List<LoggedEdit> batch) implements EditLog {
    /** {@code originals} are those of {@code provenance}, or of a pending check below feature level 5. */
    public static LoggedEdit decodeEdit(long seq, Entry entry, Provenance provenance, Originals originals) {
        LoggedEdit edit = LoggedEdit.fromEntry(seq, entry, provenance.decodeDeclaration());
        return originals.isEmpty()
                ? edit
                : edit.withOriginals(originals.decodeOriginals(), originals.readableVersions());
    }

    @Override
    public Document readContent(long seq) {
        return versions.readContent(reader, seq);
    }

    @Override
    public long getOldestCachedSeq() {
        return versions.getOldestRecentSeq();
    }

    @Override
    public void visitEdits(long afterSeq, long lastSeq, Consumer<LoggedEdit> visitor) {
        long batchAfterSeq = batch.isEmpty() ? lastSeq : batch.get(0).seq() - 1;
        if (afterSeq < Math.min(lastSeq, batchAfterSeq)) {
            reader.visitEdits(afterSeq, Math.min(lastSeq, batchAfterSeq), (seq, entry, provenance) -> {
                visitor.accept(decodeEdit(seq, entry, provenance, provenance.originals()));
                return true;
            });
        }
        for (long seq = Math.max(afterSeq, batchAfterSeq) + 1; seq <= lastSeq; seq++) {
            visitor.accept(batch.get((int) (seq - batchAfterSeq - 1)));
        }
    }
}
