package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.LogRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestorationTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private final FakeAdminClient admin = new FakeAdminClient(fixture);
    private final AdminRequest.RestorePart backup = createBackup();

    @Test
    void newOwnerDoesNotRepeatRestorationThatEditFollows() {
        fixture.log.appliesEntries = false;
        fixture.log.stopServing();
        fixture.log.replicateRecord(LogRecord.decode(backup.part()));
        var entry = new Entry("user", "typist", 1, 0, DeltaCodec.encode(Delta.insertAt(0, "x")));
        fixture.log.replicateRecord(new LogRecord.Edit(DOCUMENT_ID, 2, entry.toBytes()));
        fixture.log.startServing();

        assertThat(sendPart()).isEqualTo(ErrorCode.UNAVAILABLE);
        applyEntries();

        assertThat(sendPart()).isEqualTo(false);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("xrestored\n");
    }

    @Test
    void ownerDoesNotRepeatLastPartThatItHasNotApplied() {
        fixture.log.appliesEntries = false;
        assertThat(sendPart()).isEqualTo(true);

        assertThat(sendPart()).isEqualTo(ErrorCode.UNAVAILABLE);
        applyEntries();

        assertThat(sendPart()).isEqualTo(false);
        assertThat(fixture.log.getRecordCount()).isEqualTo(1);
    }

    @Test
    void refusesTombstoneOfAnotherDocument() {
        gateway.createDocument(DOCUMENT_ID, "other\n");
        gateway.call(DOCUMENT_ID, new DocumentRequest.Delete());

        assertThat(sendPart()).isEqualTo(ErrorCode.DOCUMENT_EXISTS);
        applyEntries();
        assertThat(sendPart()).isEqualTo(ErrorCode.DOCUMENT_EXISTS);
    }

    @Test
    void keepsDeletionOfRestoredDocument() {
        assertThat(sendPart()).isEqualTo(true);
        applyEntries();
        long generation = gateway.readContent(DOCUMENT_ID, 0).generation();
        gateway.call(DOCUMENT_ID, new DocumentRequest.IfGeneration(generation, new DocumentRequest.Delete().toBytes()));

        assertThat(sendPart()).isEqualTo(false);
        assertThat(FakeGateway.getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.ReadContent(0))))
                .isEqualTo(ErrorCode.DOCUMENT_DELETED);
    }

    @Test
    void ownerWithLostHeadMakesItsGenerationThatOfIntactReplicas() {
        sendPart();
        applyEntries();
        KeyValueStore store = fixture.disk.getStore();
        DocumentHead intactHead = new DocumentReader(store, 0, DOCUMENT_ID, List.of()).readHead();
        byte[] metadataKey = new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(0))
                .writeRaw((DOCUMENT_ID + "\0m").getBytes(StandardCharsets.UTF_8))
                .toByteArray();
        // Format 1, an absent head and an initial snapshot schedule.
        store.write(new WriteBatch().put(metadataKey, Arrays.copyOf(new byte[] {1}, 16)), true);
        fixture.log.appliesEntries = false;
        long generation = gateway.readContent(DOCUMENT_ID, 0).generation();
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("restored\n");
        fixture.runForMillis(100);
        LogRecord reset =
                LogRecord.decode(fixture.log.listUnappliedEntries(0).get(0).payload());
        applyEntries();

        assertThat(intactHead.applyRecord(reset).computeGeneration(FakeLog.CONFIG.clusterId(), 0))
                .isEqualTo(generation);
        assertThat(gateway.readContent(DOCUMENT_ID, 0).generation()).isEqualTo(generation);
        assertThat(fixture.log.getRecordCount()).isEqualTo(2);
    }

    @Test
    void deletionErasesPartialRestoreAndRefusesItsLaterParts() {
        sendPartialRestore();
        assertThat(FakeGateway.getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Delete())))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        applyEntries();
        fixture.log.appliesEntries = false;

        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.Delete()))
                .isInstanceOf(DocumentResponse.Committed.class);

        fixture.log.stopServing();
        fixture.log.startServing();
        assertThat(sendPart()).isEqualTo(false);
        applyEntries();
        assertThat(FakeGateway.getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.ReadContent(0))))
                .isEqualTo(ErrorCode.DOCUMENT_DELETED);
        List<DocumentValue> values = new ArrayList<>();
        fixture.disk
                .getStore()
                .scanRange(
                        EntryApplier.createKeyPrefix(0),
                        EntryApplier.createKeyPrefix(1),
                        stored -> values.add(DocumentValue.fromStored(stored)));
        assertThat(values)
                .singleElement()
                .matches(value -> value.decodeHead().orElseThrow().deleted());
    }

    @Test
    void requestForPartialRestoreKeepsCompleteDocument() {
        sendPart();
        applyEntries();

        assertThat(admin.sendRequest(new AdminRequest.DeletePartialRestore(DOCUMENT_ID), ByteReader::readBoolean))
                .isEqualTo(false);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("restored\n");
    }

    private void sendPartialRestore() {
        fixture.log.appliesEntries = false;
        var whole = (LogRecord.Restoration) LogRecord.decode(backup.part());
        var part = new LogRecord.Restoration(DOCUMENT_ID, false, whole.values().subList(0, 1));
        admin.sendRequest(
                new AdminRequest.RestoreParts(List.of(new AdminRequest.RestorePart(backup.nonce(), part.encode()))),
                ByteReader::hasRemaining);
    }

    /** Returns whether the part was appended, or an error code. */
    private Object sendPart() {
        return admin.sendRequest(
                new AdminRequest.RestoreParts(List.of(backup)),
                answers -> FakeAdminClient.decodeResponse(
                        answers.readList(ByteReader::readDelimited).get(0), ByteReader::readBoolean));
    }

    private void applyEntries() {
        fixture.log.appliesEntries = true;
        fixture.runForMillis(2000);
    }

    static AdminRequest.RestorePart createBackup() {
        var source = new SequencerFixture(2, SequencerSettings.DEFAULT);
        source.gateway.createDocument(DOCUMENT_ID, "restored\n");
        source.runForMillis(2000);
        List<DocumentValue> values = new ArrayList<>();
        source.disk
                .getStore()
                .scanRange(
                        EntryApplier.createKeyPrefix(0),
                        EntryApplier.createKeyPrefix(1),
                        stored -> values.add(DocumentValue.fromStored(stored)));
        DocumentHead head = values.stream()
                .flatMap(value -> value.decodeHead().stream())
                .findFirst()
                .orElseThrow();
        var part = new LogRecord.Restoration(
                DOCUMENT_ID, true, values.stream().map(DocumentValue::value).toList());
        return new AdminRequest.RestorePart(head.nonce(), part.encode());
    }
}
