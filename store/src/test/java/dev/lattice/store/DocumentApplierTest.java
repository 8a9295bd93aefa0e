package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentApplierTest {
    private static final int SHARD = 3;
    private static final String DOCUMENT_ID = "contract";

    private final KeyValueStore store = new SimulatedDisk(new Simulation(1)).getStore();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> entries = new ArrayList<>();
    private final List<Integer> checksums = new ArrayList<>();
    private final List<LogRecord> unappliedRecords = new ArrayList<>();
    private final int[] positions = new int[3];
    private final int[] clientSeqs = new int[3];
    private Document content = Document.fromText("\n");
    private long timeMillis = 1_800_000_000_000L;

    @Test
    void returnsEveryEntryByteForByteAndEveryVersion() {
        createDocument(100);
        for (int batchCount = 0; batchCount < 20; batchCount++) {
            applyRecords();
            typeEdits(random.nextInt(1, 1200));
        }
        DocumentReader reader = createReader();

        List<byte[]> actualEntries = new ArrayList<>();
        reader.visitEntries(0, entries.size(), (seq, entry) -> actualEntries.add(entry.toBytes()));

        assertThat(actualEntries.toArray()).isEqualTo(entries.toArray());
        assertThat(reader.readHead().seq()).isEqualTo(entries.size());
        for (int seq = entries.size(); seq > 0; seq -= random.nextInt(1, 200)) {
            assertThat(reader.readContent(seq).getChecksum())
                    .as("version %d", seq)
                    .isEqualTo(checksums.get(seq - 1));
        }
    }

    @Test
    void readsThroughTheHeadOfAStoreThatHasPassedTheOverlay() {
        createDocument(100);
        applyRecords();
        typeEdits(2);
        List<LogRecord> overlay = List.copyOf(unappliedRecords);
        typeEdits(3);
        applyRecords();
        var reader = new DocumentReader(store, SHARD, DOCUMENT_ID, overlay);

        List<byte[]> actualEntries = new ArrayList<>();
        reader.visitEntries(0, reader.readHead().seq(), (seq, entry) -> actualEntries.add(entry.toBytes()));

        assertThat(actualEntries.toArray()).isEqualTo(entries.toArray());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoreReplacesPartsOfUnfinishedCreation(boolean appliesPartsFirst) {
        byte[] delta = DeltaCodec.encode(Delta.insertAt(0, "restored\n"));
        byte[] entry = new Entry("ann", "", 0, 0, new StagedContent(7, delta.length).toStoredDelta()).toBytes();
        var backup = new StoredDocument(DOCUMENT_ID, value -> () -> value);
        backup.applyEntries(List.of(
                new LogEntry(1, 1, new LogRecord.ContentPart(DOCUMENT_ID, 7, 0, delta).encode()),
                new LogEntry(1, 2, new LogRecord.Creation(DOCUMENT_ID, 1, entry).encode())));
        unappliedRecords.add(new LogRecord.ContentPart(DOCUMENT_ID, 8, 0, new byte[10]));
        if (appliesPartsFirst) {
            applyRecords();
        }

        unappliedRecords.add(new LogRecord.Restoration(
                DOCUMENT_ID, true, backup.streamValues().toList()));
        applyRecords();

        assertThat(createReader().readHead()).isEqualTo(backup.readHead());
        assertThat(createReader().readContent(1).getText()).isEqualTo("restored\n");
        assertThat(createReader().readStagedContent(new StagedContent(8, 10))).isNull();
        assertThat(createReader().hasIdleUpload(Long.MAX_VALUE)).isFalse();
    }

    @Test
    void boundsReadsAndDiskUseAsHistoryGrows() {
        int keystrokeCount = 100_000;
        createDocument(50_000);
        while (entries.size() < keystrokeCount) {
            typeEdits(100);
            applyRecords();
        }

        DocumentReader latestReader = createReader();
        latestReader.readContent(entries.size());
        assertThat(latestReader.getStoredEntryCount()).isLessThan(content.getLength() / 20);
        for (int seq = 1; seq < keystrokeCount; seq += 4999) {
            DocumentReader pastReader = createReader();
            pastReader.readContent(seq);
            assertThat(pastReader.getStoredEntryCount()).isLessThan(content.getLength() / 2);
        }
        long[] storedBytes = {0};
        store.scanRange(new byte[] {0}, new byte[] {-1}, row -> {
            storedBytes[0] += row.key().length + row.value().length;
            return true;
        });
        assertThat(storedBytes[0] / (double) keystrokeCount)
                .as("bytes per keystroke before block compression")
                .isLessThan(15);
    }

    @Test
    void writesSnapshotSoonerAfterEditsThatFormatWholeDocument() {
        createDocument(100_000);
        for (int clientSeq = 1; clientSeq <= 500; clientSeq++) {
            Delta delta = Delta.builder()
                    .retain(100_000, Attributes.of("bold", clientSeq % 2 == 0 ? null : true))
                    .build();
            var entry = new Entry("user", "formatter", clientSeq, timeMillis, DeltaCodec.encode(delta));
            addRecord(new LogRecord.Edit(DOCUMENT_ID, clientSeq + 1, entry.toBytes()));
            applyRecords();
        }
        DocumentReader reader = createReader();

        reader.readContent(501);

        assertThat(reader.getStoredEntryCount()).isLessThan(100);
    }

    @Test
    void storesLastEditAndClosureOfEachClient() {
        createDocument(10);
        typeEdits(50);
        var closedRecord = new ClientRecord(0, 0, new ClientRecord.Rejection(ErrorCode.INVALID_DELTA, "cause"));
        unappliedRecords.add(new LogRecord.ClientClosure(DOCUMENT_ID, new ClientKey("user", "closed"), closedRecord));
        applyRecords();
        Entry lastEntry = Entry.readFrom(new ByteReader(entries.get(50)));

        DocumentReader reader = createReader();

        assertThat(reader.readStoredClient(new ClientKey(lastEntry.user(), lastEntry.clientId())))
                .isEqualTo(new ClientRecord(lastEntry.clientSeq(), 51, null));
        assertThat(reader.readStoredClient(new ClientKey("user", "closed"))).isEqualTo(closedRecord);
        assertThat(reader.readStoredClient(new ClientKey("user", "unknown"))).isEqualTo(ClientRecord.INITIAL);
    }

    @Test
    void keepsApplyingWhenSnapshotCannotBeBuiltButFailsReadsOfMissingHistory() {
        createDocument(10);
        applyRecords();
        store.write(new WriteBatch().delete(new DocumentKeys(SHARD, DOCUMENT_ID).createHistoryKey(1)), true);
        typeEdits(1000);

        applyRecords();

        assertThat(createReader().readHead().seq()).isEqualTo(1001);
        assertThatThrownBy(() -> createReader().readContent(1001)).hasMessageContaining("lacks the entry with seq=1");
    }

    @Test
    void reportsGapAndUnknownFormatAsCorruption() {
        createDocument(10);
        typeEdits(2);
        unappliedRecords.remove(1);
        assertThatThrownBy(this::applyRecords)
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isTrue())
                .hasMessageContaining("seq=3 after headSeq=1");

        store.write(
                new WriteBatch().put(new DocumentKeys(SHARD, DOCUMENT_ID).createMetadataKey(), new byte[] {9}), true);
        assertThatThrownBy(() -> createReader().readHead()).hasMessageContaining("format version=9");
    }

    /** Corruption would make this replica copy the owner, which is the one that has lost the document. */
    @Test
    void keepsHistoryAndStopsDocumentWhenOwnerReusesSeq() {
        createDocument(10);
        LogRecord creation = unappliedRecords.get(0);
        typeEdits(2);
        applyRecords();

        unappliedRecords.add(creation);
        applyRecords();

        assertThat(createReader().readHead())
                .extracting(DocumentHead::seq, DocumentHead::stopped)
                .containsExactly(3L, true);
        assertThat(createReader().readContent(3).getChecksum()).isEqualTo(checksums.get(2));
    }

    @Test
    void holdsEditWithUnknownAttributeAndLaterRecordsThroughCopyUntilDeletion() {
        createDocument(10);
        typeEdits(3);
        byte[] delta = DeltaCodec.encode(Delta.insertAt(0, "x", Attributes.of("bold", true)));
        delta[delta.length - 2] = 't';
        addRecord(new LogRecord.Edit(DOCUMENT_ID, 5, new Entry("user", "newer", 1, 0, delta).toBytes()));
        typeEdits(2);
        List<LogRecord> heldRecords = new ArrayList<>(unappliedRecords.subList(4, 7));
        applyRecords();
        typeEdits(2);
        heldRecords.addAll(unappliedRecords);
        applyRecords();

        var copy = new StoredDocument(DOCUMENT_ID, value -> () -> value);
        store.scanRange(new byte[] {0}, new byte[] {-1}, stored -> {
            copy.addValue(DocumentValue.fromStored(stored).value());
            return true;
        });
        assertThat(copy.readHead())
                .extracting(DocumentHead::seq, DocumentHead::stopped)
                .containsExactly(4L, true);
        assertThat(copy.createReader().readContent(4).getChecksum()).isEqualTo(checksums.get(3));
        assertThat(copy.streamValues())
                .map(KeyValueReader.KeyValue::value)
                .containsSequence(heldRecords.stream().map(LogRecord::encode).toList());
        assertThatThrownBy(() -> DocumentAudit.auditDocument(copy)).hasMessageContaining("stopped after seq=4");

        copy.applyEntries(List.of(new LogEntry(1, 1, new LogRecord.Deletion(DOCUMENT_ID).encode())));
        assertThat(DocumentAudit.auditDocument(copy).head().deleted()).isTrue();
    }

    @Test
    void replaysEntriesInPlaceOfUnreadableSnapshot() {
        createDocument(10);
        typeEdits(20);
        applyRecords();
        store.write(
                new WriteBatch().put(new DocumentKeys(SHARD, DOCUMENT_ID).createSnapshotKey(15), new byte[] {1, 2}),
                true);

        assertThat(createReader().readContent(entries.size()).getChecksum()).isEqualTo(content.getChecksum());
    }

    private void createDocument(int length) {
        content = Document.fromText("a".repeat(length) + "\n");
        byte[] entry = new Entry("creator", "", 0, timeMillis, DeltaCodec.encode(content.toDelta())).toBytes();
        addRecord(new LogRecord.Creation(DOCUMENT_ID, random.nextLong(), entry));
    }

    private void typeEdits(int count) {
        for (int index = 0; index < count; index++) {
            int typist = random.nextInt(positions.length);
            int kind = random.nextInt(100);
            int position = kind < 2
                    ? random.nextInt(content.getLength())
                    : Math.min(positions[typist], content.getLength() - 1);
            Delta delta = Delta.insertAt(position, Character.toString(kind == 3 ? 'é' : 'a' + kind % 26));
            if (position > 0 && kind >= 80) {
                delta = kind < 99
                        ? Delta.deleteAt(position - 1, 1)
                        : Delta.builder()
                                .retain(position - 1)
                                .retain(1, Attributes.of("bold", true))
                                .build();
            }
            positions[typist] = position + delta.getLengthChange();
            content.apply(delta);
            // Wall clocks may step backwards.
            timeMillis += random.nextInt(-20, 200);
            var entry = new Entry(
                    "typist-" + typist + "@example.com",
                    "Zk3vQ9xLm2PaR7tY-" + typist,
                    ++clientSeqs[typist],
                    timeMillis,
                    DeltaCodec.encode(delta));
            addRecord(new LogRecord.Edit(DOCUMENT_ID, entries.size() + 1, entry.toBytes()));
        }
    }

    private void addRecord(LogRecord.Numbered record) {
        entries.add(record.entry());
        checksums.add(content.getChecksum());
        unappliedRecords.add(record);
    }

    private void applyRecords() {
        var batch = new WriteBatch();
        List<LogEntry> logEntries = unappliedRecords.stream()
                .map(record -> new LogEntry(1, 1, record.encode()))
                .toList();
        new DocumentApplier().applyEntries(SHARD, logEntries, store, batch);
        store.write(batch, true);
        unappliedRecords.clear();
    }

    private DocumentReader createReader() {
        return new DocumentReader(store, SHARD, DOCUMENT_ID, unappliedRecords);
    }
}
