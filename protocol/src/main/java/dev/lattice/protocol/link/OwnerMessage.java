package dev.lattice.protocol.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sequencer sends on a live link, one message per frame. */
public sealed interface OwnerMessage extends TypedMessage {
    private static int readFeatureLevel(ByteReader fields) {
        int level = FeatureLevel.readAppended(fields);
        if (level < FeatureLevel.LOWEST) {
            throw new MalformedDataException(
                    "The sequencer runs at featureLevel=%d, but this release needs level %d; upgrade the sequencers first"
                            .formatted(level, FeatureLevel.LOWEST));
        }
        return level;
    }

    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable OwnerMessage readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case ShardMap.TYPE ->
                new ShardMap(
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint32(),
                        fields.readList(NodeAddress::readFrom),
                        fields.readList(ShardRoute::readFrom),
                        readFeatureLevel(fields),
                        fields.readString(),
                        fields.readList(ByteReader::readString));
            case Probe.TYPE -> new Probe(HealthReport.readFrom(fields));
            case ProbeReply.TYPE -> new ProbeReply(fields.readVarint());
            case Gateways.TYPE ->
                new Gateways(
                        fields.readList(list -> GatewayIdentity.readFrom(list.readDelimited())),
                        fields.readList(ByteReader::readString));
            case Subscribed.TYPE ->
                new Subscribed(fields.readVarint32(), fields.readVarint(), fields.readVarint(), fields.readVarint());
            case SubscriptionEnded.TYPE ->
                new SubscriptionEnded(
                        fields.readVarint32(), ErrorCode.fromWireName(fields.readString()), fields.readString());
            case Entries.TYPE ->
                new Entries(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readList(ByteReader::readBytes),
                        fields.readVarint32());
            case Inspect.TYPE -> new Inspect(fields.readVarint(), fields.readString(), fields.readVarint());
            case Checksum.TYPE -> new Checksum(fields.readVarint32(), fields.readVarint(), fields.readInt32());
            case Resend.TYPE ->
                new Resend(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readVarint32());
            case Rejected.TYPE ->
                new Rejected(
                        fields.readVarint32(),
                        fields.readVarint(),
                        ErrorCode.fromWireName(fields.readString()),
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint());
            case Presence.TYPE -> new Presence(fields.readVarint32(), fields.readList(ByteReader::readBytes));
            case PresenceList.TYPE ->
                new PresenceList(
                        fields.readVarint32(),
                        fields.readList(ByteReader::readBytes),
                        fields.readVarint32(),
                        fields.readBoolean());
            case DocumentChanged.TYPE -> new DocumentChanged(fields.readString());
            case ConflictsChanged.TYPE ->
                new ConflictsChanged(
                        fields.readVarint32(),
                        fields.readList(ByteReader::readString),
                        fields.hasRemaining() ? MarkChanges.readFrom(fields) : null,
                        fields.hasRemaining() ? fields.readVarint() : 0);
            case CommentsChanged.TYPE ->
                new CommentsChanged(
                        fields.readVarint32(),
                        fields.readString(),
                        fields.readBytes(),
                        fields.hasRemaining() ? fields.readVarint() : 0);
            case SchemaRaised.TYPE -> new SchemaRaised(fields.readVarint32(), fields.readVarint32());
            case Frozen.TYPE -> new Frozen(fields.readVarint32());
            case Revocations.TYPE -> new Revocations(fields.readList(Revocation::readFrom));
            case ResumeKey.TYPE -> new ResumeKey(fields.readVarint32(), fields.readBytes());
            case ClockReply.TYPE -> new ClockReply(fields.readInt64(), fields.readInt64());
            default -> null;
        };
    }

    /** A message about one subscription. */
    sealed interface SubscriptionMessage extends OwnerMessage {
        int subscriptionId();
    }

    /**
     * The first map has every node and shard; later ones list only changes. {@code nodeId} is the sender, and {@code
     * featureLevel} is that of the cluster.
     *
     * @param retiredNodeIds in every map, all sequencers that an operator has drained or removed
     */
    record ShardMap(
            String nodeId,
            long clusterId,
            int shardCount,
            List<NodeAddress> nodes,
            List<ShardRoute> routes,
            int featureLevel,
            String cell,
            List<String> retiredNodeIds)
            implements OwnerMessage {
        public static final int TYPE = 1;

        /** Creates the map of a cluster whose sequencers are all active. */
        public ShardMap(
                String nodeId,
                long clusterId,
                int shardCount,
                List<NodeAddress> nodes,
                List<ShardRoute> routes,
                int featureLevel,
                String cell) {
            this(nodeId, clusterId, shardCount, nodes, routes, featureLevel, cell, List.of());
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(nodeId)
                    .writeVarint(clusterId)
                    .writeVarint(shardCount)
                    .writeList(nodes, (output, node) -> node.writeTo(output))
                    .writeList(routes, (output, route) -> route.writeTo(output))
                    .writeVarint(featureLevel)
                    .writeString(cell)
                    .writeList(retiredNodeIds, ByteWriter::writeString);
        }
    }

    /** Answered at once. Sent every 125 ms on an observed link, and on others when the relayed verdicts change. */
    record Probe(HealthReport report) implements OwnerMessage {
        public static final int TYPE = 30;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            report.writeTo(writer);
        }
    }

    /** Answers the gateway's oldest unanswered probe, with this node's share of a commit or its delay by packet loss. */
    record ProbeReply(long extraMicros) implements OwnerMessage {
        public static final int TYPE = 31;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(extraMicros);
        }
    }

    /** The first lists every gateway that the sender observes and hears; later ones list only changes. */
    record Gateways(List<GatewayIdentity> added, List<String> removedIds) implements OwnerMessage {
        public static final int TYPE = 32;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(added, ByteWriter::writeDelimited).writeList(removedIds, ByteWriter::writeString);
        }
    }

    /** Accepts a subscription, whose later entries follow {@code headSeq}. That is linearizable unless the subscription
     * resumes an earlier one, whose missed entries may precede this message.
     */
    record Subscribed(int subscriptionId, long epoch, long generation, long headSeq) implements SubscriptionMessage {
        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeVarint(epoch)
                    .writeVarint(generation)
                    .writeVarint(headSeq);
        }
    }

    /** Refuses or ends a subscription. */
    record SubscriptionEnded(int subscriptionId, ErrorCode code, String message) implements SubscriptionMessage {
        public static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId).writeString(code.getWireName()).writeString(message);
        }
    }

    /** Committed entries. After the link was unwritable, {@code firstSeq} may skip ahead, with or without entries; the gateway then reads the gap with a request.
     *
     * @param replicationMicros how long the owner waited for a quorum to store the latest commit
     */
    record Entries(int subscriptionId, long firstSeq, List<byte[]> entries, int replicationMicros)
            implements SubscriptionMessage {
        public static final int TYPE = 5;

        public Entries(int subscriptionId, long firstSeq, List<byte[]> entries) {
            this(subscriptionId, firstSeq, entries, 0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeVarint(firstSeq)
                    .writeList(entries, ByteWriter::writeBytes)
                    .writeVarint(replicationMicros);
        }
    }

    /** The checksum of the content at a committed {@code seq}, sent when editing has paused. */
    record Checksum(int subscriptionId, long seq, int checksum) implements SubscriptionMessage {
        public static final int TYPE = 6;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId).writeVarint(seq).writeInt32(checksum);
        }
    }

    /** Asks, for an operator, about a document's clients and its slow edits within {@code maxAgeMillis}. */
    record Inspect(long inspectionId, String documentId, long maxAgeMillis) implements OwnerMessage {
        public static final int TYPE = 60;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(inspectionId).writeString(documentId).writeVarint(maxAgeMillis);
        }
    }

    /** Refuses an edit for now. */
    record Resend(int subscriptionId, long connectionId, long attempt, long minBaseSeq, int retryAfterMillis)
            implements SubscriptionMessage {
        public static final int TYPE = 7;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeVarint(connectionId)
                    .writeVarint(attempt)
                    .writeVarint(minBaseSeq)
                    .writeVarint(retryAfterMillis);
        }
    }

    /** Reports that the closure of a client ID has committed. */
    record Rejected(
            int subscriptionId,
            long connectionId,
            ErrorCode code,
            String message,
            String clientId,
            long lastClientSeq,
            long lastSeq)
            implements SubscriptionMessage {
        public static final int TYPE = 8;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeVarint(connectionId)
                    .writeString(code.getWireName())
                    .writeString(message)
                    .writeString(clientId)
                    .writeVarint(lastClientSeq)
                    .writeVarint(lastSeq);
        }
    }

    /**
     * The document's encoded participants.
     *
     * @param incompleteMillis for how long gateways may still report participants of the previous owner, or 0
     * @param followsGap whether changes were dropped, so that every client needs this list
     */
    record PresenceList(int subscriptionId, List<byte[]> participants, int incompleteMillis, boolean followsGap)
            implements SubscriptionMessage {
        public static final int TYPE = 50;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeList(participants, ByteWriter::writeBytes)
                    .writeVarint(incompleteMillis)
                    .writeBoolean(followsGap);
        }
    }

    /** Encoded participants that changed. Dropped while the link is unwritable. */
    record Presence(int subscriptionId, List<byte[]> participants) implements SubscriptionMessage {
        public static final int TYPE = 9;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId).writeList(participants, ByteWriter::writeBytes);
        }
    }

    /**
     * Reports a commit that a new owner has inherited, or a document's first one under it, so that a gateway which has deferred its subscription sends
     * it now. Sent to every gateway, during the first {@link #PERIOD_MILLIS} of the epoch.
     */
    record DocumentChanged(String documentId) implements OwnerMessage {
        public static final int TYPE = 10;
        public static final long PERIOD_MILLIS = 4_000;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(documentId);
        }
    }

    /** The document has a schema version above the initial one. Sent before {@link Subscribed} and any entry that needs it. */
    record SchemaRaised(int subscriptionId, int schemaVersion) implements SubscriptionMessage {
        public static final int TYPE = 17;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId).writeVarint(schemaVersion);
        }
    }

    /** The document is frozen. Sent once per subscription, after its last entry. */
    record Frozen(int subscriptionId) implements SubscriptionMessage {
        public static final int TYPE = 16;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId);
        }
    }

    /** The first lists every revocation, and precedes the shard map once the sender has read them. Later ones add to it. */
    record Revocations(List<Revocation> revocations) implements OwnerMessage {
        public static final int TYPE = 20;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(revocations, (output, revocation) -> revocation.writeTo(output));
        }
    }

    /** The cluster's key for resume tokens. A rotation raises its {@code version}. */
    record ResumeKey(int version, byte[] secret) implements OwnerMessage {
        public static final int TYPE = 23;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(version).writeBytes(secret);
        }
    }

    /**
     * The conflicts of {@code users}, or of any user if that is empty, may differ from those that were last announced.
     *
     * @param changes null if the gateway may have missed some
     * @param oldestEditSeq each user of a mark in {@code changes} took part in it with this entry or a later one. 0 if that is unknown
     */
    record ConflictsChanged(
            int subscriptionId,
            List<String> users,
            @Nullable MarkChanges changes,
            long oldestEditSeq) implements SubscriptionMessage {
        public static final int TYPE = 48;

        public ConflictsChanged(int subscriptionId, List<String> users, @Nullable MarkChanges changes) {
            this(subscriptionId, users, changes, 0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId).writeList(users, ByteWriter::writeString);
            if (changes != null) {
                changes.writeTo(writer);
                writer.writeVarint(oldestEditSeq);
            }
        }
    }

    /**
     * Threads of {@code side} have changed.
     *
     * @param threads an encoded {@code ThreadList}, or empty if clients must list them
     * @param firstAbsentSeq unless 0, a client whose {@code historyFrom} is at least this must list them too
     */
    record CommentsChanged(int subscriptionId, String side, byte[] threads, long firstAbsentSeq)
            implements SubscriptionMessage {
        public static final int TYPE = 64;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeString(side)
                    .writeBytes(threads)
                    .writeVarint(firstAbsentSeq);
        }
    }

    /** Answers a {@link GatewayMessage.ClockQuery}. */
    record ClockReply(long queryMillis, long wallClockMillis) implements OwnerMessage {
        public static final int TYPE = 33;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeInt64(queryMillis).writeInt64(wallClockMillis);
        }
    }
}
