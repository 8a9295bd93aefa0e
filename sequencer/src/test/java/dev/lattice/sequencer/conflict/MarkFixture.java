package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.sequencer.store.LogRecord;
import dev.lattice.sequencer.store.StoredDocument;
import dev.lattice.sequencer.store.StoredMark;
import java.util.ArrayList;
import java.util.List;

/** A log in memory, and a table that logs its updates there as a worker does. */
final class MarkFixture {
    private static final String DOCUMENT_ID = "contract";

    private final List<LogRecord> records = new ArrayList<>();
    private MarkTable table = new MarkTable();
    private long seq = 1;

    MarkFixture(String text) {
        records.add(new LogRecord.Creation(DOCUMENT_ID, 1, encodeEntry("creator", "c", Delta.insertAt(0, text))));
    }

    static Conflict.Wording createWording(String user, String text) {
        return new Conflict.Wording(user, DeltaCodec.encode(Delta.insertAt(0, text)));
    }

    void logEdit(String user, Delta edit) {
        records.add(new LogRecord.Edit(DOCUMENT_ID, ++seq, encodeEntry(user, "c", edit)));
    }

    void logRestore(long restoredSeq, Delta edit) {
        byte[] entry = encodeEntry("admin", "restore:" + restoredSeq + ":" + seq, edit);
        records.add(new LogRecord.Edit(DOCUMENT_ID, ++seq, entry));
    }

    MarkTable.Update runRound(List<StoredMark> additions, List<Long> dismissedIds) {
        MarkTable.Update update = table.updateMarks(createReader(), seq, additions, dismissedIds);
        update.storedMarks().forEach(mark -> logEncoded(new LogRecord.ConflictReport(DOCUMENT_ID, mark)));
        update.deletedIds().forEach(id -> logEncoded(new LogRecord.ConflictResolution(DOCUMENT_ID, id)));
        return update;
    }

    /** Discards the table, as a failover or an idle period does. */
    void discardTable() {
        table = new MarkTable();
    }

    /** Runs a round first. */
    List<Conflict> listConflicts(String user) {
        runRound(List.of(), List.of());
        return table.listConflicts(user);
    }

    DocumentReader createReader() {
        return new DocumentReader(
                new StoredDocument(DOCUMENT_ID, value -> () -> value), 0, DOCUMENT_ID, List.copyOf(records));
    }

    private void logEncoded(LogRecord record) {
        records.add(LogRecord.decode(record.encode()));
    }

    private static byte[] encodeEntry(String user, String clientId, Delta edit) {
        return new Entry(user, clientId, 1, 0, DeltaCodec.encode(edit)).toBytes();
    }
}
