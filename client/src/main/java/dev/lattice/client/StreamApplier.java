package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.List;

/**
 * Applies snapshots, entries and rejections to the copy and the pending edits, and checks that they agree with the
 * server. Each method throws {@link ClientException} if they do not, and then leaves the local text in place.
 */
final class StreamApplier {
    private final DocumentCopy copy;
    private final PendingEdits pendingEdits;
    private final EditSender sender;
    private byte[] encodedAuthor = {};
    private long seq;

    StreamApplier(DocumentCopy copy, PendingEdits pendingEdits, EditSender sender) {
        this.copy = copy;
        this.pendingEdits = pendingEdits;
        this.sender = sender;
    }

    long getSeq() {
        return seq;
    }

    /** Sets whose entries are acknowledgements. A client ID is unique only within its user. */
    void setAuthor(String user, String clientId) {
        encodedAuthor = ReceivedEntry.encodeAuthor(user, clientId);
    }

    /** Replaces the copy, and returns its new content. */
    Delta applySnapshot(ByteReader encodedContent, long snapshotSeq, int checksum) {
        try {
            Delta content = DeltaCodec.decode(ContentCompression.decompressContent(encodedContent));
            copy.loadContent(content);
            pendingEdits.getTypingRun().clear();
            setSeq(snapshotSeq);
            verifyChecksum(checksum);
            return content;
        } catch (InvalidDeltaException exception) {
            throw new ClientException(ClientException.PROTOCOL_ERROR, "Invalid snapshot: " + exception.getMessage());
        }
    }

    /** Applies the entry that follows {@link #getSeq}, and points {@code entry} at it. */
    void applyEntry(ReceivedEntry entry, ByteReader encodedEntry) {
        try {
            entry.readFrom(seq + 1, encodedEntry, encodedAuthor);
            if (entry.isOwn()) {
                acknowledgeOldestEdit(entry);
            } else {
                entry.setChange(pendingEdits.transformEntry(seq, entry.getDelta()));
            }
            copy.applyEntry(entry.getDelta(), entry.getChange(), !pendingEdits.isEmpty());
        } catch (InvalidDeltaException exception) {
            throw createDivergence("Cannot apply entry seq=" + (seq + 1) + ": " + exception.getMessage());
        }
        setSeq(entry.getSeq());
    }

    /** Removes all pending edits. The stream must have been applied through {@code rejected.lastSeq()}. */
    Rejection revertEdits(ServerMessage.Rejected rejected) {
        if (!pendingEdits.isEmpty() && pendingEdits.get(0).clientSeq <= rejected.lastClientSeq()) {
            throw createDivergence("The stream through lastSeq=%d did not acknowledge lastClientSeq=%d"
                    .formatted(rejected.lastSeq(), rejected.lastClientSeq()));
        }
        List<Delta> edits = pendingEdits.getDeltas();
        Delta revertChange = copy.revertEdits(edits);
        pendingEdits.reset();
        return new Rejection(
                rejected.code(),
                rejected.message(),
                rejected.clientId(),
                rejected.lastClientSeq(),
                edits,
                revertChange);
    }

    void verifyChecksum(int checksum) {
        if (copy.contradictsChecksum(checksum)) {
            throw createDivergence("The copy at seq=%d does not have checksum=%08x".formatted(seq, checksum));
        }
    }

    private void acknowledgeOldestEdit(ReceivedEntry entry) {
        // The owner and the client transform an edit through the same entries, so they must get the same delta.
        if (!pendingEdits.hasSentEdit()
                || pendingEdits.get(0).clientSeq != entry.getClientSeq()
                || !pendingEdits.get(0).delta.equals(entry.getDelta())) {
            throw createDivergence("Own entry seq=%d with clientSeq=%d is not the oldest pending edit"
                    .formatted(entry.getSeq(), entry.getClientSeq()));
        }
        sender.handleAcknowledgement(pendingEdits.removeOldest());
    }

    private void setSeq(long newSeq) {
        seq = newSeq;
        sender.setSeq(newSeq);
    }

    private static ClientException createDivergence(String message) {
        return new ClientException(ClientException.DIVERGED, message);
    }
}
