package dev.lattice.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HealthReportTest {
    private static final HealthReport REPORT = new HealthReport(Map.of("a", 250L), List.of("b"), List.of("c"), false);

    @Test
    void survivesEncoding() {
        assertThat(decodeReport(REPORT)).isEqualTo(REPORT);
    }

    @Test
    void rejectsOutlierWithoutDelay() {
        assertThatThrownBy(() -> decodeReport(
                        writer -> writeId(writeId(writer, "a"), "b").writeVarint(0)))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("delayCount=0");
    }

    private static ByteWriter writeId(ByteWriter writer, String nodeId) {
        return writer.writeList(List.of(nodeId), ByteWriter::writeString);
    }

    private static HealthReport decodeReport(Encodable fields) {
        return HealthReport.readFrom(new ByteReader(fields.toBytes()));
    }
}
