package dev.lattice.client;

import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Assigns the {@code SNAPSHOT} and {@code EDITS_PART} messages of a client's connections to its one {@link Download}. */
final class PartAssembler {
    private final DocumentListener listener;
    private @Nullable Download download;

    /** The {@code OPENED} whose snapshot is not complete yet. */
    private ServerMessage.@Nullable Opened opened;

    private int snapshotOffset;

    PartAssembler(DocumentListener listener) {
        this.listener = listener;
    }

    PartialDownload describeProgress() {
        return download == null ? PartialDownload.NONE : download.describeProgress();
    }

    /** Returns the {@code OPENED} whose snapshot is awaited, or null. */
    ServerMessage.@Nullable Opened getSnapshotAnnouncement() {
        return opened;
    }

    void handleOpened(ServerMessage.Opened newOpened) {
        opened = newOpened.sendsSnapshot() ? newOpened : null;
        snapshotOffset = newOpened.snapshotOffset();
        if (snapshotOffset == 0 && describeProgress().isSnapshot()) {
            download = null;
        }
    }

    /** Returns the encoded content once it is complete. If the part continues nothing, {@code connection} is abandoned. */
    @Nullable
    ByteReader addSnapshotPart(GatewayConnection connection, ServerMessage.Snapshot part) {
        if (opened == null) {
            throw new MalformedDataException("OPENED did not announce the SNAPSHOT at seq=" + part.seq());
        }
        int offset = snapshotOffset;
        snapshotOffset += part.part().length;
        ByteReader content = addPart(connection, part.seq(), part.totalBytes(), offset, part.part());
        if (content != null) {
            opened = null;
        }
        return content;
    }

    /** Like {@link #addSnapshotPart}, for {@code EDITS} messages. */
    @Nullable
    ByteReader addEditsPart(GatewayConnection connection, ServerMessage.EditsPart part) {
        return addPart(connection, part.firstSeq(), part.totalBytes(), part.offset(), part.part());
    }

    private @Nullable ByteReader addPart(
            GatewayConnection connection, long seq, int totalBytes, int offset, byte[] part) {
        if (offset == 0) {
            download = new Download(seq, totalBytes, opened);
        } else if (download == null || !download.acceptsPart(opened != null, seq, totalBytes, offset)) {
            // During a move, the previous connection has finished the download that OPEN described.
            connection.abandon("The part at seq=" + seq + " and offset=" + offset + " continues no download");
            return null;
        }
        ByteReader content = download.addPart(offset, part);
        int receivedBytes = download.getReceivedBytes();
        if (content != null) {
            download = null;
        }
        listener.onDownloadProgress(receivedBytes, totalBytes);
        return content;
    }
}
