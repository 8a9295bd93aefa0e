package dev.lattice.docx;

import java.util.Locale;

/** What an import does not keep as the file has it, most serious first. The codes are stable; see docs/docx.md. */
public enum Omission {
    TRACKED_CHANGES(
            "Tracked changes were neither accepted nor rejected: insertions are underlined and deletions are struck through, as ordinary formats."),
    TRACKED_FORMATS("Tracked changes of formatting show the new format."),
    COMMENTS("Comments were left out."),
    EMBEDDED_CONTENT("Embedded files, charts and diagrams were left out, with their text."),
    HIDDEN_TEXT("Hidden text was left out."),
    SYMBOLS("Symbols without a known Unicode equivalent became \uFFFD."),
    APPROXIMATE_NUMBERS("Some numbers may differ from those that Word shows, so check them."),
    EQUATIONS("Equations became plain text, so check them."),
    IMAGES("Images and shapes were left out."),
    HEADERS("Page headers were left out, with any watermark."),
    FOOTERS("Page footers were left out."),
    NUMBERING("Automatic numbers became text, which is not renumbered."),
    REFERENCES("Cross-references and tables of contents became text, which is not updated."),
    FIELDS("Fields, such as dates and page numbers, became text."),
    FORM_CONTROLS("Content controls and form fields became text."),
    TABLES(
            "Tables became lines: a row with tabs between its cells, or cell after cell if they have several paragraphs."),
    FOOTNOTES("Footnotes became paragraphs at the end."),
    ENDNOTES("Endnotes became paragraphs at the end."),
    TEXT_BOXES("Text boxes became paragraphs after the one that they were anchored to."),
    LINKS("Links other than to web and email addresses became text."),
    HIGHLIGHTING("Highlighting and shading of text were removed."),
    CAPITALS("Text that was formatted as all capitals became capital letters."),
    PAGE_BREAKS("Page and column breaks were removed."),
    SECTIONS("Sections were removed, with their page size, margins, columns and line numbers."),
    BOOKMARKS("Bookmarks were removed."),
    METADATA("Document properties, custom data, macros and digital signatures were left out."),
    STYLES("Styles, fonts, sizes, colors, spacing, borders and bullet shapes were replaced by the editor's.");

    private final String message;

    Omission(String message) {
        this.message = message;
    }

    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getMessage() {
        return message;
    }
}
