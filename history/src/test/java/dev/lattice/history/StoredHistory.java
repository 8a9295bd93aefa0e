package dev.lattice.history;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.store.DocumentApplier;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Writes a document's log into a store as a replica does, one second apart. */
final class StoredHistory {
    private static final String DOCUMENT_ID = "contract";
    private static final int RECORDS_PER_APPLY = 2000;

    private final KeyValueStore store;
    private final List<LogEntry> unappliedEntries = new ArrayList<>();
    private long seq = 1;

    StoredHistory(KeyValueStore store, Delta content) {
        this.store = store;
        addRecord(new LogRecord.Creation(
                DOCUMENT_ID, 1, new Entry("creator", "", 0, 1000, DeltaCodec.encode(content)).toBytes()));
    }

    /** The comparison has the limits of a sequencer with a heap of 4 GiB. */
    static VersionComparison compareVersions(DocumentReader reader, long fromSeq, long toSeq) {
        return new VersionComparison(
                reader, fromSeq, toSeq, new CostMeter(new MemoryBudget(1 << 30).startJob("reader", 0)));
    }

    long getSeq() {
        return seq;
    }

    void addEdit(String user, long clientSeq, Delta edit) {
        addEdit(user, "client", clientSeq, edit);
    }

    void addEdit(String user, String clientId, long clientSeq, Delta edit) {
        addEdit(user, clientId, clientSeq, edit, Provenance.NONE);
    }

    void addEdit(String user, String clientId, long clientSeq, Delta edit, Provenance provenance) {
        seq++;
        byte[] entry = new Entry(user, clientId, clientSeq, 1000 * seq, DeltaCodec.encode(edit)).toBytes();
        addRecord(
                new LogRecord.Edit(DOCUMENT_ID, seq, entry, Schema.INITIAL_VERSION, Originals.NONE, provenance, false));
    }

    DocumentReader createReader() {
        applyRecords();
        return new DocumentReader(store, 0, DOCUMENT_ID, List.of());
    }

    private void addRecord(LogRecord record) {
        unappliedEntries.add(new LogEntry(1, seq, record.encode()));
        if (unappliedEntries.size() == RECORDS_PER_APPLY) {
            applyRecords();
        }
    }

    private void applyRecords() {
        var batch = new WriteBatch();
        new DocumentApplier().applyEntries(0, unappliedEntries, store, batch);
        store.write(batch, false);
        unappliedEntries.clear();
    }
}
