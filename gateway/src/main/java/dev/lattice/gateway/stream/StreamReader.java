package dev.lattice.gateway.stream;

import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection's position in its document's stream. It holds a cursor, never a queue: a reader that is unwritable is
 * skipped, and later continues from the shared cache.
 */
final class StreamReader {
    private static final byte[] EMPTY = {};
    /** Bounds the time that one reader's catch-up holds the event loop. */
    private static final int MAX_BYTES_PER_TURN = 256 << 10;

    private static final int MAX_CONCATENATED_BYTES = 128 << 10;

    /** On a slow link, a round trip and a longer message together would exceed a client's timeout for OPENED. */
    private static final int MAX_BYTES_WITH_OPENED = 4 << 10;

    private final StreamContext context;
    private final DocumentStream stream;
    private final FanOut fanOut;
    private final ClientSession session;
    private final ClientConnection connection;
    /** The last entry sent, or the version of {@link #snapshot}. */
    private long cursor;

    private @Nullable SharedSnapshot snapshot;
    private int snapshotOffset;
    private @Nullable PageTransfer transfer;
    /** Null unless the reader lacks the history permission and may miss entries that precede its token. */
    private @Nullable MaskedPages mask;

    private boolean acceptsParts;
    private PartialDownload partialDownload = PartialDownload.NONE;
    /** While set, the reader is served by {@link #sendBacklog} and not by the document's shared messages. */
    private boolean lagging;

    private boolean turnScheduled;
    private boolean closed;

    StreamPresence.ListState presenceState = StreamPresence.ListState.MISSING;

    StreamReader(
            StreamContext context,
            DocumentStream stream,
            FanOut fanOut,
            ClientSession session,
            ClientConnection connection) {
        this.fanOut = fanOut;
        this.context = context;
        this.stream = stream;
        this.session = session;
        this.connection = connection;
    }

    /** Sends {@code opened}, then {@code initialSnapshot} if there is one, then the entries after {@code seq}. */
    void start(
            ClientMessage.Open request,
            ServerMessage.Opened opened,
            long seq,
            @Nullable SharedSnapshot initialSnapshot) {
        acceptsParts = Feature.TRANSFER_PARTS.isEnabledAt(request.maxFeatureLevel());
        if (request.partialDownload().receivedBytes() > 0) {
            partialDownload = request.partialDownload();
        }
        snapshotOffset = opened.snapshotOffset();
        cursor = seq;
        snapshot = initialSnapshot;
        EntryMask entryMask = EntryMask.createIfRequired(
                session.getGrant(),
                seq,
                stream.getHeadSeq(),
                context.authenticator().getTimeMillis());
        mask = entryMask == null ? null : new MaskedPages(context, session, entryMask, this::sendBacklog);
        if (initialSnapshot == null
                || stream.getReservations().tryAddHolder(initialSnapshot, initialSnapshot.getByteCount(), session)) {
            byte[] route = initialSnapshot == null ? session.getRouting().encodeFirstRoute() : EMPTY;
            sendBacklog(FanOut.joinMessages(opened.toBytes(), route));
        }
    }

    FanOut getFanOut() {
        return fanOut;
    }

    ClientSession getSession() {
        return session;
    }

    long getCursor() {
        return cursor;
    }

    /** Returns the entry after which the reader needs its next page. */
    long getReadCursor() {
        return mask != null && mask.isScanning() ? mask.getLastSeq() : cursor;
    }

    /** Returns whether the reader has been sent every flushed entry, and its connection can take more. */
    boolean isCurrent() {
        return !lagging && isWritable();
    }

    boolean retransmitsPromptly() {
        return connection.retransmitsPromptly();
    }

    boolean isSendingSnapshot() {
        return snapshot != null;
    }

    /** Sends the shared message with the entries after {@code afterSeq}, and returns whether the reader took it. */
    boolean offerEntries(byte[] message, long afterSeq, long lastSeq) {
        // A page of several entries stays whole: splitting it would multiply the writes of the busiest documents.
        boolean isLargeEntry = lastSeq == afterSeq + 1 && needsParts(message);
        if (cursor != afterSeq || lagging || mask != null || isLargeEntry || !isWritable()) {
            return false;
        }
        cursor = lastSeq;
        sendEntries(message);
        return true;
    }

    /** Sends a message that may be lost, unless the connection is busy. */
    void offerMessage(byte[] message) {
        if (snapshot == null && transfer == null && isWritable()) {
            connection.send(message);
        }
    }

    /** Sends {@code messages} and returns true, unless the reader is behind. */
    boolean offerIfCurrent(List<byte[]> messages) {
        boolean isCurrent = isCurrent();
        if (isCurrent) {
            messages.forEach(connection::send);
        }
        return isCurrent;
    }

    /** Starts a catch-up if the reader has missed a flush and none is running. */
    void catchUp() {
        if (!lagging && cursor < fanOut.getFlushedSeq()) {
            sendBacklog();
        }
    }

    void sendBacklog() {
        if (!closed) {
            sendBacklog(EMPTY);
        }
    }

    void close() {
        closed = true;
        setLagging(false);
        releaseSnapshot();
        releaseTransfer();
        releaseMask();
    }

    /** A lagging reader is always waiting for exactly one of these: its socket, a fetch, its mask or its next turn. */
    private void sendBacklog(byte[] firstPrefix) {
        byte[] prefix = firstPrefix;
        int sentBytes = 0;
        while (isBehind() && isWritable()) {
            if (sentBytes >= MAX_BYTES_PER_TURN) {
                scheduleTurn();
                break;
            }
            if (snapshot == null && transfer == null && mask != null && !mask.hasMaskedPage()) {
                if (!tryAdvanceMask(mask)) {
                    break;
                }
                continue;
            }
            byte[] message = readNextMessage();
            if (closed) {
                return;
            }
            if (message == null) {
                stream.fetchEntries(this);
                break;
            }
            if (prefix.length > 0 && message.length > MAX_BYTES_WITH_OPENED) {
                connection.send(prefix);
                prefix = EMPTY;
            }
            // The heartbeat states the current interval, which the reader may have missed.
            sendTogether(prefix, message, isBehind() ? EMPTY : encodeHeartbeat());
            prefix = EMPTY;
            sentBytes += message.length;
        }
        if (prefix.length > 0 && !closed) {
            sendTogether(prefix, EMPTY, isBehind() ? EMPTY : encodeHeartbeat());
        }
        setLagging(!closed && isBehind());
    }

    /** Gives the mask its next page, and returns false if the reader has to wait for that or for the result. */
    private boolean tryAdvanceMask(MaskedPages activeMask) {
        if (activeMask.isBusy()) {
            return false;
        }
        if (!activeMask.isScanning() && activeMask.getLastSeq() <= cursor) {
            releaseMask();
            return true;
        }
        EntryCache.Page page = stream.readPage(
                getReadCursor(), activeMask.isScanning() ? stream.getHeadSeq() : fanOut.getFlushedSeq());
        if (page == null) {
            stream.fetchEntries(this);
            return false;
        }
        activeMask.processPage(page);
        return true;
    }

    private byte[] encodeHeartbeat() {
        return fanOut.getHeartbeats().encodeHeartbeat(cursor);
    }

    private boolean isWritable() {
        return !closed && connection.isWritable();
    }

    private boolean isBehind() {
        return snapshot != null || cursor < fanOut.getFlushedSeq();
    }

    private byte @Nullable [] readNextMessage() {
        if (snapshot != null) {
            ServerMessage.Snapshot part = snapshot.readPart(snapshotOffset);
            snapshotOffset += part.part().length;
            if (snapshotOffset == part.totalBytes()) {
                releaseSnapshot();
                context.loop().execute(session.getRouting()::sendFirstRoute);
                context.loop().execute(session.getAccess()::renewResumeToken);
            }
            return part.toBytes();
        }
        if (transfer == null) {
            EntryCache.Page page =
                    mask == null ? stream.readPage(cursor, fanOut.getFlushedSeq()) : mask.takeMaskedPage();
            if (page == null) {
                return null;
            }
            if (mask != null && page.lastSeq() >= mask.getLastSeq()) {
                releaseMask();
            }
            if (!needsParts(page.message())) {
                advanceCursor(page.lastSeq());
                return page.message();
            }
            // Only the page of a single entry has the same bytes on every gateway.
            boolean isSingleEntry = page.lastSeq() == cursor + 1;
            if (isSingleEntry
                    && !stream.getReservations().tryAddHolder(page.message(), page.message().length, session)) {
                return null;
            }
            int offset = isSingleEntry ? partialDownload.getResumeOffset(false, cursor + 1, page.message().length) : 0;
            transfer = new PageTransfer(page, cursor + 1, offset);
        }
        byte[] part = transfer.readNextPart();
        if (transfer.isComplete()) {
            advanceCursor(transfer.getLastSeq());
            releaseTransfer();
        }
        return part;
    }

    private boolean needsParts(byte[] message) {
        return acceptsParts && message.length > Limits.PART_BYTES;
    }

    private void advanceCursor(long seq) {
        context.metrics().deliveries.increment((double) (seq - cursor));
        cursor = seq;
    }

    /** Saves socket writes, but does not copy a large shared message. */
    private void sendTogether(byte[] prefix, byte[] message, byte[] suffix) {
        int length = prefix.length + message.length + suffix.length;
        if (length > message.length && length <= MAX_CONCATENATED_BYTES) {
            sendEntries(new ByteWriter(length)
                    .writeRaw(prefix)
                    .writeRaw(message)
                    .writeRaw(suffix)
                    .getBuffer());
            return;
        }
        for (byte[] part : List.of(prefix, message, suffix)) {
            if (part.length > 0) {
                sendEntries(part);
            }
        }
    }

    private void sendEntries(byte[] message) {
        if (acceptsParts) {
            connection.send(message);
        } else {
            session.getOutput().sendReserved(message);
        }
    }

    private void scheduleTurn() {
        if (!turnScheduled) {
            turnScheduled = true;
            context.loop().schedule(EventLoop.YIELD_NANOS, () -> {
                turnScheduled = false;
                sendBacklog();
            });
        }
    }

    private void releaseSnapshot() {
        if (snapshot != null) {
            stream.getReservations().removeHolder(snapshot, session);
            snapshot = null;
        }
    }

    private void releaseMask() {
        if (mask != null) {
            mask.close();
            mask = null;
        }
    }

    private void releaseTransfer() {
        if (transfer != null) {
            stream.getReservations().removeHolder(transfer.getMessage(), session);
            transfer = null;
        }
    }

    private void setLagging(boolean value) {
        if (lagging != value) {
            lagging = value;
            context.metrics().laggingReaders.add(value ? 1 : -1);
        }
    }
}
