package dev.lattice.sequencer.document;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.ot.TransformBuffer;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.ClientRecord;
import dev.lattice.store.DocumentReader;
import java.util.Objects;
import java.util.Optional;

/** Validation and transformation of edits that need no active document. */
public final class Edits {
    /** About ten seconds of one background thread. */
    static final long MAX_REBASE_COST = 500_000_000;

    private static final int DECODED_BYTES_PER_COST = 64;

    /** Bounds the memory of the entries that are transformed together. */
    private static final int MAX_BATCH_BYTES = 64 << 10;

    /** A cancellation is noticed between batches, and this many entries take the largest edit under a second. */
    private static final int MAX_BATCH_COUNT = 128;

    private Edits() {}

    public static ClientRecord.Rejection createRejection(InvalidDeltaException exception) {
        return new ClientRecord.Rejection(
                ErrorCode.valueOf(exception.getReason().name()), Objects.requireNonNull(exception.getMessage()));
    }

    /**
     * Transforms an encoded edit past the entries in {@code (baseSeq, lastSeq]}, one by one. An invalid edit is returned
     * unchanged, for its sequencer to reject. Of one that the transformation takes past a limit, only enough is returned to
     * exceed that limit. The result is empty if the transformation would take too long.
     */
    public static Optional<byte[]> rebaseEdit(
            DocumentReader reader, byte[] encodedEdit, boolean continuation, long baseSeq, long lastSeq) {
        return rebaseEdit(reader, encodedEdit, continuation, baseSeq, lastSeq, MAX_REBASE_COST);
    }

    static Optional<byte[]> rebaseEdit(
            DocumentReader reader, byte[] encodedEdit, boolean continuation, long baseSeq, long lastSeq, long maxCost) {
        var state = new Object() {
            Delta edit = Delta.EMPTY;
            long batchBytes;
            long cost;
        };
        try {
            state.edit = decodeEdit(encodedEdit);
        } catch (InvalidDeltaException exception) {
            return Optional.of(encodedEdit);
        }
        // The batch's estimate assumes that inserts are spread out, but all of them can be next to each entry.
        long insertCount =
                state.edit.getComponents().stream().filter(Component::isInsert).count();
        var batch = new TransformBuffer();
        reader.visitEntries(baseSeq, lastSeq, (seq, entry) -> {
            Delta logged = DeltaCodec.decode(entry.delta());
            batch.add(seq, logged);
            state.cost += logged.getComponentCount() + insertCount + entry.delta().length / DECODED_BYTES_PER_COST;
            state.batchBytes += entry.delta().length;
            if (seq == lastSeq || state.batchBytes >= MAX_BATCH_BYTES || batch.size() >= MAX_BATCH_COUNT) {
                state.cost += batch.estimateEditCost(baseSeq, state.edit.getComponentCount());
                if (state.cost <= maxCost) {
                    state.edit = batch.transformAfter(baseSeq, state.edit, continuation);
                }
                batch.removeThrough(seq);
                state.batchBytes = 0;
            }
            return state.cost <= maxCost && state.edit.getComponentCount() <= Schema.MAX_COMPONENT_COUNT;
        });
        return state.cost > maxCost ? Optional.empty() : Optional.of(DeltaCodec.encode(truncatePastLimits(state.edit)));
    }

    /** Returns {@code edit} if it is within the limits, or else its shortest prefix that is not. */
    private static Delta truncatePastLimits(Delta edit) {
        long formatBytes = 0;
        for (int index = 0; index < edit.getComponentCount(); index++) {
            Component component = edit.getComponent(index);
            formatBytes += component.attributes().getFormatBytes();
            boolean isPastLimit = index >= Schema.MAX_EDIT_COMPONENT_COUNT || formatBytes > Schema.MAX_FORMAT_BYTES;
            // A canonical delta does not end in a plain retain.
            if (isPastLimit && !(component.isRetain() && component.attributes().isEmpty())) {
                return Delta.fromCanonical(edit.getComponents().subList(0, index + 1));
            }
        }
        return edit;
    }

    /** Applies the checks that do not depend on content, before a transformation could hide a violation. */
    static Delta decodeEdit(byte[] encodedEdit) {
        if (encodedEdit.length > Limits.MAX_EDIT_BYTES) {
            throw new InvalidDeltaException(
                    InvalidDeltaException.Reason.EDIT_TOO_LARGE,
                    "editBytes=" + encodedEdit.length + " exceeds the limit of " + Limits.MAX_EDIT_BYTES);
        }
        Delta edit = DeltaCodec.decode(encodedEdit);
        Schema.validateEdit(edit);
        // Keeps positions far from overflow during transformation. A copy with pending edits may exceed the length
        // limit.
        if (edit.getBaseLength() > 2 * Schema.MAX_DOCUMENT_LENGTH) {
            throw InvalidDeltaException.createInvalidDelta(
                    "The edit reaches index=" + edit.getBaseLength() + ", which exceeds every document's length");
        }
        return edit;
    }
}
