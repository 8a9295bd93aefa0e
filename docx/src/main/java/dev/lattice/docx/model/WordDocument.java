package dev.lattice.docx.model;

import dev.lattice.docx.xml.Element;
import java.util.List;
import java.util.Map;

/**
 * What Word shows of a file, with styles, numbers and fields resolved.
 *
 * @param notes the footnotes and endnotes that {@code body} refers to, in order
 * @param templateParts what an export writes back: see {@link dev.lattice.docx.Template}
 */
public record WordDocument(
        List<Block> body, Map<NoteId, Note> notes, List<Element> templateParts, List<WordComment> comments) {
    public record NoteId(boolean isEndnote, String id) {}

    /** @param format empty if the text has a custom mark */
    public record NoteNumber(int count, String format) {}

    public record Note(NoteNumber number, List<Block> blocks) {}
}
