package dev.lattice.docx.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a paragraph. */
public sealed interface Inline {
    String LINE_BREAK = "\u2028";

    /** @param text has no control character but tabs */
    record Run(String text, RunFormat format, @Nullable String link) implements Inline {}

    /** The start of a field, whose result follows as runs. */
    record FieldStart(Field field) implements Inline {}

    /** The number of a note: in the text that refers to it, or at the start of the note. */
    record NoteMark(boolean isEndnote, String id) implements Inline {}

    record TextBox(List<Block> blocks) implements Inline {}

    record PageBreak() implements Inline {}

    record Image() implements Inline {}
}
