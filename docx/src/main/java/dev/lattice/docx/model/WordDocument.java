package dev.lattice.docx.model;

import java.util.List;
import java.util.Map;

/**
 * What Word shows of a file, with styles, numbers and fields resolved.
 *
 * @param notes the footnotes and endnotes that {@code body} refers to, in order
 */
public record WordDocument(List<Block> body, Map<Inline.NoteMark, Note> notes) {
    /** @param label empty if the text has a custom mark */
    public record Note(String label, List<Block> blocks) {}
}
