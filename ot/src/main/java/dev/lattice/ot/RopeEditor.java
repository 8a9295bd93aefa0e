package dev.lattice.ot;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies one edit to a rope. A change copies its leaf with all of the leaf's runs, so many changes that are close together are applied
 * as one replacement of the <em>window</em> that spans them.
 */
final class RopeEditor {
    /** A retain, an insert and a delete. Their leaves are not charged. */
    private static final int MAX_KEYSTROKE_COMPONENT_COUNT = 3;

    private static final int COPIED_RUNS_PER_COST = 2;

    /** A longer component has few neighbours in its leaves. */
    private static final int MAX_WINDOW_COMPONENT_LENGTH = RopeLeaf.MIN_LENGTH;

    private static final int MIN_WINDOW_COMPONENT_COUNT = 12;
    private static final int MAX_WINDOW_COMPONENT_COUNT = 1024;

    private final Delta edit;
    private final boolean isNewEdit;
    private final Meter meter;
    private final long initialFormatBytes;
    private @Nullable RunFormatter formatter;
    private RopeNode root;

    /** In {@link #root}, where the component {@link #componentIndex} applies. */
    private int index;

    private int componentIndex;

    /** @param isNewEdit whether to enforce the limits on the attributes that formats leave */
    RopeEditor(RopeNode root, Delta edit, boolean isNewEdit, Meter meter) {
        this.root = root;
        this.edit = edit;
        this.isNewEdit = isNewEdit;
        this.meter = meter;
        initialFormatBytes = root.formatBytes;
    }

    /** Returns the new root. */
    RopeNode applyEdit() {
        int componentCount = edit.getComponentCount();
        while (componentIndex < componentCount) {
            Component component = edit.getComponent(componentIndex);
            if (component.isPlainRetain()) {
                index += component.length();
                componentIndex++;
                continue;
            }
            if (componentCount > MAX_KEYSTROKE_COMPONENT_COUNT) {
                long leafRunCount = root.sumLeafFormatBytes(index, index + 1) / Schema.FORMAT_BYTES_PER_RUN;
                meter.addCost(Math.min(leafRunCount, RopeLeaf.MAX_LENGTH) / COPIED_RUNS_PER_COST);
            }
            int windowEnd = componentCount < MIN_WINDOW_COMPONENT_COUNT ? 0 : findWindowEnd();
            if (windowEnd - componentIndex >= MIN_WINDOW_COMPONENT_COUNT) {
                replaceWindow(windowEnd);
            } else {
                applyChange(component);
            }
        }
        return root;
    }

    private int findWindowEnd() {
        int maxEnd = Math.min(edit.getComponentCount(), componentIndex + MAX_WINDOW_COMPONENT_COUNT);
        int end = componentIndex;
        while (end < maxEnd && edit.getComponent(end).length() <= MAX_WINDOW_COMPONENT_LENGTH) {
            end++;
        }
        return end;
    }

    private void replaceWindow(int windowEnd) {
        var replacement = new DeltaBuilder();
        int endIndex = index;
        for (; componentIndex < windowEnd; componentIndex++) {
            Component component = edit.getComponent(componentIndex);
            if (component.isInsert()) {
                replacement.append(component);
                continue;
            }
            if (component.isRetain()) {
                UnaryOperator<Attributes> change =
                        component.isPlainRetain() ? UnaryOperator.identity() : createChange(component);
                root.visitRuns(endIndex, endIndex + component.length(), (text, start, end, attributes) -> {
                    meter.addCost(Meter.RUN_COST);
                    replacement.insert(text.substring(start, end), change.apply(attributes));
                });
            }
            endIndex += component.length();
        }
        // Two deletes are never adjacent, so some text remains.
        Delta inserts = replacement.build();
        replaceRange(endIndex, RopeBuilder.buildRope(inserts, 0, inserts.getComponentCount()));
    }

    private void applyChange(Component component) {
        int firstIndex = componentIndex++;
        if (component.isDelete()) {
            replaceRange(index + component.length(), RopeLeaf.EMPTY);
        } else if (component.isInsert()) {
            while (componentIndex < edit.getComponentCount()
                    && edit.getComponent(componentIndex).isInsert()) {
                componentIndex++;
            }
            replaceRange(index, RopeBuilder.buildRope(edit, firstIndex, componentIndex));
        } else {
            root = root.formatRange(index, index + component.length(), createChange(component));
            index += component.length();
        }
    }

    private void replaceRange(int endIndex, RopeNode replacement) {
        root = root.replaceRange(index, endIndex, replacement);
        index += replacement.length;
    }

    private UnaryOperator<Attributes> createChange(Component retain) {
        if (formatter == null) {
            formatter = new RunFormatter(isNewEdit ? initialFormatBytes : Long.MAX_VALUE, meter);
        }
        RunFormatter runFormatter = formatter;
        return attributes -> {
            Attributes result = runFormatter.applyChange(attributes, retain.attributes());
            if (isNewEdit) {
                Schema.validateAttributeCount(result);
            }
            return result;
        };
    }
}
