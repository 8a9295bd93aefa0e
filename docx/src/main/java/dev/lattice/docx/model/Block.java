package dev.lattice.docx.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of the body, of a cell, of a note or of a text box. */
public sealed interface Block {
    record Paragraph(ParagraphFormat format, @Nullable ListLabel label, List<Inline> inlines) implements Block {}

    record Table(List<List<Cell>> rows) implements Block {}

    record Cell(List<Block> blocks, int columnSpan) {}
}
