package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.LogEntry;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A repair replaces only the damaged document, so the {@link UploadIndex} must stay current meanwhile. */
class DamagedUploadTest {
    private static final String DOCUMENT_ID = "contract";

    private final KeyValueStore store = new SimulatedDisk(new Simulation(1)).getStore();

    static List<LogRecord> listFinalRecords() {
        return List.of(
                new LogRecord.UploadExpiry(DOCUMENT_ID),
                new LogRecord.Deletion(DOCUMENT_ID),
                new LogRecord.Creation(DOCUMENT_ID, 1, new byte[1]),
                new LogRecord.Restoration(
                        DOCUMENT_ID,
                        true,
                        List.of(new KeyValueReader.KeyValue(new byte[] {DocumentKeys.METADATA}, new byte[1]))));
    }

    @ParameterizedTest
    @MethodSource("listFinalRecords")
    void indexFollowsRecordsOfUnreadableDocument(LogRecord finalRecord) {
        store.write(
                new WriteBatch()
                        .put(
                                new DocumentKeys(0, DOCUMENT_ID).createMetadataKey(),
                                DocumentMetadata.createDamageMarker()),
                true);

        applyRecord(1, new LogRecord.ContentPart(DOCUMENT_ID, 7, 0, new byte[10]));
        assertThat(new UploadIndex(0).findIdleUpload(store, "", 1)).contains(DOCUMENT_ID);

        applyRecord(2, finalRecord);
        assertThat(new UploadIndex(0).findIdleUpload(store, "", 2)).isEmpty();
    }

    private void applyRecord(long logIndex, LogRecord record) {
        var batch = new WriteBatch();
        new DocumentApplier().applyDespiteDamage(0, List.of(new LogEntry(1, logIndex, record.encode())), store, batch);
        store.write(batch, true);
    }
}
