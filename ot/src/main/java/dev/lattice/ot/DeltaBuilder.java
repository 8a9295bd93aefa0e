package dev.lattice.ot;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Delta} in canonical form: it drops empty components, merges equal ones, and orders inserts first. */
public final class DeltaBuilder {
    private final List<Component> components = new ArrayList<>();

    // The open insert and the delete that follows it. Keeping them out of the list makes merging linear.
    private String insertText = "";
    private @Nullable StringBuilder mergedInsertText;
    private Attributes insertAttributes = Attributes.NONE;
    private int deleteLength;
    private long formatBytes;

    DeltaBuilder() {}

    public DeltaBuilder retain(int length) {
        return retain(length, Attributes.NONE);
    }

    public DeltaBuilder retain(int length, Attributes attributes) {
        Delta.requireLength(length);
        if (length == 0) {
            return this;
        }
        flushInsert();
        flushDelete();
        int mergedLength = length;
        int lastIndex = components.size() - 1;
        if (lastIndex >= 0
                && components.get(lastIndex).isRetain()
                && components.get(lastIndex).attributes().equals(attributes)) {
            mergedLength += components.remove(lastIndex).length();
            Delta.requireLength(mergedLength);
        } else {
            formatBytes += attributes.getFormatBytes();
        }
        components.add(Component.retain(mergedLength, attributes));
        return this;
    }

    public DeltaBuilder insert(String text) {
        return insert(text, Attributes.NONE);
    }

    public DeltaBuilder insert(String text, Attributes attributes) {
        if (text.isEmpty()) {
            return this;
        }
        if (insertText.isEmpty() || !insertAttributes.equals(attributes)) {
            flushInsert();
            insertText = text;
            insertAttributes = attributes;
            formatBytes += attributes.getFormatBytes();
            return this;
        }
        if (mergedInsertText == null) {
            mergedInsertText = new StringBuilder(insertText);
        }
        mergedInsertText.append(text);
        return this;
    }

    public DeltaBuilder delete(int length) {
        Delta.requireLength(length);
        formatBytes += deleteLength == 0 && length > 0 ? Schema.FORMAT_BYTES_PER_RUN : 0;
        deleteLength += length;
        Delta.requireLength(deleteLength);
        return this;
    }

    public DeltaBuilder append(Component component) {
        return switch (component.kind()) {
            case RETAIN -> retain(component.length(), component.attributes());
            case INSERT -> insert(component.text(), component.attributes());
            case DELETE -> delete(component.length());
        };
    }

    /** Returns the {@link Delta#getFormatBytes} of the components so far, with a trailing retain that {@link #build} would drop. */
    long getFormatBytes() {
        return formatBytes;
    }

    /** Returns the delta, and resets this builder. */
    public Delta build() {
        flushInsert();
        flushDelete();
        int lastIndex = components.size() - 1;
        if (lastIndex >= 0 && components.get(lastIndex).isPlainRetain()) {
            components.remove(lastIndex);
        }
        Delta delta = Delta.create(components);
        components.clear();
        formatBytes = 0;
        return delta;
    }

    private void flushInsert() {
        if (!insertText.isEmpty()) {
            String text = mergedInsertText == null ? insertText : mergedInsertText.toString();
            components.add(Component.insert(text, insertAttributes));
            insertText = "";
            mergedInsertText = null;
        }
    }

    private void flushDelete() {
        if (deleteLength > 0) {
            components.add(Component.delete(deleteLength));
            deleteLength = 0;
        }
    }
}
