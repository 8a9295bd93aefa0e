package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.FormatGaps;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.LineEdits;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** The unacknowledged edits of one client ID, oldest first. The sent ones are a prefix. */
final class PendingEdits {
    /** More than the window is needed only when composed edits reach the size limits. */
    private static final int MAX_EDIT_COUNT = 64;

    private static final int MAX_UTF8_BYTES_PER_UNIT = 3;

    /** One edit, kept transformed against every entry received. */
    static final class Edit {
        final long clientSeq;
        final KeystrokeTimes keystrokes = new KeystrokeTimes();
        Delta delta;

        /** Never changes once the edit was sent. */
        boolean continuation;

        /** Whether an original has it. Nothing is composed into it then, or the owner could not verify that original. */
        boolean isCovered;

        /** The encoded originals that travel with it. */
        byte[] originals = Originals.NONE.encoded();

        final long madeNanos;
        long firstSentNanos;
        long lastSentNanos;
        int sendCount;

        Edit(long clientSeq, Delta delta, boolean continuation, long madeNanos) {
            this.madeNanos = madeNanos;
            this.clientSeq = clientSeq;
            this.delta = delta;
            this.continuation = continuation;
        }
    }

    private final List<Edit> edits = new ArrayList<>(0);
    private final TypingRun typingRun = new TypingRun();
    private final LongSupplier clock;
    private final LongConsumer onEmptyEdit;
    private final OriginalKeeper originals;
    private long lastClientSeq;
    private boolean sendsProvisionalOriginals;

    /** {@code onEmptyEdit} gets the {@code clientSeq} of each edit that is added only to carry an original. */
    PendingEdits(LongSupplier clock, LongConsumer onEmptyEdit) {
        this.clock = clock;
        this.onEmptyEdit = onEmptyEdit;
        this.originals = new OriginalKeeper(clock);
    }

    void handleOpened(int featureLevel) {
        originals.handleOpened(Feature.CONFLICT_CHECKS.isEnabledAt(featureLevel));
        sendsProvisionalOriginals = Feature.PROVISIONAL_ORIGINALS.isEnabledAt(featureLevel);
    }

    ClientMessage.Submit createSubmit(Edit edit, long baseSeq, long attempt) {
        byte[] delta = DeltaCodec.encode(edit.delta);
        byte[] carried = originals.isEnabled() ? collectOriginals(edit) : Originals.NONE.encoded();
        byte[] payload = carried.length == 0 ? delta : joinBytes(delta, carried);
        return new ClientMessage.Submit(edit.clientSeq, baseSeq, attempt, payload, edit.continuation, carried.length);
    }

    /** The later edits may never arrive, so {@code edit} takes a provisional copy of their originals. */
    private byte[] collectOriginals(Edit edit) {
        byte[] provisional = Originals.NONE.encoded();
        for (int index = edits.indexOf(edit) + 1; sendsProvisionalOriginals && index < edits.size(); index++) {
            byte[] later = edits.get(index).originals;
            if (later.length > 0 && provisional.length + later.length <= Limits.PART_BYTES) {
                provisional = joinBytes(provisional, later);
            }
        }
        return Originals.appendProvisional(edit.originals, provisional);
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

    boolean hasContinuation() {
        return edits.stream().anyMatch(edit -> edit.continuation);
    }

    TypingRun getTypingRun() {
        return typingRun;
    }

    List<Delta> getDeltas() {
        return edits.stream()
                .filter(edit -> edit.originals.length == 0 || !edit.delta.isEmpty())
                .map(edit -> edit.delta)
                .toList();
    }

    /** Throws if {@link #add} must not be called with {@code delta}. */
    void requireCapacity(Delta delta) {
        if (edits.size() >= MAX_EDIT_COUNT) {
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
     * Adds {@code delta} and returns its {@code clientSeq}. It is composed only into an edit that was never sent: the
     * server may already hold a sent one, and would drop the addition as a duplicate. A composed edit has the
     * flag of its first insert, so a continuation takes no insert that starts another run.
     */
    long add(Delta delta, boolean mayContinue) {
        boolean continuation = typingRun.recordEdit(delta) && mayContinue;
        Edit last = edits.isEmpty() ? null : edits.get(edits.size() - 1);
        if (last != null && last.sendCount == 0 && !last.isCovered) {
            boolean hasInsert = last.delta.getInsertedLength() > 0;
            boolean startsRun = !continuation && delta.getInsertedLength() > 0;
            Delta composed = last.delta.compose(delta);
            if (isWellWithinLimits(composed) && !(hasInsert && last.continuation && startsRun)) {
                last.continuation = hasInsert ? last.continuation : continuation;
                last.delta = composed;
                return last.clientSeq;
            }
        }
        edits.add(new Edit(++lastClientSeq, delta, continuation, clock.getAsLong()));
        return lastClientSeq;
    }

    /** Transforms another client's entry, which follows {@code seq}, and each pending edit against each other, and returns the entry's result. */
    Delta transformEntry(long seq, Delta entry) {
        for (int index = 0; index < edits.size(); index++) {
            if ((!edits.get(index).isCovered || originals.hasOriginal())
                    && LineEdits.mayMisplaceFormat(entry, edits.get(index).delta)) {
                originals.requestCheck();
                break;
            }
        }
        reportLateOriginal();
        originals.keepEdits(seq, edits, entry);
        reportLateOriginal();
        Delta change = entry;
        for (int index = 0; index < edits.size(); index++) {
            if (originals.hasOriginal()
                    && (LineEdits.mayDisplaceAppend(change, edits.get(index).delta)
                            || FormatGaps.hasGap(change, edits.get(index).delta))) {
                originals.requestCheck();
            }
            Edit edit = edits.get(index);
            Delta original = edit.delta;
            edit.delta = change.transformSubmitted(original, edit.continuation);
            change = original.transformLogged(change, edit.continuation);
        }
        typingRun.transform(change);
        return change;
    }

    Edit removeOldest() {
        reportLateOriginal();
        originals.handleAcknowledgement(edits.get(0).clientSeq);
        return edits.remove(0);
    }

    /** Removes all edits, and starts the numbering of a new client ID. */
    void reset() {
        edits.clear();
        originals.clear();
        typingRun.clear();
        lastClientSeq = 0;
    }

    private void reportLateOriginal() {
        byte[] original = originals.takeLateOriginal();
        if (original == null) {
            return;
        }
        Edit carrier = edits.get(edits.size() - 1);
        // The owner may already have a sent edit, and would drop the original with the duplicate.
        boolean isSent = carrier.sendCount > 0;
        if (original.length + (isSent ? 0 : carrier.originals.length) > Limits.MAX_ORIGINALS_BYTES) {
            return;
        }
        if (isSent) {
            carrier = new Edit(++lastClientSeq, Delta.EMPTY, false, clock.getAsLong());
            carrier.isCovered = true;
            edits.add(carrier);
            onEmptyEdit.accept(carrier.clientSeq);
        }
        carrier.originals = joinBytes(carrier.originals, original);
    }

    private static byte[] joinBytes(byte[] first, byte[] second) {
        return new ByteWriter(first.length + second.length)
                .writeRaw(first)
                .writeRaw(second)
                .toByteArray();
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
