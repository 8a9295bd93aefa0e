package dev.lattice.gateway.stream;

import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.DocumentResponse;

/** A snapshot that readers send from. It counts against the budget while it is retained. */
final class SharedSnapshot {
    private static final int PART_BYTES = 60 << 10;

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

    ServerMessage.Snapshot readPart(int offset) {
        byte[] part = content.chunks().copyRange(offset, PART_BYTES);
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
