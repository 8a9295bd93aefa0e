package dev.lattice.sequencer.document;

import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.Job;
import dev.lattice.store.ClientKey;
import dev.lattice.store.ClientRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An edit that a client sent.
 *
 * @param delta encoded and not yet validated
 * @param declaration encoded and not yet validated, or empty
 * @param continuation whether its inserts precede logged inserts at the same index
 * @param pipelined whether the delta may follow edits of its client that are logged after {@code baseSeq}
 */
public record Submission(
        ClientKey client,
        long clientSeq,
        long baseSeq,
        byte[] delta,
        boolean continuation,
        boolean pipelined,
        Originals originals,
        byte[] declaration,
        int rebaseCount,
        Listener listener) {
    /** An edit as its client sent it. */
    public Submission(
            ClientKey client,
            long clientSeq,
            long baseSeq,
            byte[] delta,
            boolean continuation,
            boolean pipelined,
            Originals originals,
            byte[] declaration,
            Listener listener) {
        this(
                client,
                clientSeq,
                baseSeq,
                delta,
                continuation,
                pipelined,
                originals.removeAnnouncement(),
                declaration,
                0,
                listener);
    }

    /** Returns this edit after a rebase to {@code newBaseSeq}, with its earlier form in the declaration. */
    Submission withBase(long newBaseSeq, byte[] newDelta) {
        // An invalid edit comes back as the same array.
        byte[] newDeclaration = newDelta == delta ? declaration : rebaseDeclaration(newDelta);
        return new Submission(
                client,
                clientSeq,
                newBaseSeq,
                newDelta,
                continuation,
                pipelined,
                originals,
                newDeclaration,
                rebaseCount + 1,
                listener);
    }

    private byte[] rebaseDeclaration(byte[] newDelta) {
        try {
            return decodeDeclaration()
                    .toLogged(DeltaCodec.decode(delta), DeltaCodec.decode(newDelta), continuation, ReadableVersions.ALL)
                    .encode();
        } catch (MalformedDataException | InvalidDeltaException exception) {
            // The sequencer rejects this edit.
            return declaration;
        }
    }

    /** Returns the client's declaration or a derived one. Throws {@link MalformedDataException}. */
    Declaration decodeDeclaration() {
        Declaration decoded =
                declaration.length == 0 ? Declaration.derive(baseSeq, baseSeq) : Declaration.decode(declaration);
        // An HTTP caller sees no keys while it edits, so it is no typist who shares an index with another.
        decoded = pipelined ? decoded : decoded.withFlags(true, decoded.isUndo());
        Declaration.References references = decoded.references();
        if (references.isEmpty() || !listener.isSuggester()) {
            return decoded;
        }
        // A dismissal would end other users' conflict, and a source could make a repair delete their text.
        return decoded.withReferences(new Declaration.References(
                List.of(),
                references.lostRemovals(),
                references.lostFormats(),
                references.lostNeighbor(),
                List.of(),
                references.markedRanges()));
    }

    long getByteCount() {
        return (long) delta.length + originals.encoded().length + declaration.length;
    }

    boolean isSmall() {
        return getByteCount() <= Limits.MAX_SMALL_EDIT_BYTES;
    }

    boolean canFollow(long seq) {
        return pipelined || listener.getRequiredSeq() == 0 || listener.getRequiredSeq() == seq;
    }

    /** Returns whether this edit is the result of a request to restore a version. */
    boolean isRestore() {
        return !pipelined && RestoreClientId.isRestore(client.clientId());
    }

    /** Why an edit cannot be appended as it was sent, although its client ID stays open. */
    public enum Refusal {
        /** An earlier edit of the client is missing. */
        CLIENT_SEQ_GAP,
        /** {@code baseSeq} precedes the client's last edit, and no bridge covers the entries between them. */
        MISSING_BRIDGE,
        /** {@code baseSeq} is too far behind to transform the edit without delaying others. */
        BASE_TOO_OLD,
        /** The edit restores a version, and another restore follows {@code baseSeq}. Both would insert the same text. */
        CONCURRENT_RESTORE,
        /** The document is not at {@link Listener#getRequiredSeq}. */
        CHANGED_VERSION
    }

    /**
     * Receives exactly one outcome. Except in {@link #onRejected}, the outcome may rest on uncommitted records, so a
     * listener must wait for them before it reveals a number.
     */
    public interface Listener {
        /** Returns the job of the request that carries the edit, or null for a stream's edit. */
        default @Nullable Job findJob() {
            return null;
        }

        /** Returns the only version that the edit may follow, or 0. */
        default long getRequiredSeq() {
            return 0;
        }

        /** Returns the display name to log with the edit, or an empty string. */
        default String getAuthorName() {
            return "";
        }

        /** Returns whether the edit's user has the role suggester. Any thread may call this. */
        default boolean isSuggester() {
            return false;
        }

        /** Not an outcome: the edit is being transformed through stored history. Run {@code onDisconnect} if its sender leaves. */
        default void onRebaseStart(Runnable onDisconnect) {}

        default void onRebaseEnd() {}

        void onAppended(long seq);

        /** The edit is already in the log. */
        void onDuplicate(ClientRecord record);

        void onRefused(Refusal refusal);

        /** The closure of the client ID has committed. {@code isCause} tells whether this submission led to it. */
        void onRejected(ClientRecord finalRecord, ClientRecord.Rejection rejection, boolean isCause);

        /** This submission was not appended, because of overload, a read error or the loss of ownership. */
        void onFailure(Failure failure);
    }
}
