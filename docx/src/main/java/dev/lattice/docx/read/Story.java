package dev.lattice.docx.read;

import dev.lattice.docx.model.Inline;
import java.util.ArrayList;
import java.util.List;

/**
 * One flow of text: the body, a note or a text box. A field may span its paragraphs.
 *
 * @param pendingMarkers the starts and ends of bookmarks and fields between displayed paragraphs, which the next one takes
 */
record Story(
        ReadContext context,
        PartRelationships relationships,
        boolean isInNote,
        FieldStack fields,
        List<Inline> pendingMarkers) {
    Story(ReadContext context, PartRelationships relationships, boolean isInNote) {
        this(context, relationships, isInNote, new FieldStack(context), new ArrayList<>());
    }
}
