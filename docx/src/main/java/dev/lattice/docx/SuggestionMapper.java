package dev.lattice.docx;

import dev.lattice.docx.model.Tracking;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionMark.Kind;
import dev.lattice.ot.SuggestionTracker;
import dev.lattice.protocol.content.ObjectKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns tracked changes into suggestions. Adjacent changes of one author are one suggestion, and a note is part of its mark's. */
final class SuggestionMapper {
    /** Of every mark until {@link #assignIds}. */
    private static final String PROVISIONAL_ID = "w";

    private final Map<String, Map<String, String>> idsByNote = new HashMap<>();
    /** By author, for the last piece. */
    private Map<String, String> previousIds = Map.of();

    private int idCount;

    private SuggestionMapper() {}

    static Attributes addMarks(Attributes attributes, Tracking tracking) {
        Attributes result = attributes;
        if (tracking.insertedBy() != null) {
            result = new SuggestionMark(Kind.INSERTION, PROVISIONAL_ID, tracking.insertedBy()).addTo(result);
        }
        if (tracking.deletedBy() != null) {
            result = new SuggestionMark(Kind.DELETION, PROVISIONAL_ID, tracking.deletedBy()).addTo(result);
        }
        return result;
    }

    /** Returns {@code current} with the mark of its change from {@code previous}, if they differ. */
    static Attributes addFormatMark(Attributes current, Attributes previous, String author) {
        return previous.applyChange(
                new SuggestionTracker(PROVISIONAL_ID, author).trackFormat(previous, previous.computeChange(current)));
    }

    static void assignIds(List<DraftLine> lines) {
        var mapper = new SuggestionMapper();
        for (DraftLine line : lines) {
            Map<String, String> noteIds = mapper.idsByNote.getOrDefault(line.attributes.getString("note"), Map.of());
            for (DraftLine.Piece piece : line.pieces) {
                if (!piece.text.isEmpty() || !piece.references.isEmpty()) {
                    piece.attributes = mapper.replaceIds(piece.attributes, noteIds);
                }
            }
            line.attributes = mapper.replaceIds(line.attributes, noteIds);
        }
    }

    private Attributes replaceIds(Attributes attributes, Map<String, String> noteIds) {
        if (!attributes.hasSuggestion()) {
            previousIds = Map.of();
            return attributes;
        }
        Attributes result = SuggestionMark.removeMarks(attributes);
        Map<String, String> ids = new HashMap<>();
        for (SuggestionMark mark : SuggestionMark.listMarks(attributes)) {
            String knownId = noteIds.getOrDefault(mark.author(), previousIds.get(mark.author()));
            String id = ids.computeIfAbsent(
                    mark.author(), author -> knownId != null ? knownId : PROVISIONAL_ID + ++idCount);
            result = new SuggestionMark(mark.kind(), id, mark.author(), mark.changes()).addTo(result);
        }
        ObjectKind kind = ObjectKind.fromAttributes(attributes);
        if (kind.isNote()) {
            idsByNote.put(attributes.getString(kind.getKey()), ids);
        }
        previousIds = ids;
        return result;
    }
}
