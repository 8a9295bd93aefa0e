package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ContentCompressionTest {
    private final byte[] content = createContent(16);

    /** A download is continued from another owner, which may hold the content in other chunks. */
    @Test
    void resultDoesNotDependOnChunks() {
        byte[] compressed = compressContent();
        ByteChunks chunked = new ByteChunks(
                List.of(Arrays.copyOf(content, 70_001), Arrays.copyOfRange(content, 70_001, content.length)));

        assertThat(ContentCompression.compressContent(chunked).joinChunks()).isEqualTo(compressed);
        assertThat(ContentCompression.decompressContent(new ByteReader(compressed))
                        .getBuffer())
                .isEqualTo(content);
    }

    @Test
    void keepsIncompressibleContent() {
        ByteChunks random = ByteChunks.wrap(createContent(256));

        assertThat(ContentCompression.compressContent(random)).isSameAs(random);
    }

    @Test
    void rejectsTruncatedStream() {
        var reader = new ByteReader(compressContent(), 0, 10_000);

        assertThatThrownBy(() -> ContentCompression.decompressContent(reader))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("ends before");
    }

    private byte[] compressContent() {
        return ContentCompression.compressContent(ByteChunks.wrap(content)).joinChunks();
    }

    private static byte[] createContent(int symbolCount) {
        var random = new Random(1);
        var bytes = new byte[300_000];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) (1 + random.nextInt(symbolCount));
        }
        return bytes;
    }
}
