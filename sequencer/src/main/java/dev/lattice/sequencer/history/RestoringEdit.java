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
public final class RestoringEdit {
    private RestoringEdit() {}

    /** Text that no edit deleted is retained, so it keeps its authorship, and carets and concurrent edits in it stay. */
    public static Delta createEdit(VersionComparison comparison) {
        Delta edit = invertChanges(comparison, comparison.composeEdits());
        if (edit.getComponentCount() <= Schema.MAX_EDIT_COMPONENT_COUNT) {
            return edit;
        }
        // Replaces everything but the final newline, which no edit may delete.
        var replacement = new ChangeList(2);
        replacement.addSpan(
                ChangeList.DELETE,
                ChangeList.NO_AUTHOR,
                comparison.getEarlierContent().getLength() - 1);
        replacement.addSpan(
                ChangeList.INSERT,
                ChangeList.NO_AUTHOR,
                comparison.getLaterContent().getLength() - 1);
        return invertChanges(comparison, replacement);
    }

    private static Delta invertChanges(VersionComparison comparison, ChangeList changes) {
        var earlier = new ContentCursor(comparison.getEarlierContent());
        var later = new ContentCursor(comparison.getLaterContent());
        DeltaBuilder edit = Delta.builder();
        for (int index = 0; index <= changes.getSpanCount(); index++) {
            int length = changes.getLength(index);
            switch (changes.getKind(index)) {
                case ChangeList.DELETE ->
                    earlier.readText(
                            length,
                            (text, start, end, attributes) -> edit.insert(text.subSequence(start, end), attributes));
                case ChangeList.INSERT -> {
                    edit.delete(length);
                    later.skipText(length);
                }
                default -> restoreFormats(edit, earlier, later, length);
            }
        }
        return edit.build();
    }

    private static void restoreFormats(DeltaBuilder edit, ContentCursor earlier, ContentCursor later, int maxLength) {
        int remainingLength = maxLength;
        while (remainingLength > 0 && later.hasRemaining()) {
            int length = Math.min(remainingLength, Math.min(earlier.getRunLength(), later.getRunLength()));
            Attributes target = earlier.getAttributes();
            Attributes current = later.getAttributes();
            earlier.skipText(length);
            later.skipText(length);
            edit.retain(length, computeChange(current, target));
            remainingLength -= length;
        }
    }

    static Attributes computeChange(Attributes current, Attributes target) {
        if (target.equals(current)) {
            return Attributes.NONE;
        }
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
