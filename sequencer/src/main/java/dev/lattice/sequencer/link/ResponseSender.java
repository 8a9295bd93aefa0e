package dev.lattice.sequencer.link;

import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Sends the answers of one request link. Large contents go out in turn, one part per turn of the event loop, so that
 * neither loop copies megabytes at once and other answers pass between the parts.
 */
final class ResponseSender {
    private static final int PART_BYTES = 256 << 10;
    private static final int MAX_UNSPLIT_BYTES = 2 * PART_BYTES;

    private record Transfer(long requestId, DocumentResponse.Content content, int sentBytes, Runnable onSent) {}

    private final GatewayLink link;
    private final EventLoop loop;
    private final ArrayDeque<Transfer> transfers = new ArrayDeque<>(1);
    private boolean turnScheduled;

    ResponseSender(GatewayLink link, EventLoop loop) {
        this.link = link;
        this.loop = loop;
    }

    /** Runs {@code onSent}, possibly before returning, once the link has the last byte of {@code response}. */
    void sendResponse(long requestId, DocumentResponse response, boolean acceptsParts, Runnable onSent) {
        if (acceptsParts
                && response instanceof DocumentResponse.Content content
                && content.chunks().size() > MAX_UNSPLIT_BYTES) {
            transfers.add(new Transfer(requestId, content, 0, onSent));
            continueTransfers();
        } else {
            sendFrame(requestId, response);
            onSent.run();
        }
    }

    void continueTransfers() {
        if (!turnScheduled && !transfers.isEmpty() && link.isWritable()) {
            turnScheduled = true;
            loop.schedule(EventLoop.YIELD_NANOS, this::sendNextPart);
        }
    }

    private void sendNextPart() {
        turnScheduled = false;
        Transfer transfer = transfers.remove();
        DocumentResponse.Content content = transfer.content();
        byte[] part = content.chunks().copyRange(transfer.sentBytes(), PART_BYTES);
        int sentBytes = transfer.sentBytes() + part.length;
        if (sentBytes < content.chunks().size()) {
            sendFrame(transfer.requestId(), new DocumentResponse.ContentPart(part));
            transfers.add(new Transfer(transfer.requestId(), content, sentBytes, transfer.onSent()));
        } else {
            sendFrame(transfer.requestId(), content.withChunks(ByteChunks.wrap(part)));
            transfer.onSent().run();
        }
        continueTransfers();
    }

    private void sendFrame(long requestId, DocumentResponse response) {
        link.sendFrame(writer -> response.writeTo(writer.writeVarint(requestId)));
    }
}
