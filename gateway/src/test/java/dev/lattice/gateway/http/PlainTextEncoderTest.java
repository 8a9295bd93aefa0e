package dev.lattice.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.PlainText;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlainTextEncoderTest {
    private static final char[] UNITS = {'a', '\r', '\n', '\f', 0, 0xFEFF, 0xD83D, 0xDE00};

    @Test
    void removesTerminalCodesThatSpanWrites() {
        var encoder = new PlainTextEncoder();
        char[] units = "Pay \033[1;32m500\033(B\033[m [32m\n".toCharArray();
        for (int index = 0; index < units.length; index++) {
            encoder.write(units, index, 1);
        }

        assertThat(DeltaCodec.decode(encoder.buildContent().joinChunks()))
                .isEqualTo(Delta.insertAt(0, "Pay 500 [32m\n"));
    }

    @Test
    void givesSameContentHoweverTextIsSplit() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            var units = new char[random.nextInt(8)];
            for (int index = 0; index < units.length; index++) {
                units[index] = UNITS[random.nextInt(UNITS.length)];
            }
            var encoder = new PlainTextEncoder();
            for (int offset = 0; offset < units.length; ) {
                int length = random.nextInt(units.length - offset + 1);
                encoder.write(units, offset, length);
                offset += length;
            }

            String expected = PlainText.normalizeText(new String(units).replaceFirst("^\uFEFF", ""));
            assertThat(DeltaCodec.decode(encoder.buildContent().joinChunks()))
                    .isEqualTo(Delta.insertAt(0, expected.endsWith("\n") ? expected : expected + "\n"));
        }
    }
}
