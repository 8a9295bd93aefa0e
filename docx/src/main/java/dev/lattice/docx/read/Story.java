package dev.lattice.docx.read;

import dev.lattice.docx.model.Inline.NoteMark;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One flow of text: the body, a note or a text box. A field may span its paragraphs.
 *
 * @param links the hyperlink targets of its part, by relationship ID
 * @param note null outside a note
 */
record Story(
        ReadContext context,
        Map<String, String> links,
        @Nullable NoteMark note,
        FieldStack fields) {
    Story(ReadContext context, Map<String, String> links, @Nullable NoteMark note) {
        this(context, links, note, new FieldStack(context));
    }
}
