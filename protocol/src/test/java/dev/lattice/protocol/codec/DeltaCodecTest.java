package dev.lattice.protocol.codec;

import static dev.lattice.protocol.codec.TestVectors.parseOps;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import java.io.IOException;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaCodecTest {
    private static final HexFormat HEX = HexFormat.of();

    @Test
    void matchesEncodingVectors() throws IOException {
        for (JsonNode testCase : TestVectors.readCases("delta-codec.json")) {
            Delta delta = parseOps(testCase, "ops");
            String hex = testCase.required("hex").textValue();

            assertThat(HEX.formatHex(DeltaCodec.encode(delta))).isEqualTo(hex);
            assertThat(DeltaCodec.decode(HEX.parseHex(hex))).isEqualTo(delta);
        }
    }

    @Test
    void matchesChecksumVectors() throws IOException {
        for (JsonNode testCase : TestVectors.readCases("checksum.json")) {
            int checksum = Document.fromContent(parseOps(testCase, "ops")).getChecksum();

            assertThat(Integer.toUnsignedLong(checksum))
                    .isEqualTo(testCase.required("checksum").longValue());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'', Truncated data",
        "0000, remainingBytes=1",
        "01 0b, kind=3",
        "02 00 0978, length=0",
        "01 08, trailing retain",
        "02 0a 0978, must precede the adjacent delete",
        "02 0978 0979, attributes of its predecessor",
        "01 19 eda0bd, not well-formed UTF-8",
        "01 09 80, not well-formed UTF-8",
        "01 f9ffffff07, Truncated data",
        "01 82808080808001, exceeds 31 bits",
        "02 f8ffffff3f 0a, length=2147483647",
        "ffffffff07, componentCount=2147483647",
        "01 0c 00, must not be empty",
        "01 0e 01 04626f6c64 01, must not have attributes",
        "01 0c 01 04626f6c64 04, tag=4",
        "01 0c 02 04626f6c64 01 04626f6c64 01, must sort after",
        "01 0c 01 030a7878 01, key=?xx is not in schema"
    })
    void rejectsInvalidBytes(String hex, String expectedCause) {
        assertThatThrownBy(() -> DeltaCodec.decode(HEX.parseHex(hex.replace(" ", ""))))
                .isInstanceOf(InvalidDeltaException.class)
                .hasMessageContaining(expectedCause);
    }

    /** Any other exception would stop the server that decodes the bytes. */
    @Test
    void corruptedEditThrowsOnlyInvalidDeltaExceptionAndKeepsDocumentValid() throws IOException {
        var random = new SplittableRandom(1);
        int rejectedCount = 0;
        int appliedCount = 0;
        for (JsonNode testCase : TestVectors.readCases("delta-operations.json")) {
            for (int attempt = 0; attempt < 200; attempt++) {
                Document document = Document.fromContent(parseOps(testCase, "content"));
                byte[] bytes = DeltaCodec.encode(parseOps(testCase, "first"));
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
                try {
                    document.apply(DeltaCodec.decode(bytes));
                    appliedCount++;
                } catch (InvalidDeltaException exception) {
                    rejectedCount++;
                }
                Schema.validateContent(document.toDelta());
            }
        }
        assertThat(appliedCount).isGreaterThan(1000);
        assertThat(rejectedCount).isGreaterThan(1000);
    }
}
