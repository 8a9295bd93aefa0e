package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.store.LogRecord;
import org.junit.jupiter.api.Test;

/** What opening and editing a document that is not in memory reads from the store. */
class ColdLoadTest {
    private static final String DOCUMENT_ID = "contract";
    private static final String INITIAL_TEXT = "a".repeat(400_000) + "\n";

    private final SequencerFixture fixture = new SequencerFixture();

    @Test
    void replaysLongHistoryOnceForSeveralOpensAndAnEdit() {
        storeDocument(5000);

        for (int openCount = 0; openCount < 6; openCount++) {
            assertThat(fixture.gateway.readText(DOCUMENT_ID)).isEqualTo("x".repeat(5000) + INITIAL_TEXT);
        }
        assertThat(fixture.gateway.call(DOCUMENT_ID, createEdit("typist", 1, 5001, Delta.insertAt(0, "y"))))
                .isEqualTo(new Committed(5002));

        assertThat(fixture.gateway.readText(DOCUMENT_ID)).isEqualTo("y" + "x".repeat(5000) + INITIAL_TEXT);
        assertThat(fixture.getMetric("storage.entries.read")).isEqualTo(5001);
        fixture.runForMillis(70_000);
        assertThat(fixture.getMetric("open.documents")).isZero();
    }

    @Test
    void keepsNoDocumentWithShortHistory() {
        storeDocument(100);

        assertThat(fixture.gateway.readText(DOCUMENT_ID)).isEqualTo("x".repeat(100) + INITIAL_TEXT);

        assertThat(fixture.getMetric("active.documents")).isZero();
    }

    @Test
    void recognizesDuplicateThatLoadsItsDocument() {
        storeDocument(0);
        var edit = createEdit("typist", 1, 1, Delta.insertAt(0, "y"));
        fixture.gateway.call(DOCUMENT_ID, edit);
        fixture.runForMillis(70_000);
        assertThat(fixture.getMetric("active.documents")).isZero();

        assertThat(fixture.gateway.call(DOCUMENT_ID, edit)).isEqualTo(new Committed(2));

        assertThat(fixture.gateway.readText(DOCUMENT_ID)).isEqualTo("y" + INITIAL_TEXT);
    }

    private void storeDocument(int editCount) {
        fixture.gateway.createDocument(DOCUMENT_ID, INITIAL_TEXT);
        fixture.log.stopServing();
        for (int index = 0; index < editCount; index++) {
            var entry = new Entry("user", "remote", index + 1, 1, DeltaCodec.encode(Delta.insertAt(0, "x")));
            fixture.log.replicateRecord(new LogRecord.Edit(DOCUMENT_ID, index + 2, entry.toBytes()));
            // Too slow for a standby version.
            fixture.runForMillis(10);
        }
        fixture.runForMillis(5000);
        fixture.log.startServing();
    }
}
