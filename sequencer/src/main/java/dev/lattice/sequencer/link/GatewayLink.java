package dev.lattice.sequencer.link;

import dev.lattice.protocol.codec.Encodable;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link to a gateway. Bulk data waits for {@link #isWritable}. Answers cannot wait, so they may overfill the send buffer
 * by a bounded number of frames, after which the link is closed.
 */
final class GatewayLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayLink.class);
    private static final int MAX_EXCESS_FRAME_COUNT = 131_072;

    private final Link link;
    private final EventLoop loop;
    private final Runnable onOverflow;
    private int excessFrameCount;

    GatewayLink(Link link, EventLoop loop, Runnable onOverflow) {
        this.link = link;
        this.loop = loop;
        this.onOverflow = onOverflow;
    }

    boolean isWritable() {
        return link.isWritable();
    }

    Link.SegmentCounts countSegments() {
        return link.countSegments();
    }

    void sendFrame(Encodable frame) {
        if (link.isWritable()) {
            excessFrameCount = 0;
        } else if (++excessFrameCount == MAX_EXCESS_FRAME_COUNT) {
            LOGGER.warn("Closing a gateway link that left frameCount={} answers unread", excessFrameCount);
            link.close();
            loop.execute(onOverflow);
        }
        link.send(frame);
    }

    void close() {
        link.close();
    }
}
