package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.List;

/** The replacement of {@code [start, end)} of the text that a delta applies to by {@code text}. */
record TextChange(int start, int end, String text) {
    /** Returns the inserts and deletes of {@code delta} in order. Unchanged text separates any two. */
    static List<TextChange> listChanges(Delta delta) {
        List<TextChange> changes = new ArrayList<>(1);
        var text = new StringBuilder();
        int start = 0;
        int end = 0;
        for (int index = 0; index <= delta.getComponentCount(); index++) {
            Component component = index < delta.getComponentCount() ? delta.getComponent(index) : null;
            if (component == null || component.isRetain()) {
                if (end > start || !text.isEmpty()) {
                    changes.add(new TextChange(start, end, text.toString()));
                    text.setLength(0);
                }
                end += component == null ? 0 : component.length();
                start = end;
            } else if (component.isInsert()) {
                text.append(component.text());
            } else {
                end += component.length();
            }
        }
        return changes;
    }

    /** Returns the ranges whose attributes {@code delta} changes, in order and without text. */
    static List<TextChange> listFormats(Delta delta) {
        List<TextChange> formats = new ArrayList<>(0);
        int index = 0;
        for (Component component : delta.getComponents()) {
            if (component.isRetain() && !component.attributes().isEmpty()) {
                formats.add(new TextChange(index, index + component.length(), ""));
            }
            index += component.isInsert() ? 0 : component.length();
        }
        return formats;
    }

    boolean isInsert() {
        return start == end;
    }

    int getLengthChange() {
        return text.length() - (end - start);
    }
}
