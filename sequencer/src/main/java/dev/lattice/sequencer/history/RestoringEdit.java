package dev.lattice.sequencer.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Builds the edit that turns the later version of a comparison into the earlier one. */
public final class RestoringEdit implements VersionComparison.Visitor {
    private final DeltaBuilder edit = Delta.builder();

    private RestoringEdit() {}

    /** Text that both versions share is retained, so it keeps its authorship, and carets and concurrent edits in it stay. */
    public static Delta createEdit(VersionComparison comparison) {
        var visitor = new RestoringEdit();
        comparison.visitChanges(visitor);
        Delta edit = visitor.edit.build();
        return edit.getComponentCount() <= Schema.MAX_EDIT_COMPONENT_COUNT ? edit : createReplacement(comparison);
    }

    /** Replaces everything but the final newline, which no edit may delete. */
    private static Delta createReplacement(VersionComparison comparison) {
        var earlier = new ContentCursor(comparison.getEarlierContent().toDelta());
        var later = new ContentCursor(comparison.getLaterContent().toDelta());
        var visitor = new RestoringEdit();
        visitor.visitDeletion(
                "", earlier.readSlice(comparison.getEarlierContent().getLength() - 1));
        visitor.visitInsertion("", later.readSlice(comparison.getLaterContent().getLength() - 1));
        visitor.visitRetainedText(
                "", "\n", earlier.readRun(1).attributes(), later.readRun(1).attributes());
        return visitor.edit.build();
    }

    @Override
    public void visitDeletion(String user, Delta content) {
        content.getComponents().forEach(edit::append);
    }

    @Override
    public void visitInsertion(String user, Delta content) {
        edit.delete(content.getInsertedLength());
    }

    @Override
    public void visitRetainedText(String user, String text, Attributes earlierAttributes, Attributes laterAttributes) {
        edit.retain(
                text.length(),
                earlierAttributes.equals(laterAttributes)
                        ? Attributes.NONE
                        : computeChange(laterAttributes, earlierAttributes));
    }

    private static Attributes computeChange(Attributes current, Attributes target) {
        Map<String, @Nullable Object> currentValues = current.toMap();
        Map<String, @Nullable Object> targetValues = target.toMap();
        var keys = new TreeSet<>(currentValues.keySet());
        keys.addAll(targetValues.keySet());
        Attributes change = Attributes.NONE;
        for (String key : keys) {
            if (!Objects.equals(currentValues.get(key), targetValues.get(key))) {
                change = change.with(key, targetValues.get(key));
            }
        }
        return change;
    }
}
