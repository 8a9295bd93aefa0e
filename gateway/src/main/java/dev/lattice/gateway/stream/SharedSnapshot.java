package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.protocol.link.DocumentResponse;

/** A snapshot that readers send from. Each holds it in {@link SharedReservations}. */
final class SharedSnapshot {
    private final DocumentResponse.Content content;

    SharedSnapshot(DocumentResponse.Content content) {
        this.content = content;
    }

    long getGeneration() {
        return content.generation();
    }

    long getSeq() {
        return content.seq();
    }

    int getByteCount() {
        return content.chunks().size();
    }

    boolean isCompressed() {
        return ContentCompression.isCompressed(content.chunks());
    }

    /** Returns how many bytes of this snapshot are in {@code partial}. */
    int getResumeOffset(PartialDownload partial) {
        return partial.snapshotGeneration() == getGeneration()
                ? partial.getResumeOffset(true, getSeq(), getByteCount())
                : 0;
    }

    ServerMessage.Snapshot readPart(int offset) {
        byte[] part = content.chunks().copyRange(offset, Limits.PART_BYTES);
        return new ServerMessage.Snapshot(content.seq(), content.checksum(), getByteCount(), part);
    }
}
