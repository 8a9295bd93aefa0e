package dev.lattice.log.witness;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * An owner's statement, stored in the coordinators, that other sequencers witness a shard's partial commits.
 *
 * @param number counts the delegations of {@code epoch}, from 1
 * @param inSyncIds the quorum that has each partial commit until the delegation is closed
 */
public record Delegation(int shard, long epoch, long number, List<String> inSyncIds, List<Delegate> delegates)
        implements Encodable {
    /** A sequencer that is no replica of the shard. Its answers count only if its disk dates from {@code incarnation}. */
    public record Delegate(String nodeId, long incarnation) {}

    static Delegation readFrom(ByteReader reader) {
        return new Delegation(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readList(ByteReader::readString),
                reader.readList(fields -> new Delegate(fields.readString(), fields.readVarint())));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(shard).writeVarint(epoch).writeVarint(number);
        writer.writeList(inSyncIds, ByteWriter::writeString);
        writer.writeList(
                delegates,
                (target, delegate) -> target.writeString(delegate.nodeId()).writeVarint(delegate.incarnation()));
    }

    public List<String> listDelegateIds() {
        return delegates.stream().map(Delegate::nodeId).toList();
    }

    /** Returns whether {@code nodeId} is a delegate, and has lost no disk since this delegation named it. */
    public boolean isWitnessedBy(String nodeId, long firstIncarnation) {
        return delegates.stream()
                .anyMatch(delegate -> delegate.nodeId().equals(nodeId) && delegate.incarnation() >= firstIncarnation);
    }
}
