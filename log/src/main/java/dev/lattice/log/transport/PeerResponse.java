package dev.lattice.log.transport;

import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.WitnessRecord.Observation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sequencer sends on a replication link that it accepted. A frame holds one or more messages. */
public sealed interface PeerResponse extends TypedMessage {
    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable PeerResponse readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Observations.TYPE -> new Observations(fields.readList(ObservationCodec::readObservation));
            case HeartbeatReply.TYPE -> new HeartbeatReply(fields.readVarint(), fields.readBoolean());
            case Vote.TYPE ->
                new Vote(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readBoolean(),
                        fields.readBoolean(),
                        ReplicaSummary.readFrom(fields),
                        fields.readBoolean());
            case NewerRecord.TYPE -> new NewerRecord(RecordCodec.readRecord(fields));
            case FenceReply.TYPE ->
                new FenceReply(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readBoolean(),
                        ReplicaSummary.readFrom(fields));
            case Ack.TYPE ->
                new Ack(fields.readVarint32(), fields.readVarint(), fields.readVarint(), fields.readBoolean());
            case ProbeRequired.TYPE -> new ProbeRequired(fields.readVarint32(), fields.readVarint());
            case Superseded.TYPE -> new Superseded(fields.readVarint32(), fields.readVarint());
            case ConfirmReply.TYPE -> new ConfirmReply(fields.readVarint32(), fields.readVarint(), fields.readVarint());
            case StoreCommitReply.TYPE ->
                new StoreCommitReply(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readBoolean(),
                        fields.readVarint(),
                        fields.readVarint());
            case FenceDelegationsReply.TYPE ->
                new FenceDelegationsReply(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readVarint(),
                        LogPrefix.readFrom(fields));
            default -> null;
        };
    }

    /** A response that is valid only under one epoch of a shard. */
    sealed interface EpochResponse extends PeerResponse, ShardMessage {
        long epoch();
    }

    /** Answers a heartbeat, and says whether shards may be handed over to the sender. */
    record HeartbeatReply(long incarnation, boolean eligibleOwner) implements PeerResponse {
        static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(incarnation).writeBoolean(eligibleOwner);
        }
    }

    /** Answers a pre-vote for the record at {@code epoch}. A claimant that is behind should catch up from the sender.
     * A {@code damaged} sender is in service with unreadable keys. */
    record Vote(int shard, long epoch, boolean granted, boolean claimantBehind, ReplicaSummary summary, boolean damaged)
            implements EpochResponse {
        static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeBoolean(granted).writeBoolean(claimantBehind);
            summary.writeTo(writer);
            writer.writeBoolean(damaged);
        }
    }

    /** Answers a pre-vote for an outdated record. */
    record NewerRecord(Versioned<ShardRecord> record) implements PeerResponse, RecordMessage {
        static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }
    }

    /** Sent once the promise and the reported log are fsynced. An {@code overloaded} sender accepts no entries yet. */
    record FenceReply(int shard, long epoch, boolean overloaded, ReplicaSummary summary) implements EpochResponse {
        static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeBoolean(overloaded);
            summary.writeTo(writer);
        }
    }

    /** The owner's log through {@code matchIndex} is fsynced. */
    record Ack(int shard, long epoch, long matchIndex, boolean verified) implements EpochResponse {
        static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeVarint(matchIndex).writeBoolean(verified);
        }
    }

    /** The sender has refused an append or finished a catch-up, so the owner must fence it again to learn its log. */
    record ProbeRequired(int shard, long epoch) implements EpochResponse {
        static final int TYPE = 6;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch);
        }
    }

    /** The sender has promised a higher epoch, or {@code epoch} to another owner. */
    record Superseded(int shard, long epoch) implements EpochResponse {
        static final int TYPE = 7;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch);
        }
    }

    /** The sender is verified, and {@code epoch} is its promised epoch. */
    record ConfirmReply(int shard, long epoch, long round) implements EpochResponse {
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
    record Observations(List<Observation> observations) implements PeerResponse {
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

    /** If {@code accepted}, delegation {@code number} is not fenced, and a position at or after {@code index} is fsynced. */
    record StoreCommitReply(int shard, long epoch, long number, boolean accepted, long index, long round)
            implements EpochResponse {
        static final int TYPE = 10;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeVarint(number);
            writer.writeBoolean(accepted).writeVarint(index).writeVarint(round);
        }
    }

    /** The fence is fsynced. {@code commit} covers what the sender has witnessed since {@code firstIncarnation}. */
    record FenceDelegationsReply(int shard, long epoch, long number, long firstIncarnation, LogPrefix commit)
            implements EpochResponse {
        static final int TYPE = 11;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(epoch).writeVarint(number);
            commit.writeTo(writer.writeVarint(firstIncarnation));
        }
    }
}
