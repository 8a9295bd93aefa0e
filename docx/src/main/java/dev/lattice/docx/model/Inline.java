package dev.lattice.docx.model;

import dev.lattice.docx.xml.Element;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a paragraph. */
public sealed interface Inline {
    String LINE_BREAK = "\u2028";

    /** @param text has no control character but tabs */
    record Run(String text, RunFormat format, @Nullable String link) implements Inline {}

    /** The start of a field, whose result follows as runs. */
    record FieldStart(Field field) implements Inline {}

    /** Ends the innermost field, which may have started in an earlier paragraph. */
    record FieldEnd() implements Inline {}

    record BookmarkStart(String id, String name) implements Inline {}

    record BookmarkEnd(String id) implements Inline {}

    /** An end of a comment's range. A comment's reference counts as its end. */
    record CommentMarker(String id, boolean isStart) implements Inline {}

    record NoteReference(WordDocument.NoteId note, RunFormat format) implements Inline {}

    /** @param drawing the shape without its paragraphs, or absent if it has other content too */
    record TextBox(List<Block> blocks, Element drawing) implements Inline {}

    /** @param type {@code page} or {@code column} */
    record Break(String type, RunFormat format) implements Inline {}

    /**
     * @param url a {@code data:} URL
     * @param drawing with the picture's position and cropping, or absent
     */
    record Image(
            String url,
            int widthTwips,
            int heightTwips,
            String description,
            Element drawing,
            RunFormat format,
            @Nullable String link)
            implements Inline {}
}
