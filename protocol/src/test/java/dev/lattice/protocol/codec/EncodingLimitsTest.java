package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.InvalidDeltaException;
import org.junit.jupiter.api.Test;

class EncodingLimitsTest {
    @Test
    void growsABufferOfOneGibibyteInOneStep() {
        assertThat(ByteWriter.computeCapacity(1 << 30, 1 << 30, 1)).isGreaterThan(2_000_000_000);
        assertThatThrownBy(() -> ByteWriter.computeCapacity(2_000_000_000, 2_000_000_000, 200_000_000))
                .hasMessageContaining("requiredBytes=2200000000");
    }

    @Test
    void refusesToRepeatALinkBeyondTheSizeOfAnyContent() {
        Attributes link = Attributes.of("link", "https://example.com/" + "契".repeat(2000));
        DeltaBuilder builder = Delta.builder();
        for (int index = 0; index < 10_000; index++) {
            builder.retain(1).retain(1, link);
        }
        Delta delta = builder.build();

        assertThatThrownBy(() -> DeltaCodec.encode(delta)).isInstanceOf(InvalidDeltaException.class);
        assertThatThrownBy(() -> OutlineCodec.encode(delta)).isInstanceOf(InvalidDeltaException.class);
    }
}
