package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The content of a probe, in either direction of a live link.
 *
 * @param outliers the nodes of the receiver's role that the sender finds slow or silent, with their mean delay in
 *     milliseconds
 * @param verdicts the degraded nodes of the sender's role and cell
 * @param relayedVerdicts the degraded nodes of the receiver's role, in the cells that the sender observes
 * @param observing whether the two ends observe each other. Otherwise only {@code relayedVerdicts} is current
 */
public record HealthReport(
        Map<String, Long> outliers, List<String> verdicts, List<String> relayedVerdicts, boolean observing)
        implements Encodable {
    public static HealthReport readFrom(ByteReader reader) {
        List<String> outlierIds = reader.readList(ByteReader::readString);
        List<String> verdicts = reader.readList(ByteReader::readString);
        List<Long> delays = reader.readList(ByteReader::readVarint);
        if (delays.size() != outlierIds.size()) {
            throw new MalformedDataException(
                    "A probe has outlierCount=" + outlierIds.size() + " but delayCount=" + delays.size());
        }
        var outliers = new LinkedHashMap<String, Long>();
        for (int index = 0; index < outlierIds.size(); index++) {
            outliers.put(outlierIds.get(index), delays.get(index));
        }
        return new HealthReport(outliers, verdicts, reader.readList(ByteReader::readString), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(List.copyOf(outliers.keySet()), ByteWriter::writeString)
                .writeList(verdicts, ByteWriter::writeString)
                .writeList(List.copyOf(outliers.values()), ByteWriter::writeVarint)
                .writeList(relayedVerdicts, ByteWriter::writeString)
                .writeBoolean(observing);
    }
}
