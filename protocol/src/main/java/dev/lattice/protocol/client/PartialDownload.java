package dev.lattice.protocol.client;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * The first {@code receivedBytes} of a snapshot or an EDITS message, which a client holds from an earlier connection.
 *
 * @param seq the version of the snapshot, or the {@code firstSeq} of the message
 * @param snapshotGeneration from the OPENED that announced the snapshot; 0 for an EDITS message
 * @param snapshotToken the resume token of that OPENED
 */
public record PartialDownload(
        long seq, int totalBytes, int receivedBytes, long snapshotGeneration, byte[] snapshotToken)
        implements Encodable {
    public static final PartialDownload NONE = new PartialDownload(0, 0, 0, 0, new byte[0]);

    static PartialDownload readFrom(ByteReader reader) {
        return new PartialDownload(
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readVarint(),
                reader.readBytes());
    }

    public boolean isSnapshot() {
        return snapshotGeneration != 0;
    }

    /** Returns how many bytes the client already has of a transfer with these properties. */
    public int getResumeOffset(boolean isSnapshot, long transferSeq, int transferBytes) {
        boolean isSameTransfer = isSnapshot == isSnapshot() && transferSeq == seq && transferBytes == totalBytes;
        return isSameTransfer && receivedBytes < totalBytes ? receivedBytes : 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(seq)
                .writeVarint(totalBytes)
                .writeVarint(receivedBytes)
                .writeVarint(snapshotGeneration)
                .writeBytes(snapshotToken);
    }
}
