package dev.lattice.simulation.workload;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.ObjectKind;
import java.util.List;
import java.util.SplittableRandom;

/** Creates the constructs of schema version 2, and checks that whatever edits leave of them is displayed. */
final class StructuredText {
    private static final int MAX_STRUCTURED_LENGTH = 40;
    private static final List<Attributes> OBJECTS = List.of(
            Attributes.of("ref", "a"),
            Attributes.of("ref", "a").with("refForm", "text"),
            Attributes.of("footnote", "n"),
            Attributes.of("image", "data:image/png;base64,AAAA"),
            Attributes.of("break", "page"));
    private static final List<Attributes> LINES = List.of(
            Attributes.NONE,
            Attributes.of("block", "ordered").with("list", "k|upperRoman,1,,Article %1"),
            Attributes.of("merged", "left"),
            Attributes.of("merged", "up"),
            Attributes.of("removed", "row"),
            Attributes.of("removed", "column"),
            Attributes.of("note", "n"));

    private StructuredText() {}

    /** Replaces the first letters x of {@code paste}. The result depends on it alone, so it draws nothing from the schedule. */
    static Delta addStructure(String paste) {
        var random = new SplittableRandom(paste.hashCode());
        DeltaBuilder result = Delta.builder();
        int start = Math.max(0, paste.indexOf('x'));
        int end = Math.min(start + MAX_STRUCTURED_LENGTH, paste.lastIndexOf('x') + 1);
        result.insert(paste.substring(0, start));
        for (int index = start; index < end; index++) {
            switch (random.nextInt(4)) {
                case 0 -> result.insert("\uFFFC", OBJECTS.get(random.nextInt(OBJECTS.size())));
                case 1 -> result.insert("x", Attributes.of("bookmark:a", true).with("highlight", "#ffff00"));
                default ->
                    result.insert(
                            "\n",
                            LINES.get(random.nextInt(LINES.size()))
                                    .with(
                                            "cell",
                                            "t/" + index / 8 + "/" + index % 4
                                                    + (random.nextInt(8) == 0 ? "/u/0/0" : "")));
            }
        }
        return result.insert(paste.substring(end)).build();
    }

    /** Checks that the layout displays each character but the newlines once, in order. */
    static void checkLayout(String documentId, Document content) {
        var layout = new Layout(content.toDelta().getComponents());
        var displayed = new StringBuilder();
        layout.visitBlocks(block -> block.visitLines(line -> line.runs().forEach(run -> {
            displayed.append(run.text());
            ObjectKind kind = ObjectKind.fromAttributes(run.attributes());
            if ((kind.isNote() || kind == ObjectKind.REFERENCE)
                    && layout.getObjectText(run.attributes(), line).isEmpty()) {
                throw new AssertionError(
                        "document=" + documentId + " displays no text for the object " + run.attributes());
            }
        })));
        if (!displayed.toString().equals(content.getText().replace("\n", ""))) {
            throw new AssertionError("document=" + documentId + " has text that its layout does not display");
        }
    }
}
