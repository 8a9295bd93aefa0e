package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Contents that are created and read in parts. */
class LargeContentTest {
    private static final String DOCUMENT_ID = "large";
    private static final String TEXT = "条款 clause ".repeat(60_000) + "\n";
    private static final byte[] CONTENT = DeltaCodec.encode(Delta.insertAt(0, TEXT));
    private static final StagedContent STAGED = new StagedContent(7, CONTENT.length);

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void createsFromPartsAcrossFailovers(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        stageParts(STAGED, CONTENT, 0, 2);
        fixture.log.failOver(0);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.ReadContent(0))))
                .isEqualTo(ErrorCode.DOCUMENT_NOT_FOUND);
        stageParts(STAGED, CONTENT, 1, STAGED.getPartCount());
        assertThat(completeUpload(STAGED)).isEqualTo(new Committed(1));
        fixture.log.failOver(0);
        assertThat(completeUpload(STAGED)).as("a repetition").isEqualTo(new Committed(1));

        var page = (DocumentResponse.Entries) gateway.call(DOCUMENT_ID, new DocumentRequest.ReadEntries(0, 1));
        assertThat(Entry.readFrom(new ByteReader(page.entries().get(0))).delta())
                .isEqualTo(CONTENT);
        assertThat(gateway.call(DOCUMENT_ID, FakeGateway.createEdit("a", 1, 1, Delta.insertAt(0, "x"))))
                .isEqualTo(new Committed(2));
        assertThat(gateway.readText(DOCUMENT_ID).equals("x" + TEXT)).isTrue();
    }

    @Test
    void refusesIncompleteAndInvalidUploads() {
        stageParts(STAGED, CONTENT, 1, STAGED.getPartCount());
        assertThat(getErrorCode(completeUpload(STAGED))).isEqualTo(ErrorCode.INTERNAL_ERROR);

        byte[] invalidContent = DeltaCodec.encode(Delta.insertAt(0, TEXT + "no newline"));
        var invalid = new StagedContent(8, invalidContent.length);
        stageParts(invalid, invalidContent, 0, invalid.getPartCount());
        assertThat(getErrorCode(completeUpload(invalid))).isEqualTo(ErrorCode.SCHEMA_VIOLATION);
    }

    @Test
    void discardsPartsOfUploadsThatLostToAnother() {
        var earlier = new StagedContent(6, CONTENT.length);
        var later = new StagedContent(8, CONTENT.length);
        for (StagedContent staged : List.of(earlier, STAGED, later)) {
            stageParts(staged, CONTENT, 0, staged.getPartCount());
        }

        assertThat(completeUpload(STAGED)).isEqualTo(new Committed(1));
        fixture.runForMillis(1_000);

        assertThat(getErrorCode(completeUpload(earlier))).isEqualTo(ErrorCode.DOCUMENT_EXISTS);
        assertThat(getErrorCode(stagePart(later, CONTENT, 0))).isEqualTo(ErrorCode.DOCUMENT_EXISTS);
        assertThat(countStoredBytes()).isBetween(CONTENT.length, CONTENT.length + 1_000);
        assertThat(gateway.readContent(DOCUMENT_ID, 0).content()).isEqualTo(CONTENT);
    }

    @Test
    void slowsUploadToSpeedOfStore() {
        fixture.log.appliesEntries = false;
        List<DocumentResponse> responses = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            responses.add(stagePart(STAGED, CONTENT, 0));
        }

        assertThat(getErrorCode(responses.get(19))).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void sendsContentInParts() {
        gateway.createDocument(DOCUMENT_ID, TEXT);
        assertThat(gateway.readContent(DOCUMENT_ID, 0).content()).isEqualTo(CONTENT);

        assertThat(gateway.contentParts)
                .isNotEmpty()
                .allSatisfy(part -> assertThat(part.length).isLessThanOrEqualTo(256 << 10));
    }

    @Test
    void answersHistoryRequestDuringTransfersOfOtherReads() {
        gateway.createDocument(DOCUMENT_ID, TEXT);
        gateway.createDocument("small", "text\n");
        int readCount = 100;
        for (int count = 0; count < readCount; count++) {
            gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.ReadContent(0));
        }
        while (gateway.contentParts.size() < 10) {
            fixture.simulation.runFor(Duration.ofNanos(100_000));
        }

        assertThat(gateway.readContent("small", 1).seq()).isEqualTo(1);

        assertThat(gateway.contentParts.size()).isLessThan(readCount);
    }

    private void stageParts(StagedContent staged, byte[] content, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            assertThat(stagePart(staged, content, index)).isEqualTo(new Committed(0));
        }
    }

    private DocumentResponse stagePart(StagedContent staged, byte[] content, int index) {
        byte[] part = ByteChunks.wrap(content).copyRange(index * StagedContent.PART_BYTES, StagedContent.PART_BYTES);
        return gateway.call(DOCUMENT_ID, new DocumentRequest.StagePart(staged.uploadId(), index, part));
    }

    private DocumentResponse completeUpload(StagedContent staged) {
        return gateway.call(DOCUMENT_ID, new DocumentRequest.CreateFromParts("user", staged, 1));
    }

    private int countStoredBytes() {
        int[] byteCount = {0};
        fixture.disk.getStore().scanRange(new byte[0], new byte[] {(byte) 0xFF}, stored -> {
            byteCount[0] += stored.value().length;
            return true;
        });
        return byteCount[0];
    }
}
