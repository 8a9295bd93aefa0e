package dev.lattice.docx;

import java.util.Locale;

/** What an import does not keep as the file has it, most serious first. The codes are stable; see docs/lawyers/word-files.md. */
public enum Omission {
    TRACKED_CHANGES(
            "Tracked changes within equations, headers and footers are no suggestions, so check them. Those of headers and footers were accepted."),
    TRACKED_FORMATS("Tracked changes of spacing, tables and sections show the new format."),
    CHANGED_HEADERS(
            "The headers or footers differ from those that were sent. They stay as they were, so compare them in Word."),
    CHANGED_SUGGESTIONS(
            "Some formats that were sent as suggestions have come back changed. They stay as they were suggested."),
    COMMENTS("Comments were left out."),
    EMBEDDED_CONTENT("Embedded files, charts and diagrams were left out, with their text."),
    HIDDEN_TEXT("Hidden text was left out."),
    SYMBOLS("Symbols without a known Unicode equivalent became \uFFFD."),
    APPROXIMATE_NUMBERS("Some numbers may differ from those that Word shows, so check them."),
    OUTDATED_REFERENCES(
            "Cross-references that showed an outdated number now show that of their clause, so check them."),
    EQUATIONS("Equations became plain text, so check them."),
    IMAGES("Shapes, and images that are linked, too large or of a rare format, were left out."),
    PAGE_LAYOUT("Headers, footers, page sizes and styles were left out, because they are too large."),
    NUMBERING("Some automatic numbers became text, which is not renumbered."),
    REFERENCES("Page numbers, tables of contents and some cross-references became text, which is not updated."),
    FIELDS("Fields, such as dates, became text."),
    FORM_CONTROLS("Content controls and form fields became text."),
    TABLES("Tables that are too wide or nested too deeply became paragraphs."),
    TEXT_BOXES(
            "Text boxes became paragraphs after the one that they were anchored to. An export has most of them again, unless their text has grown."),
    LINKS("Links other than to web and email addresses became text."),
    BOOKMARKS("Bookmarks that no cross-reference uses were removed."),
    FONTS("Embedded fonts were left out."),
    METADATA("Document properties, custom data, macros and digital signatures were left out.");

    private final String message;

    Omission(String message) {
        this.message = message;
    }

    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether a returned draft can have changes in what this omits, which no suggestion then shows. */
    public boolean hidesChanges() {
        return switch (this) {
            case TRACKED_CHANGES, TRACKED_FORMATS, COMMENTS, EMBEDDED_CONTENT, HIDDEN_TEXT, IMAGES -> true;
            default -> false;
        };
    }

    public String getMessage() {
        return message;
    }
}
