package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.DocumentResponse;

/** A snapshot that readers send from. It counts against the budget while it is retained. */
final class SharedSnapshot {
    private final DocumentResponse.Content content;
    private final SnapshotBudget budget;
    private int referenceCount;

    SharedSnapshot(DocumentResponse.Content content, SnapshotBudget budget) {
        this.content = content;
        this.budget = budget;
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

    void retain() {
        if (referenceCount++ == 0) {
            budget.addBytes(getByteCount());
        }
    }

    void release() {
        if (--referenceCount == 0) {
            budget.addBytes(-getByteCount());
        }
    }
}
