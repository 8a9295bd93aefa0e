package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.model.WordDocument;
import dev.lattice.docx.model.WordDocument.NoteId;
import dev.lattice.docx.xml.Element;
import dev.lattice.protocol.content.ClauseCounter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.poi.openxml4j.opc.PackagePart;

/** Reads a DOCX file into a {@link WordDocument}, and reports what that model does not hold. */
public final class DocumentReader {
    private DocumentReader() {}

    public static WordDocument readDocument(byte[] bytes, MemoryMeter meter, Omissions omissions) {
        var file = new WordPackage(bytes, meter, omissions);
        Element stylesRoot = file.readPartOfType("styles");
        Element numberingRoot = file.readPartOfType("numbering");
        Element settings = TemplateReader.readSettings(file);
        var styles = new Styles(stylesRoot, meter);
        var sections = new Sections(settings, omissions);
        var context = new ReadContext(
                file,
                styles,
                new Numbering(numberingRoot, styles),
                new ClauseCounter(),
                sections,
                new HashMap<>(),
                meter,
                omissions);
        var body =
                new BlockReader(new Story(context, file.readRelationships(file.getMainPart()), false), Tracking.NONE);
        Element root = file.readPart(file.getMainPart(), body::readBlock);
        if (!root.name().equals("document")) {
            throw WordPackage.createFormatError();
        }
        List<Block> blocks = body.finishBlocks();
        Element lastSection = sections.finishSection(body.getLastSection());
        Map<NoteId, WordDocument.Note> notes = new LinkedHashMap<>();
        readNotes(file, context, false, notes);
        readNotes(file, context, true, notes);
        List<Element> templateParts = new ArrayList<>(List.of(stylesRoot, numberingRoot, settings, lastSection));
        templateParts.addAll(TemplateReader.readParts(file, sections.getPartIds(), styles, omissions));
        return new WordDocument(blocks, notes, templateParts, CommentReader.readComments(context));
    }

    private static void readNotes(
            WordPackage file, ReadContext context, boolean isEndnote, Map<NoteId, WordDocument.Note> notes) {
        Map<NoteId, WordDocument.NoteNumber> numbers = context.sections().getNoteNumbers();
        numbers.keySet().removeIf(noteId -> noteId.isEndnote() != isEndnote);
        if (numbers.isEmpty()) {
            return;
        }
        String type = isEndnote ? "endnotes" : "footnotes";
        PackagePart part =
                file.findPart(type).orElseThrow(() -> DocxException.createDamaged("its " + type + " are missing"));
        PartRelationships relationships = file.readRelationships(part);
        Map<String, Element> notesById = new HashMap<>();
        file.readPart(part).children().forEach(note -> notesById.put(note.getAttribute("id"), note));
        numbers.forEach((noteId, number) -> {
            Element note = notesById.get(noteId.id());
            if (note == null) {
                throw DocxException.createDamaged("one of its " + type + " is missing");
            }
            context.chargeNode(0);
            notes.put(
                    noteId,
                    new WordDocument.Note(
                            number,
                            BlockReader.readBlocks(new Story(context, relationships, true), Tracking.NONE, note)));
        });
    }
}
