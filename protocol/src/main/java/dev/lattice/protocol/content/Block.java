package dev.lattice.protocol.content;

import java.util.function.Consumer;

/** What a document, a cell or a note displays, one below the other. */
public sealed interface Block permits Line, Table {
    /** Returns the ID of the note whose body has this block, or the empty string. */
    String getNoteId();

    /** Visits the displayed lines in order. */
    void visitLines(Consumer<Line> visitor);
}
