package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.sequencer.shard.Failures;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The staged parts of creations that do not finish. */
class UploadExpiryTest {
    private static final String DOCUMENT_ID = "contract";
    private static final String TEXT = "secret\n";
    private static final byte[] CONTENT = DeltaCodec.encode(Delta.insertAt(0, TEXT));
    private static final StagedContent STAGED = new StagedContent(7, CONTENT.length);
    private static final DocumentRequest COMPLETION = new DocumentRequest.CreateFromParts("user", STAGED, 1);
    private static final long TIMEOUT_MILLIS = 2_000;

    private final SequencerFixture fixture =
            new SequencerFixture(1, SequencerSettings.DEFAULT.withUploadTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));
    private final FakeGateway gateway = fixture.gateway;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removesEveryValueOfAbandonedUploads(boolean failsOver) {
        for (String documentId : new String[] {"a", "ab", DOCUMENT_ID}) {
            stagePart(documentId, 0);
        }
        if (failsOver) {
            fixture.log.failOver(0);
        }

        fixture.runForMillis(2 * TIMEOUT_MILLIS + 500);

        assertThat(countStoredValues()).isZero();
        assertThat(fixture.getMetric("upload.expiries")).isEqualTo(3);
        assertThat(fixture.getMetric("open.documents")).isZero();
    }

    @Test
    void keepsUploadThatProgressesAndDocumentThatItCreates() {
        for (int index = 0; index < CONTENT.length; index++) {
            stagePart(DOCUMENT_ID, index);
            fixture.runForMillis(TIMEOUT_MILLIS - 100);
        }
        assertThat(gateway.call(DOCUMENT_ID, COMPLETION)).isEqualTo(new Committed(1));

        fixture.runForMillis(3 * TIMEOUT_MILLIS);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo(TEXT);
        assertThat(fixture.getMetric("upload.expiries")).isZero();
    }

    @Test
    void keepsUploadWhoseLatestPartIsNotApplied() {
        stagePart(DOCUMENT_ID, 0);
        fixture.runForMillis(TIMEOUT_MILLIS * 3 / 2);
        fixture.log.appliesEntries = false;
        stagePart(DOCUMENT_ID, 1);

        fixture.runForMillis(TIMEOUT_MILLIS);

        assertThat(fixture.getMetric("upload.expiries")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesCompletionBehindUnappliedExpiryAndAcceptsNewUpload(boolean commitsExpiry) {
        stageContent();
        fixture.runForMillis(TIMEOUT_MILLIS);
        fixture.log.appliesEntries = false;
        fixture.log.commitsEntries = commitsExpiry;
        fixture.runForMillis(TIMEOUT_MILLIS + 500);
        assertThat(fixture.getMetric("upload.expiries")).isEqualTo(1);

        DocumentResponse response = gateway.call(DOCUMENT_ID, COMPLETION);

        assertThat(response).isEqualTo(Failures.createExpiredUpload(DOCUMENT_ID));
        assertThat(getErrorCode(response).isRetryable()).isTrue();
        fixture.log.commitsEntries = true;
        stageContent();
        assertThat(gateway.call(DOCUMENT_ID, COMPLETION)).isEqualTo(new Committed(1));
        fixture.log.appliesEntries = true;
        fixture.runForMillis(3 * TIMEOUT_MILLIS);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo(TEXT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletionLeavesOnlyTombstone(boolean appliesCreationFirst) {
        stagePart(DOCUMENT_ID, 0);
        fixture.runForMillis(500);
        fixture.log.appliesEntries = appliesCreationFirst;
        gateway.createDocument(DOCUMENT_ID, "other\n");
        fixture.runForMillis(500);

        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.Delete())).isEqualTo(new Committed(0));
        fixture.log.appliesEntries = true;
        fixture.runForMillis(500);

        assertThat(countStoredValues()).isEqualTo(1);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, COMPLETION))).isEqualTo(ErrorCode.DOCUMENT_DELETED);
    }

    private void stageContent() {
        for (int index = 0; index < CONTENT.length; index++) {
            stagePart(DOCUMENT_ID, index);
        }
    }

    /** Stages one byte of the content. */
    private void stagePart(String documentId, int index) {
        var part = new DocumentRequest.StagePart(STAGED.uploadId(), index, new byte[] {CONTENT[index]});
        assertThat(gateway.call(documentId, part)).isEqualTo(new Committed(0));
    }

    private int countStoredValues() {
        int[] valueCount = {0};
        fixture.disk
                .getStore()
                .scanRange(
                        EntryApplier.createKeyPrefix(0),
                        EntryApplier.createKeyPrefix(1),
                        stored -> ++valueCount[0] > 0);
        return valueCount[0];
    }
}
