package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.LogRecord;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whether a replica that becomes the owner has to load a document's content from its store. */
class StandbyTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private int seq = 1;

    @BeforeEach
    void becomeFollower() {
        fixture.gateway.createDocument(DOCUMENT_ID, "ab\n");
        fixture.log.stopServing();
        fixture.log.appliesEntries = false;
    }

    @Test
    void continuesBusyDocumentWithoutSnapshotRead() {
        replicateEdits(300);
        replicateEdits(300);
        fixture.log.appliesEntries = true;
        replicateEdits(5);

        assertThat(countSnapshotReadsOfTakeover()).isZero();
    }

    @Test
    void keepsNothingOfQuietDocument() {
        replicateEdits(5);

        assertThat(countSnapshotReadsOfTakeover()).isOne();
    }

    @Test
    void dropsDocumentThatIsNoLongerBusy() {
        replicateEdits(300);
        fixture.runForMillis(11_000);

        assertThat(countSnapshotReadsOfTakeover()).isOne();
    }

    @Test
    void ignoresVersionOfReplacedReplica() {
        replicateEdits(300);
        fixture.log.resetCount++;

        assertThat(countSnapshotReadsOfTakeover()).isOne();
    }

    @Test
    void reportsBadBlockToLog() {
        fixture.log.appliesEntries = true;
        fixture.runForMillis(1000);
        fixture.log.appliesEntries = false;
        IntStream.range(0, 20).forEach(index -> fixture.disk.corruptStore());

        replicateEdits(300);

        assertThat(fixture.log.corruptionReportCount).isOne();
    }

    private void replicateEdits(int editCount) {
        for (int index = 0; index < editCount; index++) {
            var entry = new Entry("user", "remote", seq++, 1, DeltaCodec.encode(Delta.insertAt(0, "x")));
            fixture.log.replicateRecord(new LogRecord.Edit(DOCUMENT_ID, seq, entry.toBytes()));
        }
        fixture.runForMillis(500);
    }

    private long countSnapshotReadsOfTakeover() {
        long previousCount = fixture.getMetric("snapshot.reads");
        fixture.log.startServing();
        fixture.gateway.call(DOCUMENT_ID, createEdit("typist", 1, seq, Delta.insertAt(0, "y")));
        long readCount = fixture.getMetric("snapshot.reads") - previousCount;
        assertThat(fixture.gateway.readText(DOCUMENT_ID)).isEqualTo("y" + "x".repeat(seq - 1) + "ab\n");
        return readCount;
    }
}
