package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ServerMessage;
import java.util.Arrays;

/** One reader's progress through a page of entries that it receives in parts. */
final class PageTransfer {
    /** It arrives before the short heartbeat interval of an active document ends, even on a slow link. */
    private static final int FIRST_PART_BYTES = 1 << 10;

    private final EntryCache.Page page;
    private final long firstSeq;
    private int offset;

    PageTransfer(EntryCache.Page page, long firstSeq, int offset) {
        this.page = page;
        this.firstSeq = firstSeq;
        this.offset = offset;
    }

    byte[] getMessage() {
        return page.message();
    }

    long getLastSeq() {
        return page.lastSeq();
    }

    boolean isComplete() {
        return offset == page.message().length;
    }

    byte[] readNextPart() {
        byte[] message = page.message();
        int startOffset = offset;
        offset = Math.min(message.length, offset == 0 ? FIRST_PART_BYTES : offset + Limits.PART_BYTES);
        byte[] part = Arrays.copyOfRange(message, startOffset, offset);
        return new ServerMessage.EditsPart(firstSeq, message.length, startOffset, part).toBytes();
    }
}
