package dev.lattice.protocol.client;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;

/** What a client sends to a gateway. See docs/integrators/protocol.md. */
public sealed interface ClientMessage extends TypedMessage {
    /** The WebSocket subprotocol of this version. */
    String SUBPROTOCOL = "lattice.v1";

    /** Reads one message. */
    static ClientMessage readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Open.TYPE ->
                new Open(
                        fields.readVarint32(),
                        fields.readString(),
                        fields.readString(),
                        readSafeInteger(fields),
                        readSafeInteger(fields),
                        fields.readBytes(),
                        fields.readBoolean(),
                        FeatureLevel.readAppended(fields),
                        fields.hasRemaining() ? fields.readVarint32() : Schema.INITIAL_VERSION,
                        fields.hasRemaining() ? PartialDownload.readFrom(fields) : PartialDownload.NONE,
                        fields.hasRemaining() ? fields.readVarint32() : 0,
                        GatewayChoice.readAppended(fields));
            case Submit.TYPE -> readSubmit(fields);
            case SetPresence.TYPE ->
                new SetPresence(readSafeInteger(fields), fields.readVarint32(), fields.readVarint32());
            case RefreshToken.TYPE -> new RefreshToken(fields.readString());
            case Ping.TYPE -> new Ping(fields.hasRemaining() ? readSafeInteger(fields) : 0);
            case SubmitPart.TYPE ->
                new SubmitPart(
                        readSafeInteger(fields), fields.readVarint32(), fields.readVarint32(), readSubmit(fields));
            default -> throw new MalformedDataException("Unknown message type=" + type);
        };
    }

    private static Submit readSubmit(ByteReader fields) {
        return new Submit(
                readSafeInteger(fields),
                readSafeInteger(fields),
                readSafeInteger(fields),
                fields.readBytes(),
                fields.hasRemaining() && fields.readBoolean(),
                fields.hasRemaining() ? fields.readVarint32() : 0,
                fields.hasRemaining() ? fields.readVarint32() : 0);
    }

    /** Reads a varint that a JavaScript client can decode too, because the gateway relays some to other clients. */
    private static long readSafeInteger(ByteReader fields) {
        long value = fields.readVarint();
        if (value >>> 53 != 0) {
            throw new MalformedDataException("Varint value=" + value + " exceeds 53 bits");
        }
        return value;
    }

    /**
     * Authenticates, and opens the document (generation 0) or resumes it.
     *
     * @param schemaVersion always {@link Schema#INITIAL_VERSION}, which is all that older gateways accept
     * @param routeKey the key of the {@link ServerMessage.Route} from which the client chose this gateway, or 0
     */
    record Open(
            int schemaVersion,
            String token,
            String clientId,
            long generation,
            long seq,
            byte[] resumeToken,
            boolean acceptsSnapshot,
            int maxFeatureLevel,
            int maxSchemaVersion,
            PartialDownload partialDownload,
            int routeKey,
            GatewayChoice gatewayChoice)
            implements ClientMessage {
        public static final int TYPE = 1;

        /** Offers everything that this release supports. */
        public Open(
                int schemaVersion,
                String token,
                String clientId,
                long generation,
                long seq,
                byte[] resumeToken,
                boolean acceptsSnapshot) {
            this(
                    schemaVersion,
                    token,
                    clientId,
                    generation,
                    seq,
                    resumeToken,
                    acceptsSnapshot,
                    FeatureLevel.HIGHEST,
                    Schema.VERSION,
                    PartialDownload.NONE,
                    0,
                    GatewayChoice.UNSTATED);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(schemaVersion)
                    .writeString(token)
                    .writeString(clientId)
                    .writeVarint(generation)
                    .writeVarint(seq)
                    .writeBytes(resumeToken)
                    .writeBoolean(acceptsSnapshot)
                    .writeVarint(maxFeatureLevel)
                    .writeVarint(maxSchemaVersion);
            partialDownload.writeTo(writer);
            writer.writeVarint(routeKey).writeVarint(gatewayChoice.ordinal());
        }
    }

    /**
     * One edit. The inserts of a {@code continuation} precede logged inserts at the same index.
     *
     * @param delta the encoded delta, followed by {@code originalsBytes} of originals and {@code declarationBytes} of a
     *     declaration
     */
    record Submit(
            long clientSeq,
            long baseSeq,
            long attempt,
            byte[] delta,
            boolean continuation,
            int originalsBytes,
            int declarationBytes)
            implements ClientMessage {
        public static final int TYPE = 2;

        public Submit(long clientSeq, long baseSeq, long attempt, byte[] delta) {
            this(clientSeq, baseSeq, attempt, delta, false);
        }

        public Submit(long clientSeq, long baseSeq, long attempt, byte[] delta, boolean continuation) {
            this(clientSeq, baseSeq, attempt, delta, continuation, 0);
        }

        public Submit(
                long clientSeq, long baseSeq, long attempt, byte[] delta, boolean continuation, int originalsBytes) {
            this(clientSeq, baseSeq, attempt, delta, continuation, originalsBytes, 0);
        }

        public Submit withDelta(byte[] newDelta) {
            return new Submit(clientSeq, baseSeq, attempt, newDelta, continuation, originalsBytes, declarationBytes);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(clientSeq)
                    .writeVarint(baseSeq)
                    .writeVarint(attempt)
                    .writeBytes(delta)
                    .writeBoolean(continuation);
            if (originalsBytes > 0 || declarationBytes > 0) {
                writer.writeVarint(originalsBytes);
            }
            if (declarationBytes > 0) {
                writer.writeVarint(declarationBytes);
            }
        }
    }

    /** The client's selection. */
    record SetPresence(long seq, int anchor, int head) implements ClientMessage {
        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq).writeVarint(anchor).writeVarint(head);
        }
    }

    /** A newer token of the same user. */
    record RefreshToken(String token) implements ClientMessage {
        public static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(token);
        }
    }

    /**
     * A part of a large edit. The part that ends at {@code totalBytes} submits it.
     *
     * @param uploadId identifies the encoded delta, also on a later connection
     * @param submit its {@code delta} holds the bytes from {@code offset}
     */
    record SubmitPart(long uploadId, int totalBytes, int offset, Submit submit) implements ClientMessage {
        public static final int TYPE = 6;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            submit.writeFields(
                    writer.writeVarint(uploadId).writeVarint(totalBytes).writeVarint(offset));
        }
    }

    /** Keeps an idle connection open. An {@code id} other than 0 asks for a PONG. */
    record Ping(long id) implements ClientMessage {
        public static final int TYPE = 5;

        public Ping() {
            this(0);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(id);
        }
    }
}
