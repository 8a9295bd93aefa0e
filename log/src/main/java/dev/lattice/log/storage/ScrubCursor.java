package dev.lattice.log.storage;

import dev.lattice.log.EntryApplier;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * The progress of a {@link StoreScrubber}, which survives restarts. Times are those of the wall clock.
 *
 * @param shard the shard to scan next; the shard count once a pass is complete
 * @param nextKey the first key of {@code shard} that the pass has not read
 * @param verifiedMillis the start of the last complete pass, or of the first pass while that runs
 */
record ScrubCursor(int shard, byte[] nextKey, long passStartMillis, long verifiedMillis) implements Encodable {
    static ScrubCursor startPass(long nowMillis, long verifiedMillis) {
        return new ScrubCursor(0, EntryApplier.createKeyPrefix(0), nowMillis, verifiedMillis);
    }

    static ScrubCursor readFrom(ByteReader reader) {
        return new ScrubCursor(reader.readVarint32(), reader.readBytes(), reader.readInt64(), reader.readInt64());
    }

    ScrubCursor withNextKey(byte[] key) {
        return new ScrubCursor(shard, key, passStartMillis, verifiedMillis);
    }

    ScrubCursor finishShard(int shardCount) {
        return new ScrubCursor(
                shard + 1,
                EntryApplier.createKeyPrefix(shard + 1),
                passStartMillis,
                shard + 1 == shardCount ? passStartMillis : verifiedMillis);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(shard)
                .writeBytes(nextKey)
                .writeInt64(passStartMillis)
                .writeInt64(verifiedMillis);
    }
}
