package dev.lattice.store;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.testkit.MutationFuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageFuzzTest {
    private static final String DOCUMENT = "deal";
    private static final List<LogRecord> RECORDS = List.of(
            new LogRecord.Creation(DOCUMENT, 7, encodeEntry(0, Delta.insertAt(0, "pay 😀\n"))),
            new LogRecord.Edit(DOCUMENT, 2, encodeEntry(1, Delta.insertAt(4, "1"))),
            new LogRecord.Edit(DOCUMENT, 3, encodeEntry(2, Delta.deleteAt(1, 2))),
            new LogRecord.VersionName(DOCUMENT, 2, "Draft"),
            new LogRecord.ClientClosure(
                    DOCUMENT,
                    new ClientKey("ann", "a"),
                    new ClientRecord(2, 3, new ClientRecord.Rejection(ErrorCode.INVALID_DELTA, "bad"))));

    @Test
    void applierReportsMutatedRecordsAsCorruption() {
        for (int index = 0; index < RECORDS.size(); index++) {
            List<LogRecord> earlierRecords = RECORDS.subList(0, index);
            MutationFuzzer.fuzzDecoder(
                    RECORDS.get(index).encode(),
                    payload -> createDocument(earlierRecords).applyEntries(List.of(new LogEntry(1, 1, payload))),
                    List.of(StorageException.class));
        }
    }

    /** Covers the decoders of backups, heads, history chunks and snapshots. */
    @Test
    void auditReportsMutatedValuesAsMalformed() {
        StoredDocument document = createDocument(RECORDS);
        document.addValue(DocumentValue.fromStored(new KeyValue(
                        new DocumentKeys(0, DOCUMENT).createSnapshotKey(2),
                        SnapshotCodec.encode(document.createReader().readContent(2))))
                .value());

        MutationFuzzer.fuzzDecoder(
                new ByteWriter()
                        .writeList(document.streamValues().toList(), StoredDocument::writeValue)
                        .toByteArray(),
                input -> {
                    StoredDocument mutated = createDocument(List.of());
                    new ByteReader(input).readList(StoredDocument::readValue).forEach(mutated::addValue);
                    DocumentAudit.auditDocument(mutated);
                },
                List.of(MalformedDataException.class, InvalidDeltaException.class));
    }

    private static StoredDocument createDocument(List<LogRecord> records) {
        var document = new StoredDocument(DOCUMENT, value -> () -> value);
        document.applyEntries(records.stream()
                .map(record -> new LogEntry(1, 1, record.encode()))
                .toList());
        return document;
    }

    private static byte[] encodeEntry(long clientSeq, Delta delta) {
        return new Entry("ann", "a", clientSeq, 1000 + clientSeq, DeltaCodec.encode(delta)).toBytes();
    }
}
