package dev.lattice.docx.model;

import dev.lattice.docx.xml.Element;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of the body, of a cell, of a note or of a text box. Its properties are those of the file, without tracked changes. */
public sealed interface Block {
    /** @param tracking that of its mark */
    record Paragraph(
            ParagraphFormat format,
            @Nullable ListLabel label,
            List<Inline> inlines,
            Element properties,
            Tracking tracking,
            Tracking.@Nullable FormatChange<Paragraph> change)
            implements Block {}

    /** @param columnWidths in twips. Rows may have more columns */
    record Table(Element properties, List<Integer> columnWidths, List<Row> rows) implements Block {}

    /** Ends a section, other than the last one, with the preceding paragraph. */
    record SectionEnd(Element properties) implements Block {}

    record Row(Element properties, int firstColumn, List<Cell> cells) {}

    /** @param merged {@code left} or {@code up} if the cell continues that neighbour, or else empty */
    record Cell(Element properties, List<Block> blocks, int columnSpan, String merged) {}
}
