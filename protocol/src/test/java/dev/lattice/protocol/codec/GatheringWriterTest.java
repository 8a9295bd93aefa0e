package dev.lattice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GatheringWriterTest {
    @Test
    void writesSameBytesAsCopyingWriter() {
        for (int seed = 0; seed < 200; seed++) {
            var expected = new ByteWriter();
            writeRandomValues(expected, new Random(seed), 3);
            var gathering = ByteWriter.createGathering(1);
            writeRandomValues(gathering, new Random(seed), 3);

            var joined = ByteBuffer.allocate(gathering.size());
            ByteWriter.createGathering(1).writeAll(gathering).listSegments().forEach(joined::put);
            assertThat(joined.flip().equals(ByteBuffer.wrap(expected.toByteArray())))
                    .as("seed=%d", seed)
                    .isTrue();
            assertThat(joined.equals(ByteBuffer.wrap(gathering.toByteArray())))
                    .as("seed=%d", seed)
                    .isTrue();
        }
    }

    @Test
    void keepsLargeValueByReference() {
        var value = new byte[1 << 20];

        var writer = ByteWriter.createGathering(1).writeDelimited(fields -> fields.writeBytes(value));

        assertThat(writer.listSegments().get(1).array() == value).isTrue();
    }

    private static void writeRandomValues(ByteWriter writer, Random random, int depth) {
        for (int count = random.nextInt(4); count > 0; count--) {
            if (depth > 0 && random.nextBoolean()) {
                writer.writeDelimited(fields -> writeRandomValues(fields, random, depth - 1));
            } else {
                var value = new byte[random.nextBoolean() ? random.nextInt(200) : 70_000];
                random.nextBytes(value);
                writer.writeBytes(value);
            }
        }
    }
}
