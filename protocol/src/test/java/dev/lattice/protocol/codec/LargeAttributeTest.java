package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Attribute lists that do not fit the window through which a content is read. */
class LargeAttributeTest {
    @Test
    void readsImagesOfAnySizeAtAnyOffset() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 30; round++) {
            DeltaBuilder builder = Delta.builder();
            for (int count = 0; count < 8; count++) {
                String url = "data:image/png;base64," + "A".repeat(1 + random.nextInt(1 << random.nextInt(20)));
                builder.insert("é".repeat(random.nextInt(1 << random.nextInt(18))))
                        .insert(
                                "\uFFFC".repeat(count == 0 ? 1 + random.nextInt(30_000) : 1),
                                Attributes.of("image", url).with("alt", "Seal").with("width", count + 1));
            }
            Delta content = builder.insert("\n").build();
            byte[] bytes = DeltaCodec.encode(content);
            ByteChunks chunks = ByteChunks.wrap(bytes);

            DeltaBuilder pieces = Delta.builder();
            new ChunkedDelta(chunks).forEach(piece -> pieces.insert(piece.text(), piece.attributes()));
            assertThat(pieces.build().equals(content)).isTrue();
            assertThat(ContentCodec.decode(chunks).toDelta().equals(content)).isTrue();
            assertThat(ContentCodec.scanContent(chunks).checksum())
                    .isEqualTo(Document.fromContent(content).getChecksum());
            ByteChunks truncated = ByteChunks.wrap(Arrays.copyOf(bytes, random.nextInt(bytes.length)));
            assertThatThrownBy(() -> ContentCodec.scanContent(truncated)).isInstanceOf(InvalidDeltaException.class);
        }
    }
}
