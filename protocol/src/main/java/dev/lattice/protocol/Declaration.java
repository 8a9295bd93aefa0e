package dev.lattice.protocol;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeclarationCodec;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the author of an edit saw, and where its text came from. See docs/integrators/protocol.md#declarations.
 *
 * <p>The edit's <em>screen</em> is version {@code screenSeq}, followed by the earlier edits of its client that this version lacks.
 *
 * @param seenSeq the last entry to which the author can have reacted, at most {@code screenSeq}
 * @param outline the edit as it applied to its screen, encoded by {@link OutlineCodec}. Null if that is the delta beside this declaration
 * @param isOpaque whether the client cannot declare sources, so that a deletion may be a part of a move
 * @param isOffline whether a part of the edit was made without a connection, or pasted. Its author is then no typist who adapts to others
 * @param isUndo whether a part of the edit is an undo or a redo
 * @param isContinuation the edit's flag of that name. Only the owner sets it
 * @param firstReadableSeq the author may read every version from this one on. It may be 0 if that includes every version that is
 *     named here. Only the owner sets it
 * @param hasReadNamedVersions whether the author had the earlier versions that are named here, before its access was interrupted.
 *     Only the owner sets it
 */
public record Declaration(
        long screenSeq,
        long seenSeq,
        byte @Nullable [] outline,
        boolean isOpaque,
        boolean isOffline,
        boolean isUndo,
        boolean isContinuation,
        long firstReadableSeq,
        boolean hasReadNamedVersions,
        References references) {

    /**
     * Consecutive characters. If {@code clientSeq} is 0, they start at {@code index} of version {@code seq}. Otherwise they start
     * at offset {@code index} of the text that edit {@code clientSeq} inserts, which is logged after version {@code seq}.
     *
     * @param clientId the client of that edit if it is another one of the same user, and otherwise empty
     */
    public record Address(long seq, long clientSeq, String clientId, int index, int length) {
        public static Address inVersion(long seq, int index, int length) {
            return new Address(seq, 0, "", index, length);
        }
    }

    /**
     * The origin of the inserted text from {@code insertOffset}, which counts through all inserts of the edit.
     *
     * @param isCopy whether the author meant to leave the original in the document
     */
    public record Source(int insertOffset, boolean isCopy, Address address) {}

    /** Characters of the screen before the edit. */
    public record Range(int index, int length) {}

    /**
     * Accepts what remains of a conflict, as far as it was known in version {@code marksSeq}.
     *
     * @param range has length 0 if only {@code conflictId} names the characters
     */
    public record Dismissal(long conflictId, long marksSeq, Range range) {}

    /**
     * The characters that an edit names apart from those that it changes.
     *
     * @param sources in ascending order, without overlaps
     * @param lostRemovals what an undo or redo would delete if others had not
     * @param lostFormats what an undo or redo would format if others had not deleted it
     * @param lostNeighbor the character before the caret that another client has deleted since {@code seenSeq}
     * @param markedRanges what the client itself has found to be in conflict
     */
    public record References(
            List<Source> sources,
            List<Address> lostRemovals,
            List<Address> lostFormats,
            @Nullable Address lostNeighbor,
            List<Dismissal> dismissals,
            List<Range> markedRanges) {
        public static final References NONE =
                new References(List.of(), List.of(), List.of(), null, List.of(), List.of());

        public static References fromSources(List<Source> sources) {
            return new References(sources, List.of(), List.of(), null, List.of(), List.of());
        }

        public static References fromDismissals(List<Dismissal> dismissals) {
            return new References(List.of(), List.of(), List.of(), null, dismissals, List.of());
        }

        public boolean isEmpty() {
            return this == NONE || equals(NONE);
        }

        List<Address> listAddresses() {
            List<Address> addresses = new ArrayList<>(lostRemovals);
            addresses.addAll(lostFormats);
            sources.forEach(source -> addresses.add(source.address()));
            if (lostNeighbor != null) {
                addresses.add(lostNeighbor);
            }
            return addresses;
        }
    }

    /** A declaration as a client sends it. */
    public Declaration(
            long screenSeq, long seenSeq, byte @Nullable [] outline, boolean isOpaque, References references) {
        this(screenSeq, seenSeq, outline, isOpaque, false, false, false, 0, false, references);
    }

    /** Declares an edit that names no other characters. */
    public static Declaration createPlain(long screenSeq, long seenSeq, byte @Nullable [] outline) {
        return new Declaration(screenSeq, seenSeq, outline, false, References.NONE);
    }

    /** Declares an edit that came without a declaration: over HTTP, as a restore, or from a client below feature level 5. */
    public static Declaration derive(long baseSeq, long seenSeq) {
        return new Declaration(baseSeq, seenSeq, null, true, References.NONE);
    }

    /** Throws {@link dev.lattice.protocol.codec.MalformedDataException}. The outline is not validated. */
    public static Declaration decode(byte[] encoded) {
        return DeclarationCodec.decode(encoded);
    }

    public byte[] encode() {
        return DeclarationCodec.encode(this);
    }

    public Declaration withReferences(References newReferences) {
        return new Declaration(
                screenSeq,
                seenSeq,
                outline,
                isOpaque,
                isOffline,
                isUndo,
                isContinuation,
                firstReadableSeq,
                hasReadNamedVersions,
                newReferences);
    }

    public Declaration withFlags(boolean offline, boolean undo) {
        return new Declaration(
                screenSeq,
                seenSeq,
                outline,
                isOpaque,
                offline,
                undo,
                isContinuation,
                firstReadableSeq,
                hasReadNamedVersions,
                references);
    }

    public Declaration withFirstReadableSeq(long seq) {
        return new Declaration(
                screenSeq,
                seenSeq,
                outline,
                isOpaque,
                isOffline,
                isUndo,
                isContinuation,
                seq,
                hasReadNamedVersions,
                references);
    }

    /**
     * Returns the form that belongs beside the entry {@code logged}, given that this one came beside {@code submitted}.
     */
    public Declaration toLogged(Delta submitted, Delta logged, boolean continuation, ReadableVersions readable) {
        byte[] loggedOutline = outline;
        if (loggedOutline == null && !submitted.equals(logged)) {
            loggedOutline = OutlineCodec.encode(submitted);
            if (loggedOutline.length > Limits.MAX_ORIGINALS_BYTES) {
                loggedOutline = OutlineCodec.encode(OutlineCodec.removeFormatChanges(submitted));
            }
        }
        // The owner derives the sources of an opaque insert from versions that it does not name.
        boolean mayNameOlderVersions = isOpaque && logged.getInsertedLength() > 1;
        boolean namesEarlierVersion = readable.firstSeq() > getOldestSeq();
        return new Declaration(
                screenSeq,
                seenSeq,
                loggedOutline,
                isOpaque,
                isOffline,
                isUndo,
                continuation,
                mayNameOlderVersions || namesEarlierVersion ? Math.max(1, readable.firstSeq()) : 0,
                namesEarlierVersion && namesOnlyTextOf(readable),
                references);
    }

    /** Neither {@code seenSeq} nor the address of an own insert names the text of its version. */
    private boolean namesOnlyTextOf(ReadableVersions readable) {
        return getOldestSeq() >= readable.getOldestSeq()
                && readable.contains(screenSeq)
                && references.listAddresses().stream()
                        .allMatch(address -> address.clientSeq() != 0 || readable.contains(address.seq()));
    }

    /** Returns the version before which deleted text must not influence this edit's check, or 0. */
    public long getCheckedReadableSeq() {
        return hasReadNamedVersions ? 0 : firstReadableSeq;
    }

    /** Returns the earliest version that this declaration names, apart from those of its dismissals. */
    public long getOldestSeq() {
        long oldestSeq = seenSeq;
        if (references == References.NONE) {
            return oldestSeq;
        }
        for (Address address : references.listAddresses()) {
            oldestSeq = Math.min(oldestSeq, address.seq());
        }
        return oldestSeq;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Declaration declaration && Arrays.equals(encode(), declaration.encode());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encode());
    }
}
