package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.PendingEdit;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.BufferedDocument;
import dev.lattice.sequencer.store.ClientKey;
import dev.lattice.sequencer.store.ClientRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes, transforms, validates and encodes one edit as the next entry. It changes nothing but {@code content}, to which
 * it applies an accepted edit. With its own copy of that, it may run on any thread while its document appends nothing.
 *
 * @param bridge null if the edit follows no edit of its client that is logged after its {@code baseSeq}
 */
record EditPreparation(
        Submission submission,
        @Nullable Bridge bridge,
        RecentEntries recentEntries,
        BufferedDocument content,
        long timeMillis) {
    /** One rope operation takes about as long as transforming this many components. */
    private static final int ROPE_COST_PER_COMPONENT = 32;

    private static final int FORMATTED_LENGTH_PER_COST = 4;

    sealed interface Result {}

    record Accepted(Delta delta, byte[] entry, BufferedDocument content, Bridge bridge, long cost) implements Result {}

    record Invalid(ClientRecord.Rejection rejection) implements Result {}

    record TooCostly() implements Result {}

    EditPreparation copyContent() {
        return new EditPreparation(
                submission, bridge, recentEntries, new BufferedDocument(content.createSnapshot()), timeMillis);
    }

    /** Gives up before any long work if that would cost more than {@code maxCost}. */
    Result prepareEdit(long maxCost) {
        if (submission.delta().length > maxCost) {
            return new TooCostly();
        }
        try {
            Delta edit = Edits.decodeEdit(submission.delta());
            long cost = estimateCost(edit);
            return cost > maxCost ? new TooCostly() : transformAndApply(edit, cost);
        } catch (InvalidDeltaException exception) {
            return new Invalid(Edits.createRejection(exception));
        }
    }

    private Accepted transformAndApply(Delta edit, long cost) {
        var pendingEdit = new PendingEdit(recentEntries.getHeadSeq() + 1, edit, submission.continuation());
        Bridge newBridge = bridge == null
                ? new Bridge(submission.baseSeq(), List.of(pendingEdit))
                : bridge.addEdit(submission.baseSeq(), pendingEdit, recentEntries);
        Delta delta = newBridge.transformToHead(recentEntries);
        content.apply(delta);
        ClientKey client = submission.client();
        var entry = new Entry(
                client.user(), client.clientId(), submission.clientSeq(), timeMillis, DeltaCodec.encode(delta));
        return new Accepted(delta, entry.toBytes(), content, newBridge, cost);
    }

    private long estimateCost(Delta edit) {
        int componentCount = edit.getComponentCount();
        long transformCost = bridge == null
                ? recentEntries.estimateEditCost(submission.baseSeq(), componentCount)
                : bridge.estimateCost(componentCount, recentEntries);
        return submission.delta().length
                + transformCost
                + (long) componentCount * ROPE_COST_PER_COMPONENT
                + Math.min(edit.getFormattedLength(), content.getLength()) / FORMATTED_LENGTH_PER_COST;
    }
}
