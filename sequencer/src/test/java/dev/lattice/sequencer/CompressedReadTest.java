package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import org.junit.jupiter.api.Test;

class CompressedReadTest {
    private static final String DOCUMENT_ID = "contract";
    private static final String LARGE_TEXT = "clause ".repeat(30_000) + "\n";

    private final FakeGateway gateway = new SequencerFixture().gateway;

    /** A download can then continue at its version after the document has changed. */
    @Test
    void storedActiveAndPastVersionsAreCompressedAlike() {
        gateway.createDocument(DOCUMENT_ID, LARGE_TEXT);
        byte[] stored = readContent(0, true).joinChunks();
        gateway.call(DOCUMENT_ID, createEdit("a", 1, 1, Delta.insertAt(0, "a")));
        byte[] active = readContent(0, true).joinChunks();
        gateway.call(DOCUMENT_ID, createEdit("a", 2, 2, Delta.insertAt(0, "b")));

        assertThat(stored).hasSizeLessThan(LARGE_TEXT.length() / 10);
        assertThat(readContent(1, true).joinChunks()).isEqualTo(stored);
        assertThat(readContent(2, true).joinChunks()).isEqualTo(active);
        assertThat(DeltaCodec.decode(ContentCompression.decompressContent(new ByteReader(active)))
                        .getInsertedText())
                .isEqualTo("a" + LARGE_TEXT);
    }

    @Test
    void largeContentIsNotCompressedUnlessRequested() {
        gateway.createDocument(DOCUMENT_ID, LARGE_TEXT);

        assertThat(ContentCompression.isCompressed(readContent(0, false))).isFalse();
    }

    @Test
    void smallContentIsNotCompressed() {
        gateway.createDocument(DOCUMENT_ID, "clause ".repeat(1_000) + "\n");

        assertThat(ContentCompression.isCompressed(readContent(0, true))).isFalse();
    }

    private ByteChunks readContent(long seq, boolean acceptsCompression) {
        return ((DocumentResponse.Content)
                        gateway.call(DOCUMENT_ID, new DocumentRequest.ReadContent(seq, acceptsCompression)))
                .chunks();
    }
}
