package dev.lattice.docx;

import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline;
import dev.lattice.ot.Attributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One line of an import, which the mappers complete in turn. */
final class DraftLine {
    /** A run of the line. Its text may be empty. */
    static final class Piece {
        String text;
        Attributes attributes;
        /** The cross-references before its text, with spaces between them. */
        List<Attributes> references = List.of();

        Piece(String text, Attributes attributes) {
            this.text = text;
            this.attributes = attributes;
        }
    }

    final Block.Paragraph paragraph;
    final List<Piece> pieces = new ArrayList<>();
    /** The index of the piece that follows each marker. */
    final Map<Inline.CommentMarker, Integer> commentMarkers = new HashMap<>();

    /** Those of its newline. */
    Attributes attributes;

    /** The template's entry for the text box that the line was in, or empty. */
    String boxId = "";

    DraftLine(Block.Paragraph paragraph, Attributes attributes) {
        this.paragraph = paragraph;
        this.attributes = attributes;
    }
}
