package dev.lattice.history;

import dev.lattice.ot.Attributes;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records who changed the formats of text that an edit formats or inserts again. */
final class FormatCredits {
    private static final int FORMAT_COST = 10;

    private FormatCredits() {}

    /**
     * Reads the text of {@code textSpans} from both cursors. Each format that differs is credited to its author in {@code
     * restoredFormats}, or else to {@code author}.
     */
    static List<Span> creditFormats(
            List<Span> textSpans,
            ContentCursor before,
            ContentCursor after,
            int author,
            @Nullable FormatChange restoredFormats,
            CostMeter meter) {
        List<Span> result = new ArrayList<>();
        for (Span span : textSpans) {
            for (int start = 0; start < span.length(); ) {
                int length = Math.min(span.length() - start, Math.min(before.getRunLength(), after.getRunLength()));
                Span piece = span.getSlice(start, start + length);
                FormatChange formats = span.formats();
                if (!before.getAttributes().equals(after.getAttributes())) {
                    Map<String, @Nullable Object> oldValues =
                            before.getAttributes().toMap();
                    Attributes change = RestoringEdit.computeChange(before.getAttributes(), after.getAttributes());
                    for (Map.Entry<String, @Nullable Object> entry :
                            change.toMap().entrySet()) {
                        String key = entry.getKey();
                        meter.addCost(FORMAT_COST);
                        FormatChange restored = FormatChange.find(restoredFormats, key);
                        int formatter = restored == null ? author : restored.author();
                        formats = FormatChange.addChange(
                                formats, key, oldValues.get(key), entry.getValue(), formatter, author);
                    }
                }
                result.add(piece.withFormats(formats));
                before.skipText(length);
                after.skipText(length);
                start += length;
            }
        }
        return result;
    }
}
