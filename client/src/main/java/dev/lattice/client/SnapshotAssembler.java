package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Joins the {@code SNAPSHOT} parts that follow one {@code OPENED}. */
final class SnapshotAssembler {
    private final ServerMessage.Opened opened;
    private final ByteWriter content = new ByteWriter(0);

    SnapshotAssembler(ServerMessage.Opened opened) {
        this.opened = opened;
    }

    ServerMessage.Opened getOpened() {
        return opened;
    }

    /** Returns the content once it is complete, and null before. */
    @Nullable
    Delta addPart(ServerMessage.Snapshot snapshot) {
        long receivedBytes = (long) content.size() + snapshot.part().length;
        if (receivedBytes > snapshot.totalBytes() || snapshot.totalBytes() > Limits.MAX_CONTENT_BYTES) {
            throw new MalformedDataException(
                    "Snapshot has receivedBytes=" + receivedBytes + " and totalBytes=" + snapshot.totalBytes());
        }
        content.writeRaw(snapshot.part());
        return receivedBytes < snapshot.totalBytes()
                ? null
                : DeltaCodec.decode(new ByteReader(content.getBuffer(), 0, content.size()));
    }
}
