package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Neighboring changes of a delta, in {@code [start, baseEnd]} of its base. A lagging client composes its keys across jumps of the caret,
 * and the text between two spans is as untouched as any other.
 */
public record ChangeSpan(int start, int baseEnd, int lengthChange) {
    private static final int MIN_GAP_LENGTH = 2 * RecentRanges.NEAR_DISTANCE;
    /** The last span has all further changes. */
    private static final int MAX_SPAN_COUNT = 16;

    /** Returns the spans from the last to the first, so that applying one does not move the next. */
    public static List<ChangeSpan> listSpans(Delta delta) {
        int start = delta.getStartIndex();
        if (delta.getBaseLength() - start < MIN_GAP_LENGTH) {
            return List.of(new ChangeSpan(start, delta.getBaseLength(), delta.getLengthChange()));
        }
        List<ChangeSpan> spans = new ArrayList<>();
        int index = 0;
        int lengthChange = 0;
        for (int componentIndex = 0; componentIndex < delta.getComponentCount(); componentIndex++) {
            Component component = delta.getComponent(componentIndex);
            if (component.isInsert()) {
                lengthChange += component.length();
                continue;
            }
            if (component.isDelete()) {
                lengthChange -= component.length();
            } else if (componentIndex > 0
                    && component.attributes().isEmpty()
                    && component.length() >= MIN_GAP_LENGTH
                    && spans.size() < MAX_SPAN_COUNT - 1) {
                spans.add(new ChangeSpan(start, index, lengthChange));
                start = index + component.length();
                lengthChange = 0;
            }
            index += component.length();
        }
        spans.add(new ChangeSpan(start, index, lengthChange));
        Collections.reverse(spans);
        return spans;
    }
}
