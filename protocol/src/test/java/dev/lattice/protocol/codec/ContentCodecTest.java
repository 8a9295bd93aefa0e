package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@link ContentCodec} with the path through {@link DeltaCodec} and {@link Document#fromContent}. */
class ContentCodecTest {
    private static final List<String> TEXTS =
            List.of("a", "the Seller ", "\t", "\u007f", "é", "“", "你", "\uFFFD", "😀");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodedDocumentBehavesLikeOneFromDeltaThroughEdits() {
        for (int round = 0; round < 150; round++) {
            Delta content = createContent(1 + random.nextInt(12_000), 1 << random.nextInt(12));
            Document expected = Document.fromContent(content);
            Document actual = ContentCodec.decode(new ByteReader(DeltaCodec.encode(content)));
            for (int step = 0; step < 12; step++) {
                byte[] encoded = DeltaCodec.encode(expected.toDelta());
                assertThat(ContentCodec.encode(actual).joinChunks()).isEqualTo(encoded);
                assertThat(ContentCodec.encode(expected).joinChunks()).isEqualTo(encoded);
                assertThat(ContentCodec.scanContent(ByteChunks.wrap(encoded)).checksum())
                        .isEqualTo(expected.getChecksum());
                assertThat(actual.getChecksum()).isEqualTo(expected.getChecksum());
                assertThat(actual.getFormatBytes()).isEqualTo(expected.getFormatBytes());
                int start = random.nextInt(expected.getLength());
                int end = random.nextInt(start, expected.getLength() + 1);
                assertThat(actual.getCharAt(start)).isEqualTo(expected.getCharAt(start));
                assertThat(actual.getSlice(start, end)).isEqualTo(expected.getSlice(start, end));

                Delta edit = createEdit(expected.getLength());
                assertThat(findRejection(() -> applyEdit(actual, edit)))
                        .isEqualTo(findRejection(() -> applyEdit(expected, edit)));
            }
        }
    }

    @Test
    void convertsLongRunsInSmallChunks() {
        for (int round = 0; round < 12; round++) {
            Delta content = createContent(600_000, 4 << (2 * round % 20));
            byte[] expected = DeltaCodec.encode(content);
            ByteChunks encoded = ContentCodec.encode(Document.fromContent(content));
            assertThat(encoded.joinChunks()).isEqualTo(expected);
            encoded.visitChunks(chunk -> assertThat(chunk.length).isLessThanOrEqualTo(64 << 10));

            var encoder = new ContentEncoder();
            content.getComponents().forEach(run -> encoder.appendText(run.text(), 0, run.length(), run.attributes()));
            assertThat(encoder.build().joinChunks()).isEqualTo(expected);

            Document decoded = ContentCodec.decode(encoded);
            assertThat(decoded.toDelta()).isEqualTo(content);
            assertThat(decoded.getFormatBytes()).isEqualTo(content.getFormatBytes());
            assertThat(ContentCodec.scanContent(encoded).checksum())
                    .isEqualTo(decoded.getChecksum())
                    .isEqualTo(Document.fromContent(content).getChecksum());
            assertThatThrownBy(() -> ContentCodec.scanContent(encoded.getSlice(0, random.nextInt(expected.length))))
                    .isInstanceOf(InvalidDeltaException.class);
        }
    }

    @Test
    void rejectsLongRunOfContinuationBytes() {
        byte[] bytes = DeltaCodec.encode(Delta.insertAt(0, "x".repeat(100_000) + "\n"));
        Arrays.fill(bytes, 100, 90_000, (byte) 0x80);

        assertThatThrownBy(() -> ContentCodec.decode(ByteChunks.wrap(bytes)))
                .hasMessageContaining("not well-formed UTF-8");
    }

    @Test
    void acceptsExactlyTheCorruptedContentsThatDeltaCodecAccepts() {
        int acceptedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = DeltaCodec.encode(createContent(round % 20 == 0 ? 3000 : 40, round % 20 == 0 ? 500 : 3));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            Supplier<Document> decodeExpected = () -> Document.fromContent(DeltaCodec.decode(bytes));
            Supplier<Document> decodeActual = () -> ContentCodec.decode(new ByteReader(bytes));
            boolean isValid = findRejection(decodeExpected).isEmpty();

            assertThat(findRejection(decodeActual).isEmpty()).isEqualTo(isValid);
            assertThat(findRejection(() -> ContentCodec.scanContent(ByteChunks.wrap(bytes)))
                            .isEmpty())
                    .isEqualTo(isValid);
            if (isValid) {
                acceptedCount++;
                assertThat(decodeActual.get().toDelta())
                        .isEqualTo(decodeExpected.get().toDelta());
                assertThat(decodeActual.get().getChecksum())
                        .isEqualTo(decodeExpected.get().getChecksum());
            }
        }
        assertThat(acceptedCount).isBetween(1000, 19_000);
    }

    @ParameterizedTest
    @CsvSource({
        "00, must end in a newline",
        "01 0961, must end in a newline",
        "02 08 090a, only inserts",
        "02 0961 090a, canonical form",
        "02 01 090a, only inserts",
        "01 090a 00, remainingBytes=1",
        "01 190a, Truncated data",
        "01 21 c3a9 0d 0a, U+000D at offset=1",
        "01 19 c080 0a, not well-formed UTF-8",
        "01 21 e09fbf 0a, not well-formed UTF-8",
        "01 21 eda0bd 0a, not well-formed UTF-8",
        "01 29 f4908080 0a, not well-formed UTF-8",
        "01 19 0a e4bd, not well-formed UTF-8",
        "01 0d 0a 01 04626f6c64 01, inline attribute",
        "01 0d 0a 01 04626f6c64 00, null attribute",
        "01 15 610a 01 06696e64656e74 0301, line attribute"
    })
    void namesTheCauseOfInvalidContent(String hex, String expectedCause) {
        assertThatThrownBy(() ->
                        ContentCodec.scanContent(ByteChunks.wrap(HexFormat.of().parseHex(hex.replace(" ", "")))))
                .isInstanceOf(InvalidDeltaException.class)
                .hasMessageContaining(expectedCause);
    }

    private Delta createContent(int length, int meanRunLength) {
        DeltaBuilder content = Delta.builder();
        Attributes attributes = Attributes.NONE;
        for (int index = 0; index < length; ) {
            if (random.nextInt(meanRunLength) == 0) {
                attributes = switch (random.nextInt(3)) {
                    case 0 -> Attributes.NONE;
                    case 1 -> Attributes.of("bold", true);
                    default -> Attributes.of("link", "https://example.com/" + random.nextInt(12));
                };
                if (random.nextInt(3) == 0) {
                    content.insert("\n", random.nextBoolean() ? Attributes.of("block", "h1") : Attributes.NONE);
                }
            }
            String text = TEXTS.get(random.nextInt(TEXTS.size()));
            content.insert(text, attributes);
            index += text.length();
        }
        return content.insert("\n").build();
    }

    /** Returns an edit that may be invalid. */
    private Delta createEdit(int documentLength) {
        int start = random.nextInt(documentLength);
        int length = Math.min(documentLength - start - 1, 1 + random.nextInt(1 << random.nextInt(14)));
        DeltaBuilder edit = Delta.builder().retain(start);
        return switch (random.nextInt(4)) {
            case 0 -> edit.insert("😀x".repeat(1 + length / 8)).build();
            case 1 -> edit.delete(length).build();
            case 2 -> edit.retain(length, Attributes.of("italic", true)).build();
            default -> edit.retain(length, Attributes.of("bold", null)).build();
        };
    }

    private static Document applyEdit(Document document, Delta edit) {
        document.apply(edit);
        return document;
    }

    private static Optional<InvalidDeltaException.Reason> findRejection(Supplier<?> action) {
        try {
            var unused = action.get();
            return Optional.empty();
        } catch (InvalidDeltaException exception) {
            return Optional.of(exception.getReason());
        }
    }
}
