package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * What a node stores of a shard whose partial commits it witnesses. It refuses each delegation before
 * {@code (minEpoch, minNumber)}.
 */
public record DelegateState(long minEpoch, long minNumber, LogPrefix commit) implements Encodable {
    static final DelegateState EMPTY = new DelegateState(0, 0, LogPrefix.EMPTY);

    static DelegateState readFrom(ByteReader reader) {
        return new DelegateState(reader.readVarint(), reader.readVarint(), LogPrefix.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        commit.writeTo(writer.writeVarint(minEpoch).writeVarint(minNumber));
    }

    boolean acceptsDelegation(long epoch, long number) {
        return epoch != minEpoch ? epoch > minEpoch : number >= minNumber;
    }
}
