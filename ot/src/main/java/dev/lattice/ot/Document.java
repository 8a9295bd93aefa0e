package dev.lattice.ot;

import dev.lattice.ot.InvalidDeltaException.Reason;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/**
 * The content of a document, as a rope: each component of an edit costs O(log n) plus the length that it inserts or
 * formats. A method that throws changes nothing.
 *
 * <p>An instance belongs to one thread. {@link #createSnapshot} returns an independent instance for another thread.
 */
public final class Document implements ContentReader {
    private static final int FORMATTED_LENGTH_PER_COST = 4;

    private RopeNode root;

    Document(RopeNode root) {
        this.root = root;
    }

    /**
     * Creates a document from initial content or from a stored snapshot.
     *
     * @throws InvalidDeltaException if {@code content} is not a valid document
     */
    public static Document fromContent(Delta content) {
        Schema.validateContent(content);
        return new Document(RopeBuilder.buildRope(content, 0, content.getComponentCount()));
    }

    /** Creates a document without attributes. {@code text} must end in a newline. */
    public static Document fromText(String text) {
        return fromContent(Delta.insertAt(0, text));
    }

    /**
     * Applies a new edit, and enforces every rule and limit of the {@link Schema}.
     *
     * @throws InvalidDeltaException on a violation
     */
    public void apply(Delta edit) {
        apply(edit, Meter.UNLIMITED);
    }

    /** Like {@link #apply(Delta)}. {@code meter} gets the work on existing content, which the size of {@code edit} does not bound. */
    public void apply(Delta edit, Meter meter) {
        Schema.validateEdit(edit);
        Schema.validateBounds(edit, root.length);
        validateAgainstContent(edit, meter);
        // A client's copy can exceed a limit through concurrent edits, and must then still accept deletions.
        if (edit.getLengthChange() > 0) {
            long newLength = (long) root.length + edit.getLengthChange();
            Schema.requireAtMost(Reason.DOCUMENT_TOO_LARGE, "documentLength", newLength, Schema.MAX_DOCUMENT_LENGTH);
        }
        RopeNode newRoot = new RopeEditor(root, edit, true, meter).applyEdit();
        if (newRoot.formatBytes > root.formatBytes) {
            Schema.requireAtMost(
                    Reason.DOCUMENT_TOO_LARGE, "formatBytes", newRoot.formatBytes, Schema.MAX_FORMAT_BYTES);
        }
        root = newRoot;
    }

    /**
     * Applies an edit that was already accepted, such as a log entry or an inverse, and checks only its bounds.
     *
     * @throws InvalidDeltaException if the edit does not fit this document
     */
    public void applyAccepted(Delta edit) {
        Schema.validateBounds(edit, root.length);
        root = new RopeEditor(root, edit, false, Meter.UNLIMITED).applyEdit();
    }

    /** Returns the delta that undoes {@code edit}. Call it before applying {@code edit}. */
    public Delta invert(Delta edit) {
        Schema.validateBounds(edit, root.length);
        var inverse = new DeltaBuilder();
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (component.isInsert()) {
                inverse.delete(component.length());
                continue;
            }
            int endIndex = index + component.length();
            if (component.isDelete()) {
                appendSlice(inverse, index, endIndex);
            } else if (component.isPlainRetain()) {
                inverse.retain(component.length());
            } else {
                root.visitRuns(
                        index,
                        endIndex,
                        (text, start, end, attributes) -> inverse.retain(
                                end - start, component.attributes().invert(attributes)));
            }
            index = endIndex;
        }
        return inverse.build();
    }

    /** Returns a copy in O(1). Edits of either instance do not affect the other. */
    public Document createSnapshot() {
        return new Document(root);
    }

    /** Returns the length in UTF-16 code units, with the final newline. */
    @Override
    public int getLength() {
        return root.length;
    }

    /** Returns what the content counts toward {@link Schema#MAX_FORMAT_BYTES}. */
    public long getFormatBytes() {
        return root.formatBytes;
    }

    /** Returns, in O(log n), an upper bound of the format bytes of a range: those of the rope's leaves that hold it. */
    public long sumLeafFormatBytes(int startIndex, int endIndex) {
        return root.sumLeafFormatBytes(startIndex, endIndex);
    }

    /** Returns the checksum of docs/integrators/protocol.md. Only the nodes that changed since the last call are hashed. */
    public int getChecksum() {
        return root.getChecksum();
    }

    public char getCharAt(int index) {
        return root.getCharAt(Objects.checkIndex(index, root.length));
    }

    @Override
    public int findNewline(int startIndex) {
        return root.findNewline(Objects.checkIndex(startIndex, root.length));
    }

    public String getText() {
        return getText(0, root.length);
    }

    public String getText(int startIndex, int endIndex) {
        Objects.checkFromToIndex(startIndex, endIndex, root.length);
        var result = new StringBuilder(endIndex - startIndex);
        root.visitRuns(startIndex, endIndex, (text, start, end, attributes) -> {
            String part = text.substring(start, end);
            result.append(part);
        });
        return result.toString();
    }

    public Delta toDelta() {
        return getSlice(0, root.length);
    }

    /** Passes the components of {@link #toDelta} to {@code visitor}, without decoding the text that was never edited. */
    public void visitUtf8Runs(Utf8RunVisitor visitor) {
        var merger = new Utf8RunMerger(visitor);
        root.appendTo(merger);
        merger.finishRun();
    }

    /** Passes the attributes and the length of each run to {@code visitor}. A run may come in several parts. */
    public void visitFormats(ObjIntConsumer<Attributes> visitor) {
        root.visitRuns(0, root.length, (text, start, end, attributes) -> visitor.accept(attributes, end - start));
    }

    @Override
    public Delta getSlice(int startIndex, int endIndex) {
        Objects.checkFromToIndex(startIndex, endIndex, root.length);
        var slice = new DeltaBuilder();
        appendSlice(slice, startIndex, endIndex);
        return slice.build();
    }

    /** Returns whether any character has a {@link SuggestionMark}, in time linear in the number of runs. */
    public boolean hasSuggestion() {
        boolean[] isFound = {false};
        visitFormats((attributes, length) -> isFound[0] |= attributes.hasSuggestion());
        return isFound[0];
    }

    int getHeight() {
        return root.height;
    }

    private void appendSlice(DeltaBuilder builder, int startIndex, int endIndex) {
        root.visitRuns(
                startIndex,
                endIndex,
                (text, start, end, attributes) -> builder.insert(text.substring(start, end), attributes));
    }

    private void validateAgainstContent(Delta edit, Meter meter) {
        int index = 0;
        for (int componentIndex = 0; componentIndex < edit.getComponentCount(); componentIndex++) {
            Component component = edit.getComponent(componentIndex);
            if (component.isInsert()) {
                continue;
            }
            Attributes change = component.attributes();
            if (!change.isEmpty()) {
                root.visitRuns(index, index + component.length(), (text, start, end, attributes) -> {
                    meter.addCost(1 + (end - start) / FORMATTED_LENGTH_PER_COST);
                    Schema.validateScope(text, start, end, change);
                });
            }
            index += component.length();
            if (index < root.length && Character.isLowSurrogate(root.getCharAt(index))) {
                throw InvalidDeltaException.createInvalidDelta("The edit splits a surrogate pair at index=" + index);
            }
        }
    }
}
