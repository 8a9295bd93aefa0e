package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.runtime.budget.CostMeter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Builds the edit that turns the later version of a comparison into the earlier one. */
public final class RestoringEdit {
    private static final int COMPONENT_BYTES = 64;

    private final ContentCursor earlier;
    private final ContentCursor later;
    private final CostMeter meter;

    RestoringEdit(Document earlierContent, Document laterContent, CostMeter meter) {
        earlier = new ContentCursor(earlierContent, meter);
        later = new ContentCursor(laterContent, meter);
        this.meter = meter;
    }

    /**
     * Text that is equal in both versions is retained, so carets and concurrent edits in it stay. The result may exceed the
     * limits of an edit.
     */
    public static Delta createEdit(VersionComparison comparison) {
        var restore =
                new RestoringEdit(comparison.getEarlierContent(), comparison.getLaterContent(), comparison.getMeter());
        return restore.buildInverse(restore.findNetChanges(comparison.composeEdits()));
    }

    /** Returns the {@link NetDifference} and its {@link ChanceMatches}, without the characters that {@code edits} retain. */
    ChangeList findNetChanges(ChangeList edits) {
        List<Hunk> ranges = edits.listRetainedRanges(earlier.getText().length(), meter);
        var changes = new ChangeList(1);
        int earlierIndex = 0;
        int firstRangeIndex = 0;
        List<Hunk> hunks = NetDifference.findHunks(earlier.getText(), later.getText(), ranges, meter);
        for (Hunk hunk : ChanceMatches.extendHunks(earlier.getText(), later.getText(), hunks, ranges)) {
            changes.addSpan(ChangeList.RETAIN, NO_AUTHOR, hunk.earlierStart() - earlierIndex);
            earlierIndex = hunk.earlierStart();
            int laterIndex = hunk.laterStart();
            // The last range has the final newline, which no hunk has.
            while (ranges.get(firstRangeIndex).earlierEnd() <= earlierIndex) {
                firstRangeIndex++;
            }
            for (int index = firstRangeIndex;
                    index < ranges.size() && ranges.get(index).earlierStart() < hunk.earlierEnd();
                    index++) {
                Hunk range = ranges.get(index);
                int shift = range.laterStart() - range.earlierStart();
                int start = Math.max(range.earlierStart(), Math.max(earlierIndex, laterIndex - shift));
                int end = Math.min(range.earlierEnd(), Math.min(hunk.earlierEnd(), hunk.laterEnd() - shift));
                if (start < end) {
                    changes.addSpan(ChangeList.DELETE, NO_AUTHOR, start - earlierIndex);
                    changes.addSpan(ChangeList.INSERT, NO_AUTHOR, start + shift - laterIndex);
                    changes.addSpan(ChangeList.RETAIN, NO_AUTHOR, end - start);
                    earlierIndex = end;
                    laterIndex = end + shift;
                }
            }
            changes.addSpan(ChangeList.DELETE, NO_AUTHOR, hunk.earlierEnd() - earlierIndex);
            changes.addSpan(ChangeList.INSERT, NO_AUTHOR, hunk.laterEnd() - laterIndex);
            earlierIndex = hunk.earlierEnd();
        }
        return changes;
    }

    /**
     * Rebuilds a logged restore. Through release 0.3.0, one with too many components replaced the whole text. {@code changes}
     * must turn the earlier version into the later one.
     */
    Delta invertChanges(ChangeList changes) {
        Delta edit = buildInverse(changes);
        // The replacement spares the final newline, which no edit may delete.
        return edit.getComponentCount() <= Schema.MAX_EDIT_COMPONENT_COUNT
                ? edit
                : buildInverse(ChangeList.createReplacement(
                        earlier.getText().length() - 1, later.getText().length() - 1));
    }

    private Delta buildInverse(ChangeList changes) {
        meter.addCost(changes.getSpanCount());
        meter.addBytes((long) COMPONENT_BYTES * changes.getSpanCount());
        earlier.rewind();
        later.rewind();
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
                default -> restoreFormats(edit, length);
            }
        }
        return edit.build();
    }

    private void restoreFormats(DeltaBuilder edit, int maxLength) {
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
