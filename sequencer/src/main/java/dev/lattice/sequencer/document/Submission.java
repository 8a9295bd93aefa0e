package dev.lattice.sequencer.document;

import dev.lattice.protocol.Announcement;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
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
 * @param leadingDelta null, unless {@link RepeatedText} is refused: then {@code delta}, but rebased as a continuation
 * @param continuation whether its inserts precede logged inserts at the same index
 * @param pipelined whether the delta may follow edits of its client that are logged after {@code baseSeq}
 */
public record Submission(
        ClientKey client,
        long clientSeq,
        long baseSeq,
        byte[] delta,
        byte @Nullable [] leadingDelta,
        boolean continuation,
        boolean pipelined,
        Originals originals,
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
            Listener listener) {
        this(client, clientSeq, baseSeq, delta, null, continuation, pipelined, originals, 0, listener);
    }

    /** Returns this new request, to be rejected if it would save {@link RepeatedText}. */
    public Submission withRepetitionCheck() {
        return new Submission(
                client, clientSeq, baseSeq, delta, delta, continuation, pipelined, originals, 0, listener);
    }

    /** Returns this edit after a rebase to {@code newBaseSeq}. A stream's edit is late then, so it may get a provisional original. */
    Submission withBase(long newBaseSeq, byte[] newDelta, byte @Nullable [] newLeadingDelta, boolean addsOriginal) {
        // An invalid edit comes back as the same array.
        Originals newOriginals = addsOriginal && pipelined && rebaseCount == 0 && newDelta != delta
                ? originals.withProvisional(new Original(
                        baseSeq, clientSeq, List.of(Original.Edit.fromDelta(continuation, DeltaCodec.decode(delta)))))
                : originals;
        return new Submission(
                client,
                clientSeq,
                newBaseSeq,
                newDelta,
                newLeadingDelta,
                continuation,
                pipelined,
                newOriginals,
                rebaseCount + 1,
                listener);
    }

    /** Returns what to log with this edit as entry {@code seq}. A request that no entry has overtaken needs no check. */
    Originals selectOriginals(long seq) {
        return !pipelined && rebaseCount == 0 && baseSeq == seq - 1
                ? Originals.NONE
                : Announcement.removeFrom(originals);
    }

    long getByteCount() {
        long leadingBytes = leadingDelta == null || leadingDelta == delta ? 0 : leadingDelta.length;
        return leadingBytes + delta.length + originals.encoded().length;
    }

    boolean isSmall() {
        return getByteCount() <= Limits.MAX_SMALL_EDIT_BYTES;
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
        /** The edit would save {@link RepeatedText}, and its listener has yet to decide whether that rejects it. */
        REPEATED_TEXT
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

        /** Returns the display name to log with the edit, or an empty string. */
        default String getAuthorName() {
            return "";
        }

        /** Returns whether {@link RepeatedText} rejects the edit, which closes its client ID. */
        default boolean rejectsRepeatedText() {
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
