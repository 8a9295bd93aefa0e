package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text is validated and hashed in blocks of 1,024 units. */
class LongTextTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1022, 1023, 1024, 2047})
    void findsInvalidUnitAtAnyOffset(int offset) {
        for (String invalid : new String[] {"\uD83D", "\uDE00", "\uD83D😀", "\uDE00\uDE00", "\u0001"}) {
            assertThatThrownBy(() -> Document.fromText("x".repeat(offset) + invalid + "\n"))
                    .hasMessageEndingWith("offset=" + offset);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1022, 1023, 1024, 2047})
    void hashesContentAsOneUnitAtATimeWould(int offset) {
        Delta content = Delta.builder()
                .insert("x".repeat(offset) + "😀", Attributes.of("bold", true))
                .insert("é".repeat(3000) + "\n")
                .build();
        int expectedChecksum = 0;
        for (Component insert : content.getComponents()) {
            for (char unit : insert.text().toCharArray()) {
                expectedChecksum = expectedChecksum * Checksums.MULTIPLIER
                        + unit
                        + insert.attributes().getChecksum();
            }
        }

        var scanner = new ContentScanner();
        Document.fromContent(content).visitUtf8Runs(scanner);
        assertThat(scanner.finishContent().checksum()).isEqualTo(expectedChecksum);
        assertThat(Document.fromContent(content).getChecksum()).isEqualTo(expectedChecksum);
    }
}
