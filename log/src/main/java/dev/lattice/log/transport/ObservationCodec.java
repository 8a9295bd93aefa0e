package dev.lattice.log.transport;

import dev.lattice.protocol.cluster.WitnessRecord.Observation;
import dev.lattice.protocol.cluster.WitnessRecord.Report;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;

/** Encodes the observations that both ends of a replication link send. */
final class ObservationCodec {
    private ObservationCodec() {}

    static Observation readObservation(ByteReader reader) {
        return new Observation(
                reader.readString(),
                reader.readString(),
                new Report(reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readInt64()));
    }

    static void writeObservation(ByteWriter writer, Observation observation) {
        Report report = observation.report();
        writer.writeString(observation.witnessId()).writeString(observation.nodeId());
        writer.writeVarint(report.incarnation()).writeVarint(report.writeCounter());
        writer.writeVarint(report.number()).writeInt64(report.createdAtNanos());
    }
}
