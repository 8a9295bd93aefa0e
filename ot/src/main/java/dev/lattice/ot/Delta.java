package dev.lattice.ot;

import static dev.lattice.ot.InvalidDeltaException.createInvalidDelta;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable Quill Delta in canonical form: an edit, or the content of a document. Positions are UTF-16 code units.
 *
 * <p>For a logged entry and a concurrent edit that is submitted later, {@link #transformSubmitted} gives the edit as it
 * applies after the entry, and {@link #transformLogged} the entry as it applies after the edit.
 *
 * <p>A <em>simple</em> delta is empty, or one insert or one delete after an optional plain retain. Nearly every
 * keystroke has that shape, so it is stored in this one object, and never as components.
 */
public final class Delta {
    /** Keeps the sum of any two lengths within an int. */
    static final int MAX_LENGTH = 1_000_000_000;

    public static final Delta EMPTY = new Delta(0, 0, "", Attributes.NONE, null);

    /** For a simple delta, the index of its insert or delete. Otherwise the base length. */
    private final int position;

    private final int lengthChange;
    private final String text;
    private final Attributes attributes;
    private final Component @Nullable [] components;

    private Delta(
            int position, int lengthChange, String text, Attributes attributes, Component @Nullable [] components) {
        this.position = position;
        this.lengthChange = lengthChange;
        this.text = text;
        this.attributes = attributes;
        this.components = components;
    }

    /** Returns a builder that canonicalizes. */
    public static DeltaBuilder builder() {
        return new DeltaBuilder();
    }

    public static Delta insertAt(int index, String text) {
        return insertAt(index, text, Attributes.NONE);
    }

    public static Delta insertAt(int index, String text, Attributes attributes) {
        requireLength(index);
        requireLength(text.length());
        return text.isEmpty() ? EMPTY : new Delta(index, text.length(), text, attributes, null);
    }

    public static Delta deleteAt(int index, int length) {
        requireLength(index);
        requireLength(length);
        requireLength((long) index + length);
        return length == 0 ? EMPTY : new Delta(index, -length, "", Attributes.NONE, null);
    }

    /**
     * Returns the delta with exactly these components. Use this for received input: normalizing a delta on one side
     * only changes how it transforms, and the copies diverge.
     *
     * @throws InvalidDeltaException if the components are not canonical, or a text has a lone surrogate
     */
    public static Delta fromCanonical(List<Component> components) {
        Component previous = null;
        for (int index = 0; index < components.size(); index++) {
            Component component = components.get(index);
            Schema.requireWellFormed(component.text());
            if (previous != null
                    && previous.kind() == component.kind()
                    && previous.attributes().equals(component.attributes())) {
                throw createNonCanonicalException(index, "has the kind and attributes of its predecessor");
            }
            if (previous != null && previous.isDelete() && component.isInsert()) {
                throw createNonCanonicalException(index, "is an insert that must precede the adjacent delete");
            }
            previous = component;
        }
        if (previous != null && previous.isPlainRetain()) {
            throw createNonCanonicalException(components.size() - 1, "is a trailing retain without attributes");
        }
        return create(components);
    }

    /** Creates a delta from components that are known to be canonical. */
    static Delta create(List<Component> components) {
        int count = components.size();
        if (count == 0) {
            return EMPTY;
        }
        Component last = components.get(count - 1);
        if (!last.isRetain() && (count == 1 || (count == 2 && components.get(0).isPlainRetain()))) {
            int index = count == 1 ? 0 : components.get(0).length();
            return last.isInsert() ? insertAt(index, last.text(), last.attributes()) : deleteAt(index, last.length());
        }
        long baseLength = 0;
        long targetLength = 0;
        for (Component component : components) {
            baseLength += component.isInsert() ? 0 : component.length();
            targetLength += component.isDelete() ? 0 : component.length();
        }
        requireLength(baseLength);
        requireLength(targetLength);
        return new Delta(
                (int) baseLength,
                (int) (targetLength - baseLength),
                "",
                Attributes.NONE,
                components.toArray(new Component[0]));
    }

    public boolean isEmpty() {
        return components == null && lengthChange == 0;
    }

    public int getComponentCount() {
        if (components != null) {
            return components.length;
        }
        return (position > 0 ? 1 : 0) + (lengthChange != 0 ? 1 : 0);
    }

    public Component getComponent(int index) {
        if (components != null) {
            return components[index];
        }
        Objects.checkIndex(index, getComponentCount());
        if (index == 0 && position > 0) {
            return Component.retain(position, Attributes.NONE);
        }
        return lengthChange > 0 ? Component.insert(text, attributes) : Component.delete(-lengthChange);
    }

    public List<Component> getComponents() {
        if (components != null) {
            return Collections.unmodifiableList(Arrays.asList(components));
        }
        return switch (getComponentCount()) {
            case 0 -> List.of();
            case 1 -> List.of(getComponent(0));
            default -> List.of(getComponent(0), getComponent(1));
        };
    }

    /** Returns the inserted length minus the deleted length. */
    public int getLengthChange() {
        return lengthChange;
    }

    /** Returns the retained plus the deleted length: the shortest document that this delta fits. */
    public int getBaseLength() {
        return components == null ? position + Math.max(0, -lengthChange) : position;
    }

    public int getInsertedLength() {
        if (components == null) {
            return text.length();
        }
        int insertedLength = 0;
        for (Component component : components) {
            insertedLength += component.text().length();
        }
        return insertedLength;
    }

    /** Returns the total length of the retains that change attributes. */
    public int getFormattedLength() {
        if (components == null) {
            return 0;
        }
        int formattedLength = 0;
        for (Component component : components) {
            formattedLength += component.isRetain() && !component.isPlainRetain() ? component.length() : 0;
        }
        return formattedLength;
    }

    /** Returns the text of all inserts, concatenated. */
    public String getInsertedText() {
        return components == null
                ? text
                : Arrays.stream(components).map(Component::text).collect(Collectors.joining());
    }

    /** Returns what this delta counts toward {@link Schema#MAX_FORMAT_BYTES}. */
    public long getFormatBytes() {
        if (components == null) {
            return attributes.getFormatBytes();
        }
        long formatBytes = 0;
        for (Component component : components) {
            formatBytes += component.attributes().getFormatBytes();
        }
        return formatBytes;
    }

    /** Returns the lowest schema version that has every construct of this delta. */
    public int getSchemaVersion() {
        int version = attributes.getSchemaVersion();
        for (int index = 0; components != null && index < components.length; index++) {
            version = Math.max(version, components[index].attributes().getSchemaVersion());
        }
        return version;
    }

    /** Returns one delta with the effect of this one followed by {@code later}. */
    public Delta compose(Delta later) {
        if (isEmpty() || later.isEmpty()) {
            return isEmpty() ? later : this;
        }
        return ComponentOperations.compose(this, later);
    }

    /**
     * Returns the concurrent edit {@code other}, changed to apply after this one.
     *
     * @param priority whether this delta is the earlier one in the log: then its insert at the same index comes first,
     *     and its value for the same attribute key wins
     */
    public Delta transform(Delta other, boolean priority) {
        return transform(other, priority, priority);
    }

    /**
     * Returns the submitted {@code edit}, changed to apply after this logged entry, whose attributes win.
     *
     * @param continuation the flag of {@code edit}: whether its insert precedes this entry's at the same index
     */
    public Delta transformSubmitted(Delta edit, boolean continuation) {
        return transform(edit, !continuation, true);
    }

    /** Returns the logged {@code entry}, changed to apply after this submitted edit, whose flag is {@code continuation}. */
    public Delta transformLogged(Delta entry, boolean continuation) {
        return transform(entry, continuation, false);
    }

    private Delta transform(Delta other, boolean insertsFirst, boolean attributesWin) {
        if (components == null && other.components == null) {
            long shape = SimpleShapes.transform(getShape(), other.getShape(), insertsFirst);
            if (shape != SimpleShapes.NOT_SIMPLE) {
                return other.withShape(shape);
            }
        }
        if (other.getBaseLength() < getStartIndex()) {
            return other;
        }
        if (getBaseLength() < other.getStartIndex()) {
            return other.shiftBy(lengthChange);
        }
        int retainIndex = findEnclosingRetain(other);
        if (retainIndex >= 0) {
            return other.shiftBy(sumLengthChanges(retainIndex));
        }
        retainIndex = other.findEnclosingRetain(this);
        return retainIndex >= 0
                ? other.resizeRetain(retainIndex, lengthChange)
                : ComponentOperations.transform(this, other, insertsFirst, attributesWin);
    }

    /** Returns the index of the plain retain that has all changes of {@code inner} strictly inside, or -1. */
    private int findEnclosingRetain(Delta inner) {
        int startIndex = inner.getStartIndex();
        int offset = 0;
        for (int index = 0; components != null && index < components.length && offset < startIndex; index++) {
            offset += components[index].isInsert() ? 0 : components[index].length();
            if (offset > inner.getBaseLength()) {
                return components[index].isPlainRetain() ? index : -1;
            }
        }
        return -1;
    }

    private int sumLengthChanges(int componentCount) {
        int sum = 0;
        for (int index = 0; index < componentCount; index++) {
            Component component = getComponent(index);
            sum += component.isRetain() ? 0 : component.isInsert() ? component.length() : -component.length();
        }
        return sum;
    }

    /** Changes the length of a plain retain, which must stay positive, by {@code offset}. */
    private Delta resizeRetain(int index, int offset) {
        Component[] resized = Objects.requireNonNull(components).clone();
        resized[index] = Component.retain(resized[index].length() + offset, Attributes.NONE);
        return new Delta(position + offset, lengthChange, text, attributes, resized);
    }

    /**
     * Returns where {@code index} is after this edit.
     *
     * @param priority whether the index stays before an insert at the same index
     */
    public int transformPosition(int index, boolean priority) {
        if (index < getStartIndex()) {
            return index;
        }
        if (index > getBaseLength()) {
            return index + lengthChange;
        }
        int result = index;
        int offset = 0;
        for (int componentIndex = 0; componentIndex < getComponentCount() && offset <= result; componentIndex++) {
            Component component = getComponent(componentIndex);
            if (component.isDelete()) {
                result -= Math.min(component.length(), result - offset);
                continue;
            }
            if (component.isInsert() && (offset < result || !priority)) {
                result += component.length();
            }
            offset += component.length();
        }
        return result;
    }

    /** Returns the packed position and length change, or {@link SimpleShapes#NOT_SIMPLE}. */
    long getShape() {
        return components == null ? SimpleShapes.pack(position, lengthChange) : SimpleShapes.NOT_SIMPLE;
    }

    /** Returns this simple delta with a shape that was transformed from its own. */
    Delta withShape(long shape) {
        if (shape == getShape()) {
            return this;
        }
        int newLengthChange = SimpleShapes.getLengthChange(shape);
        return newLengthChange == 0
                ? EMPTY
                : new Delta(SimpleShapes.getPosition(shape), newLengthChange, text, attributes, null);
    }

    /** Returns the first index that this delta changes. */
    public int getStartIndex() {
        if (components == null) {
            return position;
        }
        return components[0].isPlainRetain() ? components[0].length() : 0;
    }

    /** Moves a delta whose start index is positive, and stays positive, by {@code offset}. */
    public Delta shiftBy(int offset) {
        return components == null
                ? new Delta(position + offset, lengthChange, text, attributes, null)
                : resizeRetain(0, offset);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Delta that
                && position == that.position
                && lengthChange == that.lengthChange
                && text.equals(that.text)
                && attributes.equals(that.attributes)
                && Arrays.equals(components, that.components);
    }

    @Override
    public int hashCode() {
        return Objects.hash(position, lengthChange, text, attributes);
    }

    /** Includes the inserted text, so it does not belong in a log. */
    @Override
    public String toString() {
        return getComponents().toString();
    }

    static void requireLength(long length) {
        if (length < 0 || length > MAX_LENGTH) {
            throw createInvalidDelta("Delta length=" + length + " must be between 0 and " + MAX_LENGTH);
        }
    }

    private static InvalidDeltaException createNonCanonicalException(int index, String cause) {
        return createInvalidDelta("The delta is not canonical: the component at index=" + index + " " + cause);
    }
}
