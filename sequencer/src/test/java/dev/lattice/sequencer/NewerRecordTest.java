package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.store.LogRecord;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that becomes the owner of records which a newer release has written. */
class NewerRecordTest {
    private static final LogRecord UNKNOWN_KIND = LogRecord.decode(
            new ByteWriter().writeByte(1).writeByte(200).writeString("contract").toByteArray());

    private final SequencerFixture fixture = new SequencerFixture();

    @BeforeEach
    void becomeFollower() {
        fixture.gateway.createDocument("contract", "\n");
        fixture.gateway.createDocument("other", "\n");
        fixture.log.stopServing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void uninterpretableRecordStopsOnlyItsDocument(boolean isApplied) {
        fixture.log.appliesEntries = isApplied;
        fixture.log.replicateRecord(UNKNOWN_KIND);
        fixture.log.replicateRecord(createInsert(3, "b", 1));
        takeOver();
        int recordCount = fixture.log.getRecordCount();

        assertStopped(new DocumentRequest.ReadContent(0));
        assertStopped(createEdit("typist", 1, 1, Delta.insertAt(0, "x")));
        fixture.gateway.call("other", createEdit("typist", 1, 1, Delta.insertAt(0, "x")));

        assertThat(fixture.gateway.readText("other")).isEqualTo("x\n");
        assertThat(fixture.log.getRecordCount()).isEqualTo(recordCount + 1);
        assertThat(fixture.log.corruptionReportCount).isZero();
    }

    @Test
    void releaseThatInterpretsHeldRecordsResumesDocument() {
        fixture.log.replicateRecord(UNKNOWN_KIND);
        fixture.log.replicateRecord(createInsert(3, "b", 1));
        takeOver();
        // Stands in for an upgrade, after which the first held record decodes.
        KeyValueStore store = fixture.disk.getStore();
        var batch = new WriteBatch();
        store.scanRange(new byte[] {0}, new byte[] {-1}, stored -> {
            if (Arrays.equals(stored.value(), UNKNOWN_KIND.encode())) {
                batch.put(stored.key(), createInsert(2, "a", 1).encode());
            }
            return true;
        });
        store.write(batch, true);

        assertStopped(new DocumentRequest.ReadContent(0));
        fixture.runForMillis(1000);

        assertThat(fixture.gateway.readText("contract")).isEqualTo("ba\n");
    }

    @Test
    void announcesStoredSchemaVersionBeforeSubscription() {
        fixture.log.replicateRecord(createInsert(2, "a", 2));
        fixture.log.replicateRecord(createInsert(3, "b", 1));
        takeOver();

        int subscriptionId = fixture.gateway.requestSubscription("contract");
        fixture.runForMillis(100);
        fixture.gateway.requestSubscription("other");
        fixture.runForMillis(100);

        assertThat(fixture.gateway.listMessages(OwnerMessage.SubscriptionMessage.class))
                .hasExactlyElementsOfTypes(
                        OwnerMessage.SchemaRaised.class, OwnerMessage.Subscribed.class, OwnerMessage.Subscribed.class)
                .startsWith(new OwnerMessage.SchemaRaised(subscriptionId, 2));
        assertThat(fixture.gateway.readContent("contract", 0).schemaVersion()).isEqualTo(2);
    }

    private void takeOver() {
        fixture.runForMillis(1000);
        fixture.log.startServing();
    }

    private void assertStopped(DocumentRequest request) {
        assertThat(fixture.gateway.call("contract", request))
                .isInstanceOfSatisfying(
                        DocumentResponse.Failure.class,
                        failure -> assertThat(failure.message()).contains("cannot interpret"));
    }

    private static LogRecord createInsert(long seq, String text, int schemaVersion) {
        var entry = new Entry("user", "remote", seq - 1, 1, DeltaCodec.encode(Delta.insertAt(0, text)));
        return new LogRecord.Edit("contract", seq, entry.toBytes(), schemaVersion, Originals.NONE);
    }
}
