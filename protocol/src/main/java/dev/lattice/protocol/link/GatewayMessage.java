package dev.lattice.protocol.link;

import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.protocol.history.Author;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a gateway sends on a live link, one message per frame. The gateway chooses each {@code subscriptionId}, and does not reuse one on a link. */
public sealed interface GatewayMessage extends TypedMessage {
    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable GatewayMessage readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Hello.TYPE ->
                new Hello(
                        GatewayIdentity.readFrom(fields),
                        fields.readList(ByteReader::readInt64),
                        fields.hasRemaining() && fields.readBoolean());
            case Subscribe.TYPE ->
                new Subscribe(
                        fields.readVarint32(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readBoolean(),
                        fields.readBoolean());
            case Unsubscribe.TYPE -> new Unsubscribe(fields.readVarint32());
            case Submit.TYPE ->
                new Submit(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readBytes(),
                        fields.readBoolean(),
                        Originals.readAppended(fields),
                        Author.readAppendedName(fields),
                        fields.hasRemaining() ? fields.readBytes() : Submit.NO_DECLARATION,
                        fields.hasRemaining() && fields.readBoolean());
            case Goodbye.TYPE -> new Goodbye();
            case RevocationsApplied.TYPE -> new RevocationsApplied();
            case Inspected.TYPE -> new Inspected(fields.readVarint(), DocumentActivity.readFrom(fields));
            case PresenceChanges.TYPE ->
                new PresenceChanges(
                        fields.readVarint32(), fields.readList(ByteReader::readBytes), fields.readBoolean());
            case Disconnected.TYPE -> new Disconnected(fields.readVarint32(), fields.readVarint());
            case Probe.TYPE -> new Probe(HealthReport.readFrom(fields));
            case ProbeReply.TYPE -> new ProbeReply(fields.readVarint());
            case ClockQuery.TYPE -> new ClockQuery(fields.readInt64(), fields.readInt64());
            case ClockCorrection.TYPE -> new ClockCorrection(fields.readInt64(), fields.readInt64());
            default -> null;
        };
    }

    /**
     * The first message. The event loops of one gateway share its ID.
     *
     * @param revocationFingerprints those of the buckets of revocations that the sequencer need not send
     * @param acknowledgesRevocations whether the gateway sends {@link RevocationsApplied}
     */
    record Hello(GatewayIdentity identity, List<Long> revocationFingerprints, boolean acknowledgesRevocations)
            implements GatewayMessage {
        public static final int TYPE = 1;

        public Hello(GatewayIdentity identity, List<Long> revocationFingerprints) {
            this(identity, revocationFingerprints, false);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            identity.writeTo(writer);
            writer.writeList(revocationFingerprints, ByteWriter::writeInt64);
            if (acknowledgesRevocations) {
                writer.writeBoolean(true);
            }
        }
    }

    /**
     * Asks for the entries that commit from now on.
     *
     * @param generation that of the subscription which this one resumes, or 0
     * @param afterSeq the last entry that the resumed subscription announced; the owner first sends the later ones
     * @param expectsEdits whether clients are about to resend, so that the owner should load the content now
     * @param idle whether no client waits for the answer, so that the owner may serve others first
     */
    record Subscribe(
            int subscriptionId, String documentId, long generation, long afterSeq, boolean expectsEdits, boolean idle)
            implements GatewayMessage {
        public static final int TYPE = 2;

        /** Resumes nothing. */
        public Subscribe(int subscriptionId, String documentId) {
            this(subscriptionId, documentId, 0, 0, false, false);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeString(documentId)
                    .writeVarint(generation)
                    .writeVarint(afterSeq)
                    .writeBoolean(expectsEdits)
                    .writeBoolean(idle);
        }
    }

    /** Answers each {@link OwnerMessage.Revocations} that is not empty. No later edit is from a token that it refuses. */
    record RevocationsApplied() implements GatewayMessage {
        public static final int TYPE = 20;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** The gateway is stopping, so the end of this link is no fault. */
    record Goodbye() implements GatewayMessage {
        public static final int TYPE = 60;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** Answers {@link OwnerMessage.Inspect}. */
    record Inspected(long inspectionId, DocumentActivity activity) implements GatewayMessage {
        public static final int TYPE = 61;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            activity.writeTo(writer.writeVarint(inspectionId));
        }
    }

    /** Ends a subscription, without an answer. */
    record Unsubscribe(int subscriptionId) implements GatewayMessage {
        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId);
        }
    }

    /** An edit, sent only after {@code Subscribed}. {@code connectionId} is echoed in a refusal. */
    record Submit(
            int subscriptionId,
            long connectionId,
            String user,
            String clientId,
            long clientSeq,
            long baseSeq,
            long attempt,
            byte[] delta,
            boolean continuation,
            Originals originals,
            String authorName,
            byte[] declaration,
            boolean isSuggester)
            implements GatewayMessage {
        public static final int TYPE = 4;
        public static final byte[] NO_DECLARATION = {};

        public Submit(
                int subscriptionId,
                long connectionId,
                String user,
                String clientId,
                long clientSeq,
                long baseSeq,
                long attempt,
                byte[] delta,
                boolean continuation,
                Originals originals) {
            this(
                    subscriptionId,
                    connectionId,
                    user,
                    clientId,
                    clientSeq,
                    baseSeq,
                    attempt,
                    delta,
                    continuation,
                    originals,
                    "",
                    NO_DECLARATION,
                    false);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeVarint(connectionId)
                    .writeString(user)
                    .writeString(clientId)
                    .writeVarint(clientSeq)
                    .writeVarint(baseSeq)
                    .writeVarint(attempt)
                    .writeBytes(delta)
                    .writeBoolean(continuation);
            if (isSuggester) {
                originals
                        .writeField(writer)
                        .writeString(authorName)
                        .writeBytes(declaration)
                        .writeBoolean(true);
            } else if (declaration.length > 0) {
                originals.writeField(writer).writeString(authorName).writeBytes(declaration);
            } else if (authorName.isEmpty()) {
                originals.writeForOwner(writer);
            } else {
                originals.writeField(writer).writeString(authorName);
            }
        }
    }

    /** A connection that has sent an edit has closed, so the owner may stop rebasing that edit. */
    record Disconnected(int subscriptionId, long connectionId) implements GatewayMessage {
        public static final int TYPE = 8;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId).writeVarint(connectionId);
        }
    }

    /** Encoded participants of this subscription, for the owner's list. {@code requestsList} asks for that list. */
    record PresenceChanges(int subscriptionId, List<byte[]> participants, boolean requestsList)
            implements GatewayMessage {
        public static final int TYPE = 50;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(subscriptionId)
                    .writeList(participants, ByteWriter::writeBytes)
                    .writeBoolean(requestsList);
        }
    }

    /** Answered at once. Sent every 125 ms on an observed link. The sequencer closes a link that is silent for 15 s. */
    record Probe(HealthReport report) implements GatewayMessage {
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

    /** Answers the sequencer's oldest unanswered probe, with this end's delay by packet loss. */
    record ProbeReply(long extraMicros) implements GatewayMessage {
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

    /**
     * Asks for the sequencer's wall clock, every 5 s.
     *
     * @param queryMillis the gateway's monotonic clock, which the answer echoes
     * @param skewMillis how far the gateway has found its wall clock ahead of the sequencers', for operators
     */
    record ClockQuery(long queryMillis, long skewMillis) implements GatewayMessage {
        public static final int TYPE = 33;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeInt64(queryMillis).writeInt64(skewMillis);
        }
    }

    /** The median of the sequencers' clocks was {@code medianMillis} when the receiver last answered a {@link ClockQuery}, with {@code reportedMillis}. */
    record ClockCorrection(long reportedMillis, long medianMillis) implements GatewayMessage {
        public static final int TYPE = 34;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeInt64(reportedMillis).writeInt64(medianMillis);
        }
    }
}
