package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline.NoteMark;
import dev.lattice.docx.model.WordDocument;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.poi.openxml4j.opc.PackagePart;

/** Reads a DOCX file into a {@link WordDocument}, and reports what that model does not hold. */
public final class DocumentReader {
    private DocumentReader() {}

    public static WordDocument readDocument(byte[] bytes, MemoryMeter meter, Omissions omissions) {
        var file = new WordPackage(bytes, meter, omissions);
        var styles = new Styles(file.readPartOfType("styles"), meter);
        var numbering = new Numbering(file.readPartOfType("numbering"), styles);
        var context = new ReadContext(styles, numbering, new Sections(file, omissions), meter, omissions);
        var body = new BlockReader(new Story(context, file.readLinks(file.getMainPart()), null), Set.of());
        Element root = file.readPart(file.getMainPart(), body::readBlock);
        if (!root.name().equals("document")) {
            throw WordPackage.createFormatError();
        }
        List<Block> blocks = body.finishBlocks();
        context.sections().finishSection(Element.ABSENT);
        Map<NoteMark, WordDocument.Note> notes = new LinkedHashMap<>();
        readNotes(file, context, false, notes);
        readNotes(file, context, true, notes);
        omissions.addOmissions(Omission.STYLES, Math.max(1, styles.getUsedStyleCount()));
        return new WordDocument(blocks, notes);
    }

    private static void readNotes(
            WordPackage file, ReadContext context, boolean isEndnote, Map<NoteMark, WordDocument.Note> notes) {
        Map<NoteMark, String> labels = context.sections().getNoteLabels();
        labels.keySet().removeIf(mark -> mark.isEndnote() != isEndnote);
        if (labels.isEmpty()) {
            return;
        }
        String type = isEndnote ? "endnotes" : "footnotes";
        PackagePart part =
                file.findPart(type).orElseThrow(() -> DocxException.createDamaged("its " + type + " are missing"));
        Map<String, String> links = file.readLinks(part);
        Map<String, Element> notesById = new HashMap<>();
        file.readPart(part).children().forEach(note -> notesById.put(note.getAttribute("id"), note));
        labels.forEach((mark, label) -> {
            Element note = notesById.get(mark.id());
            if (note == null) {
                throw DocxException.createDamaged("one of its " + type + " is missing");
            }
            context.chargeNode(label.length());
            notes.put(
                    mark,
                    new WordDocument.Note(
                            label, BlockReader.readBlocks(new Story(context, links, mark), Set.of(), note)));
        });
    }
}
