package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.EditLog;
import dev.lattice.conflict.LoggedEdit;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.LogRecord;
import java.util.List;
import java.util.function.Predicate;

/** A document's log for its detector. Methods block. */
public final class StoredEditLog implements EditLog {
    final DocumentReader reader;
    final List<DocumentVersion> recentVersions;

    private final CachedVersions versions;
    private final CachedEntries entries;
    private final List<LogRecord.Edit> lastEdits;
    private final List<LoggedEdit> batch;

    public StoredEditLog(DocumentReader reader, List<LoggedEdit> batch) {
        this(reader, new CachedVersions(), new CachedEntries(), List.of(), List.of(), batch);
    }

    /**
     * @param recentVersions those that the document's sequencer has in memory
     * @param lastEdits consecutive entries that are in memory, through the committed version
     * @param batch consecutive edits that are already decoded
     */
    StoredEditLog(
            DocumentReader reader,
            CachedVersions versions,
            CachedEntries entries,
            List<DocumentVersion> recentVersions,
            List<LogRecord.Edit> lastEdits,
            List<LoggedEdit> batch) {
        this.reader = reader;
        this.versions = versions;
        this.entries = entries;
        this.recentVersions = recentVersions;
        this.lastEdits = lastEdits;
        this.batch = batch;
    }

    /** {@code originals} are those of {@code provenance}, or of a pending check below feature level 5. */
    public static LoggedEdit decodeEdit(long seq, Entry entry, Provenance provenance, Originals originals) {
        LoggedEdit edit = LoggedEdit.fromEntry(seq, entry, provenance.decodeDeclaration());
        return originals.isEmpty()
                ? edit
                : edit.withOriginals(originals.decodeOriginals(), originals.readableVersions());
    }

    @Override
    public Document readContent(long seq) {
        return versions.readContent(this, seq);
    }

    @Override
    public void visitEdits(long afterSeq, long lastSeq, Predicate<LoggedEdit> visitor) {
        long batchAfterSeq = batch.isEmpty() ? lastSeq : batch.get(0).seq() - 1;
        boolean continues = visitEntries(
                afterSeq,
                Math.min(lastSeq, batchAfterSeq),
                (seq, entry, provenance) -> visitor.test(decodeEdit(seq, entry, provenance, provenance.originals())));
        for (long seq = Math.max(afterSeq, batchAfterSeq) + 1; continues && seq <= lastSeq; seq++) {
            continues = visitor.test(batch.get((int) (seq - batchAfterSeq - 1)));
        }
    }

    boolean hasInMemory(long seq) {
        return !lastEdits.isEmpty() && seq >= lastEdits.get(0).seq();
    }

    /** Visits the entries in {@code (afterSeq, lastSeq]}, and returns false if {@code visitor} has. */
    boolean visitEntries(long afterSeq, long lastSeq, DocumentReader.EditVisitor visitor) {
        long storedSeq = lastEdits.isEmpty() ? lastSeq : lastEdits.get(0).seq() - 1;
        boolean continues = entries.visitEntries(reader, afterSeq, Math.min(lastSeq, storedSeq), visitor);
        for (long seq = Math.max(afterSeq, storedSeq) + 1; continues && seq <= lastSeq; seq++) {
            LogRecord.Edit edit = lastEdits.get((int) (seq - storedSeq - 1));
            continues = visitor.visitEdit(seq, Entry.readFrom(new ByteReader(edit.entry())), edit.provenance());
        }
        return continues;
    }
}
