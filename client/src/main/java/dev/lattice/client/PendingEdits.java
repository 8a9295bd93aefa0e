package dev.lattice.client;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The unacknowledged edits of one client ID, oldest first. The sent ones are a prefix. */
final class PendingEdits {
    /** More than the window is needed only when composed edits are sealed, or reach the size limits. */
    private static final int MAX_EDIT_COUNT = 1000;

    private static final int MAX_UNSEALED_EDIT_COUNT = 64;

    /** An entry within this many characters of an edit seals it. */
    private static final int SEALING_DISTANCE = 1;

    /** Below feature level 5, an entry within this many characters of an edit makes its original due. */
    private static final int ORIGINAL_DISTANCE = 32;

    private static final byte[] NO_BYTES = {};

    private static final int MAX_UTF8_BYTES_PER_UNIT = 3;

    /** One edit, kept transformed against every entry received. */
    static final class Edit {
        final long clientSeq;
        final KeystrokeTimes keystrokes = new KeystrokeTimes();
        Delta delta;

        /** Never changes once the edit was sent. */
        boolean continuation;

        DeclaredEdit declared;

        /** Whether an entry may have transformed away what it declares, or the role forbids its composition. Nothing is composed into it then. */
        boolean isSealed;

        /** Below feature level 5, the encoded original of this edit and the earlier ones. */
        byte[] original = NO_BYTES;

        long firstSentNanos;
        long lastSentNanos;
        int sendCount;

        Edit(long clientSeq, DeclaredEdit declared, boolean continuation) {
            this.clientSeq = clientSeq;
            this.delta = declared.delta();
            this.declared = declared;
            this.continuation = continuation;
        }
    }

    private final List<Edit> edits = new ArrayList<>(0);
    private final TypingRun typingRun = new TypingRun();
    private long lastClientSeq;
    private boolean sendsDeclarations;

    void handleOpened(int featureLevel) {
        sendsDeclarations = Feature.DECLARATIONS.isEnabledAt(featureLevel);
    }

    /** Returns whether a connection at {@code featureLevel} can send these edits without losing a declaration. */
    boolean canSendAt(int featureLevel) {
        return !sendsDeclarations || edits.isEmpty() || Feature.DECLARATIONS.isEnabledAt(featureLevel);
    }

    ClientMessage.Submit createSubmit(Edit edit, long baseSeq, long attempt) {
        byte[] delta = DeltaCodec.encode(edit.delta);
        byte[] original = sendsDeclarations ? NO_BYTES : edit.original;
        byte[] declaration = sendsDeclarations ? edit.declared.encodeDeclaration(edit.delta) : NO_BYTES;
        byte[] payload = new ByteWriter(delta.length + original.length + declaration.length)
                .writeRaw(delta)
                .writeRaw(original)
                .writeRaw(declaration)
                .toByteArray();
        return new ClientMessage.Submit(
                edit.clientSeq, baseSeq, attempt, payload, edit.continuation, original.length, declaration.length);
    }

    boolean isEmpty() {
        return edits.isEmpty();
    }

    int size() {
        return edits.size();
    }

    Edit get(int index) {
        return edits.get(index);
    }

    boolean hasSentEdit() {
        return !edits.isEmpty() && edits.get(0).sendCount > 0;
    }

    TypingRun getTypingRun() {
        return typingRun;
    }

    List<Delta> getDeltas() {
        return edits.stream().map(edit -> edit.delta).toList();
    }

    /** Throws if {@link #add} must not be called with {@code delta}. */
    void requireCapacity(Delta delta) {
        if (edits.size() >= MAX_UNSEALED_EDIT_COUNT
                && (edits.size() >= MAX_EDIT_COUNT
                        || edits.stream().filter(edit -> !edit.isSealed).count() >= MAX_UNSEALED_EDIT_COUNT)) {
            throw new IllegalStateException("pendingEditCount=" + edits.size() + " has reached its limit");
        }
        if (getMaxEncodedBytes(delta) > Limits.MAX_EDIT_BYTES) {
            Schema.validateEdit(delta);
            int encodedBytes = DeltaCodec.encode(delta).length;
            if (encodedBytes > Limits.MAX_EDIT_BYTES) {
                throw new InvalidDeltaException(
                        InvalidDeltaException.Reason.EDIT_TOO_LARGE,
                        "encodedBytes=" + encodedBytes + " exceeds the limit of " + Limits.MAX_EDIT_BYTES);
            }
        }
    }

    /**
     * Adds {@code declared} and returns its {@code clientSeq}. It is composed only into an edit that was never sent: the
     * server may already hold a sent one, and would drop the addition as a duplicate. A composed edit has the
     * flag of its first insert, so a continuation takes no insert that starts another run.
     */
    long add(DeclaredEdit declared, boolean isSuggester) {
        Delta delta = declared.delta();
        boolean continuation = typingRun.recordEdit(delta);
        Edit last = edits.isEmpty() ? null : edits.get(edits.size() - 1);
        if (last != null && last.sendCount == 0 && !last.isSealed) {
            boolean hasInsert = last.delta.getInsertedLength() > 0;
            boolean startsRun = !continuation && delta.getInsertedLength() > 0;
            Delta composed = last.delta.compose(delta);
            if (isSuggester && !canComposeSuggestions(last.delta, delta, composed)) {
                last.isSealed = true;
            } else if (isWellWithinLimits(composed) && !(hasInsert && last.continuation && startsRun)) {
                last.continuation = hasInsert ? last.continuation : continuation;
                last.delta = composed;
                long seenSeq = Math.min(last.declared.seenSeq(), declared.seenSeq());
                boolean hasPaste = last.declared.hasPaste() || declared.hasPaste();
                last.declared = new DeclaredEdit(composed, declared.screenSeq(), seenSeq, hasPaste);
                return last.clientSeq;
            }
        }
        edits.add(new Edit(++lastClientSeq, declared, continuation));
        return lastClientSeq;
    }

    /** Transforms another client's entry, which follows {@code seq}, and each pending edit against each other, and returns the entry's result. */
    Delta transformEntry(long seq, Delta entry) {
        if (!edits.isEmpty()) {
            sealLastEdit(seq, entry);
        }
        Delta change = entry;
        for (int index = 0; index < edits.size(); index++) {
            Edit edit = edits.get(index);
            Delta original = edit.delta;
            edit.delta = change.transformSubmitted(original, edit.continuation);
            change = original.transformLogged(change, edit.continuation);
        }
        typingRun.transform(change);
        return change;
    }

    Edit removeOldest() {
        return edits.remove(0);
    }

    /** Removes all edits, and starts the numbering of a new client ID. */
    void reset() {
        edits.clear();
        typingRun.clear();
        lastClientSeq = 0;
    }

    /** Seals the last edit if {@code entry}, which follows {@code seq}, may conflict with a pending edit. */
    private void sealLastEdit(long seq, Delta entry) {
        Edit last = edits.get(edits.size() - 1);
        if (last.isSealed || (last.sendCount > 0 && sendsDeclarations)) {
            return;
        }
        last.isSealed = isNearAnyEdit(entry, sendsDeclarations ? SEALING_DISTANCE : ORIGINAL_DISTANCE);
        // If the owner already has a sent edit, it has received that edit untransformed, and needs no original.
        if (last.isSealed && !sendsDeclarations) {
            last.original = encodeOriginal(seq);
        }
    }

    private boolean isNearAnyEdit(Delta entry, int maxDistance) {
        int start = Math.max(0, entry.getStartIndex() - maxDistance);
        int end = entry.getBaseLength() + maxDistance;
        for (Edit edit : edits) {
            if (edit.delta.getStartIndex() <= end && start <= edit.delta.getBaseLength()) {
                return true;
            }
            start = edit.delta.transformPosition(start, true);
            end = edit.delta.transformPosition(end, false);
        }
        return false;
    }

    /** Returns the original of all edits, which apply to version {@code seq}, or nothing if it exceeds the limit. */
    private byte[] encodeOriginal(long seq) {
        int maxOutlineBytes = DeclaredEdit.MAX_OUTLINE_BYTES / edits.size();
        List<Original.Edit> outlines = edits.stream()
                .map(edit ->
                        new Original.Edit(edit.continuation, DeclaredEdit.encodeOutline(edit.delta, maxOutlineBytes)))
                .toList();
        byte[] encoded = new Original(seq, edits.get(0).clientSeq, outlines).toBytes();
        return encoded.length > Limits.MAX_ORIGINALS_BYTES ? NO_BYTES : Originals.appendLineFormatRequest(encoded);
    }

    /** Returns false if the owner may refuse a suggester's {@code composed} edit, although it permits {@code first} and {@code second}. */
    private static boolean canComposeSuggestions(Delta first, Delta second, Delta composed) {
        // Together they may replace the newline that ended a cell, which counts as moving its text into a new one.
        Predicate<Attributes> isCell = attributes -> attributes.hasValue("cell");
        return !(hasDeletion(first) && hasInsert(second, isCell))
                && !(hasDeletion(second) && hasInsert(first, isCell))
                && !hasInsert(composed, attributes -> SuggestionMark.findMark(attributes, Kind.FORMAT) != null);
    }

    private static boolean hasDeletion(Delta delta) {
        return delta.getLengthChange() < delta.getInsertedLength();
    }

    private static boolean hasInsert(Delta delta, Predicate<Attributes> isMatch) {
        return delta.getComponents().stream()
                .anyMatch(component -> component.isInsert() && isMatch.test(component.attributes()));
    }

    /** Leaves half of each limit, because transformation can split components. */
    private static boolean isWellWithinLimits(Delta delta) {
        return delta.getInsertedLength() <= Schema.MAX_EDIT_INSERTED_LENGTH / 2
                && delta.getComponentCount() <= Schema.MAX_EDIT_COMPONENT_COUNT / 2
                && delta.getFormatBytes() <= Schema.MAX_FORMAT_BYTES / 2;
    }

    private static long getMaxEncodedBytes(Delta delta) {
        return (long) MAX_UTF8_BYTES_PER_UNIT * delta.getInsertedLength() + delta.getFormatBytes();
    }
}
