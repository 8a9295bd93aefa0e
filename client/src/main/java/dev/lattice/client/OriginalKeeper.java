package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps pending edits as they were before a remote entry transformed them, by the rules in docs/protocol.md#originals. */
final class OriginalKeeper {
    private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_CARRIER_COUNT = 8;

    /** The limit for an entry that is near an uncovered edit, and so may conflict with it. */
    private static final int MAX_NEAR_CARRIER_COUNT = 64;

    private static final int NEAR_DISTANCE = 32;

    /** A larger original omits its format changes. Half the limit, because an edit may carry an earlier one too. */
    private static final int MAX_FORMATTED_BYTES = Limits.MAX_ORIGINALS_BYTES / 2;

    private record KeptEdit(boolean continuation, Delta delta) {}

    /** Most are dropped within a round trip, so they are encoded only when they are reported. */
    private record KeptOriginal(long baseSeq, long firstClientSeq, List<KeptEdit> edits, long madeNanos) {}

    private final LongSupplier clock;
    private @Nullable KeptOriginal kept;
    private long openedNanos;
    private long checkRequestedNanos = Long.MIN_VALUE;
    private boolean isEnabled;

    OriginalKeeper(LongSupplier clock) {
        this.clock = clock;
    }

    void handleOpened(boolean checksConflicts) {
        openedNanos = clock.getAsLong();
        isEnabled = checksConflicts;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    boolean hasOriginal() {
        return kept != null;
    }

    /** Makes every pending edit late. */
    void requestCheck() {
        checkRequestedNanos = clock.getAsLong();
    }

    /** Copies {@code edits}, which apply to version {@code seq}, and marks them as covered, if {@code entry} makes an original due. */
    void keepEdits(long seq, List<PendingEdits.Edit> edits, Delta entry) {
        if (kept != null || !isEnabled || edits.isEmpty()) {
            return;
        }
        PendingEdits.Edit firstUncovered = null;
        int carrierCount = 0;
        for (PendingEdits.Edit edit : edits) {
            firstUncovered = firstUncovered == null && !edit.isCovered ? edit : firstUncovered;
            carrierCount += edit.originals.length > 0 ? 1 : 0;
        }
        if (firstUncovered != null
                && (carrierCount < MAX_CARRIER_COUNT
                        || (carrierCount < MAX_NEAR_CARRIER_COUNT && isNearUncoveredEdit(entry, edits)))) {
            var copies = new KeptEdit[edits.size()];
            for (int index = 0; index < copies.length; index++) {
                PendingEdits.Edit edit = edits.get(index);
                edit.isCovered = true;
                copies[index] = new KeptEdit(edit.continuation, edit.delta);
            }
            kept = new KeptOriginal(seq, edits.get(0).clientSeq, List.of(copies), firstUncovered.madeNanos);
        }
    }

    private static boolean isNearUncoveredEdit(Delta entry, List<PendingEdits.Edit> edits) {
        int start = Math.max(0, entry.getStartIndex() - NEAR_DISTANCE);
        int end = entry.getBaseLength() + NEAR_DISTANCE;
        for (PendingEdits.Edit edit : edits) {
            if (!edit.isCovered && edit.delta.getStartIndex() <= end && start <= edit.delta.getBaseLength()) {
                return true;
            }
            start = edit.delta.transformPosition(start, true);
            end = edit.delta.transformPosition(end, false);
        }
        return false;
    }

    /** Returns the encoded original and forgets it, if it is late. */
    byte @Nullable [] takeLateOriginal() {
        KeptOriginal original = kept;
        if (original == null
                || (original.madeNanos() >= openedNanos
                        && original.madeNanos() > checkRequestedNanos
                        && clock.getAsLong() - original.madeNanos() <= LATE_NANOS)) {
            return null;
        }
        kept = null;
        byte[] encoded = encodeOriginal(original, UnaryOperator.identity());
        if (encoded.length > MAX_FORMATTED_BYTES) {
            return encodeOriginal(original, OutlineCodec::removeFormatChanges);
        }
        return Originals.appendLineFormatRequest(encoded);
    }

    private static byte[] encodeOriginal(KeptOriginal original, UnaryOperator<Delta> convertDelta) {
        return new Original(
                        original.baseSeq(),
                        original.firstClientSeq(),
                        original.edits().stream()
                                .map(edit ->
                                        Original.Edit.fromDelta(edit.continuation(), convertDelta.apply(edit.delta())))
                                .toList())
                .toBytes();
    }

    void handleAcknowledgement(long clientSeq) {
        if (kept != null && clientSeq == kept.firstClientSeq() + kept.edits().size() - 1) {
            kept = null;
        }
    }

    void clear() {
        kept = null;
    }
}
