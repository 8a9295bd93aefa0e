package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.PendingEdit;
import dev.lattice.ot.Schema;
import dev.lattice.ot.SuggesterRules;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.OutlineCodec;
import dev.lattice.store.BufferedDocument;
import dev.lattice.store.ClientKey;
import dev.lattice.store.ClientRecord;
import java.util.List;
import java.util.function.LongConsumer;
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
        long timeMillis,
        int maxSchemaVersion) {
    /** One rope operation takes about as long as transforming this many components. */
    private static final int ROPE_COST_PER_COMPONENT = 32;

    private static final int FORMATTED_LENGTH_PER_COST = 4;

    private static final int COST_PER_FORMATTED_RUN = 10;

    /** Each change, which is about two components, copies the runs of one leaf of the rope. */
    private static final int MAX_LEAF_RUN_COUNT = 1024;

    /** A retain, an insert and a delete. */
    private static final int MAX_KEYSTROKE_COMPONENT_COUNT = 3;

    sealed interface Result {}

    /** {@code isTrimmed} tells whether the entry may lack a deletion or a format that its author made. */
    record Accepted(
            Delta delta,
            byte[] entry,
            Declaration declaration,
            boolean isTrimmed,
            BufferedDocument content,
            Bridge bridge,
            long cost)
            implements Result {}

    record Invalid(ClientRecord.Rejection rejection) implements Result {}

    record TooCostly() implements Result {}

    EditPreparation copyContent() {
        return new EditPreparation(
                submission,
                bridge,
                recentEntries,
                new BufferedDocument(content.createSnapshot()),
                timeMillis,
                maxSchemaVersion);
    }

    /**
     * Gives up before any long work if that would cost more than {@code maxCost}.
     *
     * @param maxApplyCost the limit for decoding the edit and applying it, which includes the runs that it rewrites
     * @param onApply gets that cost first, because an edit can be found invalid after all of the work
     */
    Result prepareEdit(long maxCost, long maxApplyCost, LongConsumer onApply) {
        if (submission.delta().length + submission.declaration().length > Math.min(maxCost, maxApplyCost)) {
            return new TooCostly();
        }
        try {
            Delta edit = Edits.decodeEdit(submission.delta());
            Schema.validateVersion(edit.getSchemaVersion(), maxSchemaVersion);
            long sizeCost = estimateSizeCost(edit);
            if (sizeCost + estimateTransformCost(edit) > maxCost) {
                return new TooCostly();
            }
            long applyCost = sizeCost + estimateRunCost(edit);
            if (applyCost > maxApplyCost) {
                onApply.accept(submission.delta().length);
                return new TooCostly();
            }
            onApply.accept(applyCost);
            return transformAndApply(edit, applyCost);
        } catch (InvalidDeltaException exception) {
            return new Invalid(Edits.createRejection(exception));
        } catch (MalformedDataException exception) {
            return new Invalid(new ClientRecord.Rejection(
                    ErrorCode.MALFORMED_REQUEST, "The edit's declaration is not valid: " + exception.getMessage()));
        }
    }

    private Result transformAndApply(Delta edit, long cost) {
        Declaration declaration = submission.decodeDeclaration();
        if (declaration.screenSeq() > submission.baseSeq()) {
            throw new MalformedDataException(
                    "screenSeq=%d exceeds baseSeq=%d".formatted(declaration.screenSeq(), submission.baseSeq()));
        }
        boolean isTrimmedByClient = mayDifferFromOutline(edit, declaration.outline());
        var pendingEdit = new PendingEdit(recentEntries.getHeadSeq() + 1, edit, submission.continuation());
        Bridge newBridge = bridge == null
                ? new Bridge(submission.baseSeq(), List.of(pendingEdit))
                : bridge.addEdit(submission.baseSeq(), pendingEdit, recentEntries);
        Delta delta = newBridge.transformToHead(recentEntries);
        ClientKey client = submission.client();
        if (submission.listener().isSuggester()) {
            Schema.validateBounds(delta, content.getLength());
            SuggesterRules.validateEdit(delta, content, client.user());
        }
        content.apply(delta);
        var entry = new Entry(
                client.user(), client.clientId(), submission.clientSeq(), timeMillis, DeltaCodec.encode(delta));
        Declaration logged = declaration.toLogged(
                edit, delta, submission.continuation(), submission.originals().readableVersions());
        return new Accepted(
                delta,
                entry.toBytes(),
                logged,
                isTrimmedByClient || !changesEqualLength(edit, delta),
                content,
                newBridge,
                cost);
    }

    private static boolean mayDifferFromOutline(Delta edit, byte @Nullable [] outline) {
        if (outline == null || outline.length > Limits.MAX_SMALL_EDIT_BYTES) {
            return outline != null;
        }
        try {
            return !changesEqualLength(edit, OutlineCodec.decode(outline, edit.getInsertedLength()));
        } catch (MalformedDataException | InvalidDeltaException exception) {
            // The edit is saved, and its check marks it.
            return true;
        }
    }

    private static boolean changesEqualLength(Delta first, Delta second) {
        return first.getLengthChange() == second.getLengthChange()
                && first.getFormattedLength() == second.getFormattedLength();
    }

    private long estimateTransformCost(Delta edit) {
        int componentCount = edit.getComponentCount();
        return bridge == null
                ? recentEntries.estimateEditCost(submission.baseSeq(), componentCount)
                : bridge.estimateCost(componentCount, recentEntries);
    }

    /**
     * Returns a bound for the existing runs that {@code edit} rewrites. It ignores the edit's indexes, which its transformation may
     * move anywhere.
     */
    private long estimateRunCost(Delta edit) {
        int formattedLength = edit.getFormattedLength();
        if (submission.listener().isSuggester()) {
            // The rules read each deleted run.
            formattedLength += edit.getInsertedLength() - edit.getLengthChange();
        }
        if (formattedLength == 0 && edit.getComponentCount() <= MAX_KEYSTROKE_COMPONENT_COUNT) {
            return 0;
        }
        long runCount = content.getFormatBytes() / Schema.FORMAT_BYTES_PER_RUN;
        return COST_PER_FORMATTED_RUN * Math.min(formattedLength, runCount)
                + edit.getComponentCount() * Math.min(MAX_LEAF_RUN_COUNT, runCount) / 2;
    }

    private long estimateSizeCost(Delta edit) {
        return submission.delta().length
                + submission.declaration().length
                + (long) edit.getComponentCount() * ROPE_COST_PER_COMPONENT
                + Math.min(edit.getFormattedLength(), content.getLength()) / FORMATTED_LENGTH_PER_COST;
    }
}
