package dev.lattice.log.transport;

import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.WitnessRecord.Observation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sequencer sends on a replication link that it opened. A frame holds one or more messages. */
public sealed interface PeerRequest extends TypedMessage {
    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable PeerRequest readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Observations.TYPE -> new Observations(fields.readList(ObservationCodec::readObservation));
            case Heartbeat.TYPE -> new Heartbeat();
            case LeaseSet.TYPE -> new LeaseSet(fields.readList(Lease::readFrom));
            case PreVote.TYPE -> new PreVote(RecordCodec.readRecord(fields), fields.readVarint());
            case RecordNotice.TYPE -> new RecordNotice(RecordCodec.readRecord(fields));
            case Fence.TYPE -> new Fence(RecordCodec.readRecord(fields));
            case Append.TYPE ->
                new Append(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readVarint(),
                        EntryBatch.readFrom(fields));
            case CatchUp.TYPE -> new CatchUp(fields.readVarint32(), fields.readVarint(), fields.readBoolean());
            case Confirm.TYPE -> new Confirm(fields.readVarint32(), fields.readVarint(), fields.readVarint());
            case StoreCommit.TYPE -> StoreCommit.readFields(fields);
            case RelayCommit.TYPE ->
                new RelayCommit(fields.readString(), fields.readString(), StoreCommit.readFields(fields));
            case FenceDelegations.TYPE ->
                new FenceDelegations(fields.readVarint32(), fields.readVarint(), fields.readVarint());
            default -> null;
        };
    }

    /** A shard that the sender serves or is taking over. */
    record Lease(int shard, long epoch) implements Encodable, ShardMessage {
        static Lease readFrom(ByteReader reader) {
            return new Lease(reader.readVarint32(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch);
        }
    }

    /** Renews the leases of the last {@link LeaseSet} on this link. */
    record Heartbeat() implements PeerRequest {
        static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** Replaces the set of leases that the sender renews. Sent when the set changes, and on every new link. */
    record LeaseSet(List<Lease> leases) implements PeerRequest {
        static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(leases, (target, lease) -> lease.writeTo(target));
        }
    }

    /** Asks whether the receiver would support a claim that replaces {@code record}. */
    record PreVote(Versioned<ShardRecord> record, long lastIndex) implements PeerRequest, RecordMessage {
        static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            RecordMessage.super.writeFields(writer);
            writer.writeVarint(lastIndex);
        }
    }

    /** Tells the new owner about a handover sooner than its watch would. */
    record RecordNotice(Versioned<ShardRecord> record) implements PeerRequest, RecordMessage {
        static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }
    }

    /** Asks the receiver to promise the epoch of {@code record} and to report its log. Repeats serve as probes. */
    record Fence(Versioned<ShardRecord> record) implements PeerRequest, RecordMessage {
        static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }
    }

    /** Replicates entries. An unverified receiver is verified once it matches through a positive {@code verificationIndex}. */
    record Append(int shard, long epoch, long commitIndex, long verificationIndex, EntryBatch batch)
            implements PeerRequest, ShardMessage {
        static final int TYPE = 6;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard)
                    .writeVarint(epoch)
                    .writeVarint(commitIndex)
                    .writeVarint(verificationIndex);
            batch.writeTo(writer);
        }
    }

    /** Tells a replica to fetch what the owner no longer has in memory, or a whole copy if it has {@code diverged}. */
    record CatchUp(int shard, long epoch, boolean diverged) implements PeerRequest, ShardMessage {
        static final int TYPE = 7;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeBoolean(diverged);
        }
    }

    /** Asks whether {@code epoch} is still the promised one. */
    record Confirm(int shard, long epoch, long round) implements PeerRequest, ShardMessage {
        static final int TYPE = 8;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeVarint(round);
        }
    }

    /** What witnesses have seen of the receiver, or the sender's own position for the receiver to witness. */
    record Observations(List<Observation> observations) implements PeerRequest {
        static final int TYPE = 20;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(observations, ObservationCodec::writeObservation);
        }
    }

    /** Asks the delegate that was named at {@code incarnation} to witness {@code commit} and confirmation {@code round}. */
    record StoreCommit(int shard, long epoch, long number, long incarnation, long round, LogPrefix commit)
            implements PeerRequest, ShardMessage {
        static final int TYPE = 10;

        static StoreCommit readFields(ByteReader fields) {
            return new StoreCommit(
                    fields.readVarint32(),
                    fields.readVarint(),
                    fields.readVarint(),
                    fields.readVarint(),
                    fields.readVarint(),
                    LogPrefix.readFrom(fields));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeVarint(number);
            commit.writeTo(writer.writeVarint(incarnation).writeVarint(round));
        }
    }

    /**
     * A commit that the owner has synced, on its way to a delegate. The in-sync follower passes it on once it has synced it
     * too, and the delegate answers the owner. {@code request} confirms no round.
     */
    record RelayCommit(String ownerId, String delegateId, StoreCommit request) implements PeerRequest, ShardMessage {
        static final int TYPE = 12;

        @Override
        public int shard() {
            return request.shard();
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            request.writeFields(writer.writeString(ownerId).writeString(delegateId));
        }
    }

    /** Asks a delegate to refuse the delegations before {@code (epoch, number)}, and to report its highest commit. */
    record FenceDelegations(int shard, long epoch, long number) implements PeerRequest, ShardMessage {
        static final int TYPE = 11;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeVarint(number);
        }
    }
}
