package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * The durable state of a replica, apart from its entries.
 *
 * @param promisedOwner the only node that may use {@code promisedEpoch}, or empty if it is not known yet
 * @param needsCopy whether the stored state is damaged or incomplete, so that only a shard copy can restore it
 * @param discardedPosition the highest position that the replica has dropped to make room for a copy. It may have
 *     acknowledged that position, so its answer supports only a takeover that adopts a log at least as high.
 */
public record ReplicaState(
        long promisedEpoch,
        String promisedOwner,
        Verification verification,
        boolean needsCopy,
        LogPosition discardedPosition)
        implements Encodable {
    /** The state of a shard of which the disk has no record. */
    static final ReplicaState ABSENT = new ReplicaState(0, "", Verification.STALE, false, LogPosition.START);

    public static ReplicaState readFrom(ByteReader reader) {
        return new ReplicaState(
                reader.readVarint(),
                reader.readString(),
                Verification.readFrom(reader),
                reader.readBoolean(),
                LogPosition.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(promisedEpoch).writeString(promisedOwner);
        writer.writeByte(verification.ordinal()).writeBoolean(needsCopy);
        discardedPosition.writeTo(writer);
    }

    public boolean isVerified() {
        return verification == Verification.VERIFIED;
    }

    ReplicaState withPromise(long epoch, String owner) {
        return new ReplicaState(epoch, owner, verification, needsCopy, discardedPosition);
    }

    ReplicaState withHealth(ReplicaHealth health) {
        return new ReplicaState(
                promisedEpoch, promisedOwner, health.verification(), health.needsCopy(), health.discardedPosition());
    }
}
