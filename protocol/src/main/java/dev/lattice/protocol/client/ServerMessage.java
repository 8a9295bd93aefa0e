package dev.lattice.protocol.client;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.TypedMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a gateway sends to a client. See docs/integrators/protocol.md. */
public sealed interface ServerMessage extends TypedMessage {
    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable ServerMessage readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Opened.TYPE ->
                new Opened(
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readBytes(),
                        fields.readBoolean(),
                        FeatureLevel.readAppended(fields),
                        fields.hasRemaining() ? fields.readVarint32() : Schema.INITIAL_VERSION,
                        fields.hasRemaining() ? fields.readVarint32() : 0);
            case Snapshot.TYPE ->
                new Snapshot(fields.readVarint(), fields.readInt32(), fields.readVarint32(), fields.readBytes());
            case Edits.TYPE -> new Edits(fields.readVarint(), fields.readList(ByteReader::readBytes));
            case Heartbeat.TYPE ->
                new Heartbeat(fields.readVarint(), fields.readVarint32(), fields.readBoolean(), fields.readInt32());
            case Resend.TYPE -> new Resend(fields.readVarint(), fields.readVarint(), fields.readVarint32());
            case Reset.TYPE -> new Reset(fields.readVarint());
            case Rejected.TYPE ->
                new Rejected(
                        fields.readString(),
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint());
            case Failure.TYPE ->
                new Failure(fields.readString(), fields.readString(), fields.readBoolean(), fields.readVarint32());
            case Move.TYPE -> new Move();
            case Route.TYPE ->
                new Route(
                        fields.readBoolean(),
                        fields.readList(ByteReader::readString),
                        fields.readVarint32(),
                        fields.hasRemaining() && fields.readBoolean());
            case Presence.TYPE ->
                new Presence(
                        fields.readList(ByteReader::readBytes),
                        fields.hasRemaining() && fields.readBoolean(),
                        fields.hasRemaining() && fields.readBoolean());
            case TokenAccepted.TYPE -> new TokenAccepted(fields.readString(), fields.readVarint());
            case ResumeToken.TYPE -> new ResumeToken(fields.readBytes());
            case Frozen.TYPE -> new Frozen(fields.readVarint());
            case Queued.TYPE -> new Queued();
            case Pong.TYPE -> new Pong(fields.readVarint(), fields.hasRemaining() ? fields.readVarint32() : 0);
            case Uploaded.TYPE -> new Uploaded(fields.readVarint(), fields.readVarint32());
            case EditsPart.TYPE ->
                new EditsPart(fields.readVarint(), fields.readVarint32(), fields.readVarint32(), fields.readBytes());
            case Comments.TYPE -> new Comments(fields.readBytes());
            case CommentsChanged.TYPE -> new CommentsChanged();
            case Marks.TYPE -> new Marks(MarkChanges.readFrom(fields));
            case ConflictsChanged.TYPE -> new ConflictsChanged(fields.readList(ByteReader::readString));
            default -> null;
        };
    }

    /**
     * Accepts an open or a resume, and says which {@code featureLevel} and {@code schemaVersion} the connection may use.
     *
     * @param snapshotOffset how many bytes of the snapshot are omitted, because the client has them
     */
    record Opened(
            String user,
            String role,
            long expiresInMillis,
            long generation,
            long headSeq,
            byte[] resumeToken,
            boolean sendsSnapshot,
            int featureLevel,
            int schemaVersion,
            int snapshotOffset)
            implements ServerMessage {
        public static final int TYPE = 16;

        /** Permits everything that this release supports. */
        public Opened(
                String user,
                String role,
                long expiresInMillis,
                long generation,
                long headSeq,
                byte[] resumeToken,
                boolean sendsSnapshot) {
            this(
                    user,
                    role,
                    expiresInMillis,
                    generation,
                    headSeq,
                    resumeToken,
                    sendsSnapshot,
                    FeatureLevel.HIGHEST,
                    Schema.VERSION,
                    0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user)
                    .writeString(role)
                    .writeVarint(expiresInMillis)
                    .writeVarint(generation)
                    .writeVarint(headSeq)
                    .writeBytes(resumeToken)
                    .writeBoolean(sendsSnapshot)
                    .writeVarint(featureLevel)
                    .writeVarint(schemaVersion)
                    .writeVarint(snapshotOffset);
        }
    }

    /** A part of the encoded content. */
    record Snapshot(long seq, int checksum, int totalBytes, byte[] part) implements ServerMessage {
        public static final int TYPE = 17;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq).writeInt32(checksum).writeVarint(totalBytes).writeBytes(part);
        }
    }

    /** Consecutive encoded entries. */
    record Edits(long firstSeq, List<byte[]> entries) implements ServerMessage {
        public static final int TYPE = 18;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(firstSeq).writeList(entries, ByteWriter::writeBytes);
        }
    }

    /** Shows that an idle stream is live. */
    record Heartbeat(long seq, int intervalMillis, boolean hasChecksum, int checksum) implements ServerMessage {
        public static final int TYPE = 19;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq)
                    .writeVarint(intervalMillis)
                    .writeBoolean(hasChecksum)
                    .writeInt32(checksum);
        }
    }

    /** Asks for the pending edits again. */
    record Resend(long attempt, long minBaseSeq, int retryAfterMillis) implements ServerMessage {
        public static final int TYPE = 20;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(attempt).writeVarint(minBaseSeq).writeVarint(retryAfterMillis);
        }
    }

    /** Edits in flight may have been dropped. */
    record Reset(long headSeq) implements ServerMessage {
        public static final int TYPE = 21;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(headSeq);
        }
    }

    /** Closes a client ID permanently. */
    record Rejected(String code, String message, String clientId, long lastClientSeq, long lastSeq)
            implements ServerMessage {
        public static final int TYPE = 22;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(code)
                    .writeString(message)
                    .writeString(clientId)
                    .writeVarint(lastClientSeq)
                    .writeVarint(lastSeq);
        }
    }

    /** The ERROR message, which ends the connection. */
    record Failure(String code, String message, boolean retryable, int retryAfterMillis) implements ServerMessage {
        public static final int TYPE = 23;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(code)
                    .writeString(message)
                    .writeBoolean(retryable)
                    .writeVarint(retryAfterMillis);
        }
    }

    /** Asks the client to resume on another gateway. */
    record Move() implements ServerMessage {
        public static final int TYPE = 24;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /**
     * The gateways for this client, best first. If neither flag is set, the first is the sender.
     *
     * @param redirects whether the first suits the document better, so that the client should prefer it
     * @param urls empty if the sender has no advice, which leaves the client's earlier list in force
     * @param key identifies the document's cell, so that a gateway recognizes a route from before the document moved
     * @param movesNow whether the sender is stopping, cut off or degraded, so that the client must leave
     */
    record Route(boolean redirects, List<String> urls, int key, boolean movesNow) implements ServerMessage {
        /** The equivalent of {@link Move}. */
        public static final Route MOVE_ANYWHERE = new Route(false, List.of(), 0, true);

        public static final int TYPE = 32;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBoolean(redirects)
                    .writeList(urls, ByteWriter::writeString)
                    .writeVarint(key)
                    .writeBoolean(movesNow);
        }
    }

    /** Encoded participants. Those from {@code startsList} through {@code endsList} are all that the document has. */
    record Presence(List<byte[]> participants, boolean startsList, boolean endsList) implements ServerMessage {
        public static final int TYPE = 25;

        public Presence(List<byte[]> changedParticipants) {
            this(changedParticipants, false, false);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(participants, ByteWriter::writeBytes)
                    .writeBoolean(startsList)
                    .writeBoolean(endsList);
        }
    }

    /** Accepts a refreshed token. */
    record TokenAccepted(String role, long expiresInMillis) implements ServerMessage {
        public static final int TYPE = 26;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(role).writeVarint(expiresInMillis);
        }
    }

    /** Replaces the resume token of OPENED after the cluster's key has changed. It never precedes the end of the snapshot. */
    record ResumeToken(byte[] resumeToken) implements ServerMessage {
        public static final int TYPE = 33;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBytes(resumeToken);
        }
    }

    /** The document is frozen at {@code seq}. It may precede the snapshot and the last entries. */
    record Frozen(long seq) implements ServerMessage {
        public static final int TYPE = 27;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq);
        }
    }

    /** Shows that an open is waiting for its turn, so that the client does not leave and start over. */
    record Queued() implements ServerMessage {
        public static final int TYPE = 28;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** Answers a PING. {@code queueingMillis} is the median delay that load adds to the gateway's own probes. */
    record Pong(long id, int queueingMillis) implements ServerMessage {
        public static final int TYPE = 29;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(id).writeVarint(queueingMillis);
        }
    }

    /** Answers a SUBMIT_PART: the gateway holds the first {@code byteCount} bytes of the upload. */
    record Uploaded(long uploadId, int byteCount) implements ServerMessage {
        public static final int TYPE = 30;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(uploadId).writeVarint(byteCount);
        }
    }

    /** A part of one or more encoded EDITS messages, whose entries start at {@code firstSeq}. */
    record EditsPart(long firstSeq, int totalBytes, int offset, byte[] part) implements ServerMessage {
        public static final int TYPE = 31;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(firstSeq)
                    .writeVarint(totalBytes)
                    .writeVarint(offset)
                    .writeBytes(part);
        }
    }

    /** Needs {@code Feature.CONFLICT_CHECKS}. */
    record Marks(MarkChanges changes) implements ServerMessage {
        public static final int TYPE = 41;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            changes.writeTo(writer);
        }
    }

    /** An encoded {@code ThreadList} of the threads that have changed. */
    record Comments(byte[] threads) implements ServerMessage {
        public static final int TYPE = 42;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBytes(threads);
        }
    }

    /** Any thread may have changed, so the client must list them. */
    record CommentsChanged() implements ServerMessage {
        public static final int TYPE = 43;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** The stored conflicts of {@code users}, or of any user if it is empty, may have changed. */
    record ConflictsChanged(List<String> users) implements ServerMessage {
        public static final int TYPE = 40;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(users, ByteWriter::writeString);
        }
    }
}
