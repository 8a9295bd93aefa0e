package dev.lattice.sequencer.document;

import dev.lattice.ot.Component;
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

    /** A transformation compares and copies the attributes of a retain, and this many take as long as the retain itself. */
    private static final int ATTRIBUTES_PER_COST = 8;

    sealed interface Result {}

    /** {@code isTrimmed} tells whether the entry may lack a deletion or a format that its author made. */
    record Accepted(
            Delta delta,
            byte[] entry,
            Declaration declaration,
            boolean isTrimmed,
            BufferedDocument content,
            Bridge bridge)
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
     * Gives up before a transformation that would cost more than {@code maxCost}, and as soon as {@code meter} is exhausted.
     *
     * @param meter gets the work of decoding, checking and applying the edit as it is done, also for an edit that proves invalid
     */
    Result prepareEdit(long maxCost, EditMeter meter) {
        try {
            meter.addCost((long) submission.delta().length + submission.declaration().length);
            Delta edit = Edits.decodeEdit(submission.delta());
            Schema.validateVersion(edit.getSchemaVersion(), maxSchemaVersion);
            meter.addCost((long) edit.getComponentCount() * ROPE_COST_PER_COMPONENT);
            if (meter.getCost() + estimateTransformCost(edit) > maxCost) {
                return new TooCostly();
            }
            return transformAndApply(edit, meter);
        } catch (EditMeter.ExhaustedException exception) {
            return new TooCostly();
        } catch (InvalidDeltaException exception) {
            return new Invalid(Edits.createRejection(exception));
        } catch (MalformedDataException exception) {
            return new Invalid(new ClientRecord.Rejection(
                    ErrorCode.MALFORMED_REQUEST, "The edit's declaration is not valid: " + exception.getMessage()));
        }
    }

    private Result transformAndApply(Delta edit, EditMeter meter) {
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
        if (delta.getComponentCount() > edit.getComponentCount()) {
            // Each part of a split retain repeats its attributes.
            Schema.validateEdit(delta);
            meter.addCost(delta.getFormatBytes() + (long) delta.getComponentCount() * ROPE_COST_PER_COMPONENT);
        }
        ClientKey client = submission.client();
        if (submission.listener().isSuggester()) {
            Schema.validateBounds(delta, content.getLength());
            SuggesterRules.validateEdit(delta, content, client.user(), meter);
        }
        content.apply(delta, meter);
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
                newBridge);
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
        int attributeCount = countRetainedAttributes(edit);
        long cost;
        if (bridge == null) {
            cost = recentEntries.estimateEditCost(submission.baseSeq(), componentCount);
        } else {
            cost = bridge.estimateCost(componentCount, recentEntries);
            for (PendingEdit earlier : bridge.edits()) {
                attributeCount = Math.max(attributeCount, countRetainedAttributes(earlier.delta()));
            }
        }
        return cost * (1 + attributeCount / ATTRIBUTES_PER_COST);
    }

    /** Returns the most attributes that one retain of {@code edit} has. */
    private static int countRetainedAttributes(Delta edit) {
        return edit.getFormattedLength() == 0
                ? 0
                : edit.getComponents().stream()
                        .filter(Component::isRetain)
                        .mapToInt(retain -> retain.attributes().size())
                        .max()
                        .orElse(0);
    }
}
