package dev.lattice.client;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Joins the parts of one snapshot or page of entries. It outlives its connection, so that the next one continues it. */
final class Download {
    private final long seq;
    private final int totalBytes;

    /** The message that announced the snapshot, or null for entries. */
    private final ServerMessage.@Nullable Opened opened;

    private final ByteWriter content = new ByteWriter(0);

    Download(long seq, int totalBytes, ServerMessage.@Nullable Opened opened) {
        if (totalBytes > 2L * Limits.MAX_CONTENT_BYTES) {
            throw new MalformedDataException("The transfer at seq=" + seq + " has totalBytes=" + totalBytes);
        }
        this.seq = seq;
        this.totalBytes = totalBytes;
        this.opened = opened;
    }

    int getReceivedBytes() {
        return content.size();
    }

    PartialDownload describeProgress() {
        return opened == null
                ? new PartialDownload(seq, totalBytes, content.size(), 0, PartialDownload.NONE.snapshotToken())
                : new PartialDownload(seq, totalBytes, content.size(), opened.generation(), opened.resumeToken());
    }

    /** Returns whether a part with these properties belongs to this download, and leaves no gap. */
    boolean acceptsPart(boolean isSnapshot, long partSeq, int partTotalBytes, int offset) {
        return isSnapshot == (opened != null)
                && partSeq == seq
                && partTotalBytes == totalBytes
                && offset <= content.size();
    }

    /** Returns all bytes once they are complete. After a move, {@code part} may repeat some. */
    @Nullable
    ByteReader addPart(int offset, byte[] part) {
        long endOffset = (long) offset + part.length;
        if (endOffset > totalBytes) {
            throw new MalformedDataException("A part has endOffset=" + endOffset + " and totalBytes=" + totalBytes);
        }
        if (endOffset > content.size()) {
            content.writeRaw(part, content.size() - offset, (int) endOffset - content.size());
        }
        return endOffset < totalBytes ? null : new ByteReader(content.getBuffer(), 0, totalBytes);
    }
}
