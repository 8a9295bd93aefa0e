package dev.lattice.docx;

import dev.lattice.docx.model.WordDocument;
import dev.lattice.docx.model.WordDocument.NoteId;
import dev.lattice.docx.model.WordDocument.NoteNumber;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.ObjectKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives notes their IDs, and their marks the attributes from which the source's numbers follow. */
final class NoteMapper {
    private static final int MAX_COUNT = 32_767;

    private final Map<NoteId, Attributes> marks = new HashMap<>();
    private final Map<NoteId, WordDocument.Note> notes;
    private final Map<String, String> customMarks = new HashMap<>();

    NoteMapper(WordDocument document) {
        notes = document.notes();
        Map<ObjectKind, Integer> counts = new HashMap<>();
        notes.forEach((id, note) -> {
            ObjectKind kind = id.isEndnote() ? ObjectKind.ENDNOTE : ObjectKind.FOOTNOTE;
            Attributes mark = Attributes.of(kind.getKey(), "n" + (marks.size() + 1));
            NoteNumber number = note.number();
            if (!number.format().isEmpty()) {
                if (!number.format().equals(Layout.getDefaultNoteFormat(kind))) {
                    mark = mark.with("noteFormat", number.format());
                }
                if (number.count() != counts.getOrDefault(kind, 0) + 1) {
                    mark = mark.with("noteStart", Math.max(0, Math.min(number.count(), MAX_COUNT)));
                }
                counts.put(kind, number.count());
            }
            marks.put(id, mark);
        });
    }

    String getId(NoteId id) {
        return getMark(id).getString(id.isEndnote() ? "endnote" : "footnote");
    }

    Attributes getMark(NoteId id) {
        return marks.getOrDefault(id, Attributes.NONE);
    }

    boolean hasCustomMark(NoteId id) {
        WordDocument.Note note = notes.get(id);
        return note != null && note.number().format().isEmpty();
    }

    /** Moves the start of {@code following}, which is the custom mark of the note, into the attributes of {@code mark}. */
    void takeCustomMark(NoteId id, DraftLine.Piece mark, DraftLine.Piece following) {
        String text = following.text.split("\\s", 2)[0];
        if (Schema.isValidAttribute("noteMark", text)) {
            mark.attributes = mark.attributes.with("noteMark", text);
            following.text = following.text.substring(text.length());
            customMarks.put(getId(id), text);
        }
    }

    /** Removes the custom mark and the space with which each body starts. An export adds them again. */
    void trimBodies(List<DraftLine> lines) {
        String previousId = "";
        for (DraftLine line : lines) {
            String id = line.attributes.getString("note");
            if (!id.equals(previousId)) {
                removePrefix(line, customMarks.getOrDefault(id, ""));
                removePrefix(line, " ");
            }
            previousId = id;
        }
    }

    private static void removePrefix(DraftLine line, String prefix) {
        line.pieces.stream()
                .filter(piece -> !piece.text.isEmpty())
                .findFirst()
                .filter(piece -> piece.text.startsWith(prefix))
                .ifPresent(piece -> piece.text = piece.text.substring(prefix.length()));
    }
}
