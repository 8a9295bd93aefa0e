package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.history.Author;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueCompressionTest {
    private static final String DOCUMENT_ID = "contract";
    private static final String TEXT = "The Seller shall deliver.\n".repeat(2000);
    private static final Entry FIRST_ENTRY = new Entry("ann", "", 0, 17, DeltaCodec.encode(Delta.insertAt(0, TEXT)));

    @ParameterizedTest
    @CsvSource({"4095, false", "4096, true", "1048576, true", "1048577, false"})
    void compressesOnceAndOnlyWithinTheLimits(int length, boolean expectedCompression) {
        byte[] value = createValue(length);

        byte[] stored = ValueCompression.compressValue(value);

        assertThat(stored.length < length).isEqualTo(expectedCompression);
        assertThat(ValueCompression.compressValue(stored)).isSameAs(stored);
        assertThat(ValueCompression.getUncompressedLength(stored)).isEqualTo(length);
        assertThat(ValueCompression.decompressValue(stored)).isEqualTo(value);
    }

    @Test
    void keepsAValueThatWouldGrow() {
        var value = new byte[10_000];
        new SplittableRandom(1).nextBytes(value);
        value[0] = 1;

        assertThat(ValueCompression.compressValue(value)).isSameAs(value);
    }

    @Test
    void neverReturnsOtherBytesForADamagedValue() {
        byte[] value = createValue(10_000);
        byte[] stored = ValueCompression.compressValue(value);

        for (int index = 1; index < stored.length; index++) {
            byte[] truncated = Arrays.copyOf(stored, index);
            assertThatThrownBy(() -> ValueCompression.decompressValue(truncated))
                    .isInstanceOf(MalformedDataException.class);
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] damaged = stored.clone();
                damaged[index] ^= (byte) (1 << bit);
                try {
                    assertThat(ValueCompression.decompressValue(damaged)).isEqualTo(value);
                } catch (MalformedDataException detected) {
                    assertThat(ValueCompression.decompressValue(stored)).isEqualTo(value);
                }
            }
        }
    }

    @Test
    void compressedCreationReadsLikeAnInlineOneBeforeAndAfterItIsApplied() {
        var author = new Author("ann", "Ann");
        var inline = new LogRecord.Creation(DOCUMENT_ID, 5, FIRST_ENTRY.toBytes(), 2, author);
        byte[] payload = LogRecord.Creation.compressEntry(DOCUMENT_ID, 5, FIRST_ENTRY, 2, author)
                .encode();
        var decoded = (LogRecord.Creation) LogRecord.decode(payload);
        StoredDocument document = applyPayload(payload);
        var overlayReader = new DocumentReader(createDocument(), StoredDocument.SHARD, DOCUMENT_ID, List.of(decoded));

        assertThat(payload.length).isLessThan(TEXT.length() / 10);
        assertThat(decoded.entry()).isEqualTo(inline.entry());
        assertThat(decoded.decodeHeader().timeMillis()).isEqualTo(FIRST_ENTRY.timeMillis());
        assertThat(document.get(new DocumentKeys(StoredDocument.SHARD, DOCUMENT_ID).createHistoryKey(1)))
                .isEqualTo(decoded.compressedChunk());
        assertThat(DocumentAudit.auditDocument(document))
                .isEqualTo(DocumentAudit.auditDocument(applyPayload(inline.encode())));
        for (DocumentReader reader : List.of(overlayReader, document.createReader())) {
            assertThat(reader.readContent(1).getText()).isEqualTo(TEXT);
            assertThat(reader.isCreatedBy(FIRST_ENTRY)).isTrue();
            assertThat(reader.readFirstContentSize()).isEqualTo(FIRST_ENTRY.delta().length);
            assertThat(reader.estimateLoadBytes()).isGreaterThan(TEXT.length());
        }
    }

    private static StoredDocument createDocument() {
        return new StoredDocument(DOCUMENT_ID, value -> () -> value);
    }

    private static StoredDocument applyPayload(byte[] payload) {
        StoredDocument document = createDocument();
        document.applyEntries(List.of(new LogEntry(1, 1, payload)));
        return document;
    }

    private static byte[] createValue(int length) {
        var value = new byte[length];
        for (int index = 0; index < length; index++) {
            value[index] = (byte) (1 + index % 23);
        }
        return value;
    }
}
