package dev.lattice.testkit;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Schema;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The size of a document and of an edit of it, in dimensions whose costs could multiply. A test runs a request on {@link #listShapes},
 * and bounds its work by the bytes of its input and its result.
 *
 * @param grownDimensions those that have ten times their base size
 */
public record InputShape(Set<Dimension> grownDimensions) {
    /** The author of the suggestions, in the content and in the edits. */
    public static final String AUTHOR = "sam";

    /** What can grow. */
    public enum Dimension {
        /** Of the first paragraph. */
        RUN_COUNT(40),
        RUN_LENGTH(30),
        /** Of each run of the first paragraph, and of the run that has the lines. */
        MARK_COUNT(2),
        KEYS_PER_MARK(4),
        /** In one run, and again in one suggested cell. */
        LINE_COUNT(300),
        /** To the text of the first paragraph. */
        REFERENCE_COUNT(100),
        /** The changes of an edit. */
        CHANGE_COUNT(30),
        /** The attributes that each of them sets. */
        CHANGED_KEY_COUNT(2);

        private final int baseSize;

        Dimension(int baseSize) {
            this.baseSize = baseSize;
        }
    }

    /** Returns the base shape, and one for each dimension and each pair of them. */
    public static List<InputShape> listShapes() {
        List<InputShape> shapes = new ArrayList<>(List.of(new InputShape(Set.of())));
        for (Dimension first : Dimension.values()) {
            for (Dimension second : EnumSet.range(first, Dimension.CHANGED_KEY_COUNT)) {
                shapes.add(new InputShape(EnumSet.of(first, second)));
            }
        }
        return shapes;
    }

    public Delta createContent() {
        Attributes marks = Attributes.NONE;
        for (int index = 0; index < getSize(Dimension.MARK_COUNT); index++) {
            marks = marks.with("format:m" + index, createMark("m" + index));
        }
        DeltaBuilder content = Delta.builder();
        for (int run = 0; run < getSize(Dimension.RUN_COUNT); run++) {
            content.insert(
                    "w".repeat(getSize(Dimension.RUN_LENGTH)),
                    marks.with("bookmark:target", true)
                            .with("bookmark:run" + run, true)
                            .with("del:d", "ann"));
        }
        content.insert("\n");
        for (int index = 0; index < getSize(Dimension.REFERENCE_COUNT); index++) {
            content.insert(
                    String.valueOf(Schema.OBJECT_CHARACTER),
                    Attributes.of("ref", "target").with("refForm", index % 2 == 0 ? "text" : "note"));
        }
        int lineCount = getSize(Dimension.LINE_COUNT);
        return content.insert("line\n".repeat(lineCount), marks)
                .insert(
                        "\n".repeat(lineCount),
                        Attributes.of("ins", "cell:" + AUTHOR).with("cell", "t/r/c"))
                .insert("\n")
                .build();
    }

    /** Returns an edit of {@link #AUTHOR} that sets marks on almost all of the first paragraph. */
    public Delta createMarkingEdit() {
        Attributes marks = Attributes.NONE;
        for (int index = 0; index < getSize(Dimension.CHANGED_KEY_COUNT); index++) {
            marks = marks.with("format:e" + index, createMark("e" + index));
        }
        return formatParagraph(marks);
    }

    /** Like {@link #createMarkingEdit}, with formats that are no suggestion. */
    public Delta createFormattingEdit() {
        Attributes formats = Attributes.NONE;
        for (int index = 0; index < getSize(Dimension.CHANGED_KEY_COUNT); index++) {
            formats = formats.with("bookmark:new" + index, true);
        }
        return formatParagraph(formats);
    }

    /** Returns an edit of {@link #AUTHOR} that inserts one newline near the start of the first paragraph. */
    public Delta createLineBreak() {
        return Delta.insertAt(1, "\n", Attributes.of("ins", "break:" + AUTHOR));
    }

    private Delta formatParagraph(Attributes change) {
        int changeCount = getSize(Dimension.CHANGE_COUNT);
        int changeLength = getSize(Dimension.RUN_COUNT) * getSize(Dimension.RUN_LENGTH) / changeCount;
        DeltaBuilder edit = Delta.builder();
        for (int index = 0; index < changeCount; index++) {
            edit.retain(1).retain(changeLength - 1, change);
        }
        return edit.build();
    }

    /** Its old and new values are absent, so that no decision exceeds the limit on attributes. */
    private String createMark(String id) {
        var mark = new StringBuilder(AUTHOR);
        for (int index = 0; index < getSize(Dimension.KEYS_PER_MARK); index++) {
            mark.append("\tbookmark:").append(id).append('-').append(index).append("\t\t");
        }
        return mark.toString();
    }

    private int getSize(Dimension dimension) {
        return dimension.baseSize * (grownDimensions.contains(dimension) ? 10 : 1);
    }
}
