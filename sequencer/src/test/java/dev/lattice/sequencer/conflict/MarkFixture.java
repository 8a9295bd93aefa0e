package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;

/** A log in memory, and a table that logs its updates there as a worker does. */
final class MarkFixture {
    private static final String DOCUMENT_ID = "contract";

    private final List<LogRecord> records = new ArrayList<>();
    private MarkTable table = new MarkTable();
    private long seq = 1;
    private long timeMillis;

    MarkFixture(String text) {
        records.add(new LogRecord.Creation(DOCUMENT_ID, 1, encodeEntry("creator", "c", Delta.insertAt(0, text))));
    }

    static Conflict.Wording createWording(String user, String text) {
        return new Conflict.Wording(user, DeltaCodec.encode(Delta.insertAt(0, text)));
    }

    void logEdit(String user, Delta edit) {
        records.add(new LogRecord.Edit(DOCUMENT_ID, ++seq, encodeEntry(user, "c", edit)));
    }

    /** Logs an edit that its user made in version {@code baseSeq}. */
    void logOvertakenEdit(String user, long baseSeq, Delta transformed) {
        logEncoded(new LogRecord.EditBase(DOCUMENT_ID, seq + 1, baseSeq));
        logEdit(user, transformed);
    }

    void logReadAccess(String user, long firstReadableSeq) {
        logEncoded(new LogRecord.ReadAccess(DOCUMENT_ID, seq + 1, user, firstReadableSeq));
    }

    void advanceClock(long millis) {
        timeMillis += millis;
    }

    long getSeq() {
        return seq;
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

    private byte[] encodeEntry(String user, String clientId, Delta edit) {
        return new Entry(user, clientId, 1, timeMillis, DeltaCodec.encode(edit)).toBytes();
    }
}
