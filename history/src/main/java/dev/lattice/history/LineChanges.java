package dev.lattice.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.BufferedDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The lines that one edit splits or joins. A line's formats are on its newline, so the text before a split or a join gets
 * another newline, which inherits the authors of the formats that stay the same.
 */
final class LineChanges {
    private static final int SCAN_LENGTH = 256;
    private static final int LINE_COST = 100;

    /**
     * @param oldNewlineIndex the end of the line before the edit
     * @param oldEndIndex the end of the replaced range before the edit
     * @param newIndex the index of the split or join after the edit
     */
    private record LineChange(FormatChange formats, int oldNewlineIndex, int oldEndIndex, int newIndex) {}

    private final SpanTree spans;
    private final BufferedDocument content;
    private final CostMeter meter;
    private final List<LineChange> changes = new ArrayList<>();
    private @Nullable Document oldContent;

    /** {@code spans} and {@code content} precede {@code edit}. */
    LineChanges(Delta edit, SpanTree spans, BufferedDocument content, CostMeter meter) {
        this.spans = spans;
        this.content = content;
        this.meter = meter;
        int oldIndex = 0;
        int newIndex = 0;
        int newlineIndex = -1;
        for (Component component : edit.getComponents()) {
            int oldEndIndex = oldIndex + (component.isInsert() ? 0 : component.length());
            if (oldIndex > newlineIndex + 1 && changesLine(component, oldIndex)) {
                oldContent = content.createSnapshot();
                newlineIndex = findNewline(oldContent, oldIndex, oldContent.getLength());
                FormatChange formats = spans.getCharacter(newlineIndex).formats();
                if (formats != null) {
                    changes.add(new LineChange(formats, newlineIndex, oldEndIndex, newIndex));
                }
            }
            oldIndex = oldEndIndex;
            newIndex += component.isDelete() ? 0 : component.length();
        }
    }

    /** Call before applying the edit. After a split at the end of a line, the old newline ends a new line of {@code editor}. */
    void creditNewLines(int editor) {
        for (LineChange change : changes) {
            if (change.oldEndIndex == change.oldNewlineIndex) {
                FormatChange formats = change.formats;
                Map<String, @Nullable Object> values =
                        readValues(Objects.requireNonNull(oldContent), change.oldNewlineIndex);
                for (FormatChange netChange : FormatChange.listNetChanges(formats, values)) {
                    formats = formats.withAuthor(netChange.key(), editor);
                }
                setFormats(change.oldNewlineIndex, formats);
            }
        }
    }

    /** Call after applying the edit of {@code editor}. */
    void inheritFormats(int editor) {
        for (LineChange change : changes) {
            meter.addCost(LINE_COST);
            Document before = Objects.requireNonNull(oldContent);
            Document after = content.createSnapshot();
            int newlineIndex = findNewline(after, change.newIndex, after.getLength());
            Map<String, @Nullable Object> oldValues = readValues(before, change.oldNewlineIndex);
            int joinedNewlineIndex = findNewline(before, change.oldEndIndex, before.getLength());
            Map<String, @Nullable Object> joinedValues = readValues(before, joinedNewlineIndex);
            Map<String, @Nullable Object> newValues = readValues(after, newlineIndex);
            Span newline = spans.getCharacter(newlineIndex);
            FormatChange formats = newline.formats();
            for (FormatChange inherited : FormatChange.listNetChanges(change.formats, oldValues)) {
                String key = inherited.key();
                if (!Objects.equals(oldValues.get(key), newValues.get(key))) {
                    continue;
                }
                if (FormatChange.find(formats, key) == null) {
                    formats = newline.writer() == editor ? inherited.withPrevious(formats) : formats;
                } else if (joinedNewlineIndex == change.oldEndIndex
                        || !Objects.equals(joinedValues.get(key), newValues.get(key))) {
                    // The joined line has no text, or has lost its own value.
                    formats = Objects.requireNonNull(formats).withAuthor(key, inherited.author());
                }
            }
            setFormats(newlineIndex, formats);
        }
    }

    /** Returns whether {@code component} inserts or deletes a newline after the first character of a line. */
    private boolean changesLine(Component component, int index) {
        if (component.isRetain() || (component.isInsert() && component.text().indexOf('\n') < 0)) {
            return false;
        }
        Document document = content.createSnapshot();
        int end = index + component.length();
        return (component.isInsert() || findNewline(document, index, end) >= 0)
                && document.getCharAt(index - 1) != '\n';
    }

    /** Returns the index of the first newline in {@code [start, end)}, or -1. */
    private int findNewline(Document document, int start, int end) {
        for (int index = start; index < end; index += SCAN_LENGTH) {
            int length = Math.min(end - index, SCAN_LENGTH);
            meter.addScanCost(length);
            int offset = document.getText(index, index + length).indexOf('\n');
            if (offset >= 0) {
                return index + offset;
            }
        }
        return -1;
    }

    private static Map<String, @Nullable Object> readValues(Document document, int index) {
        return document.getSlice(index, index + 1).getComponent(0).attributes().toMap();
    }

    private void setFormats(int index, @Nullable FormatChange formats) {
        spans.insertSpan(index, spans.removeRange(index, 1).get(0).withFormats(formats));
    }
}
