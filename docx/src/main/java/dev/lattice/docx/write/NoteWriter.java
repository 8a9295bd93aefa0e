package dev.lattice.docx.write;

import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.protocol.content.Block;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Layout.Note;
import dev.lattice.protocol.content.ObjectKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes footnotes and endnotes, and their marks. */
final class NoteWriter {
    static final List<ObjectKind> KINDS = List.of(ObjectKind.FOOTNOTE, ObjectKind.ENDNOTE);

    private static final List<String> SEPARATORS = List.of("separator", "continuationSeparator");

    private final Map<Note, List<Block>> bodies;
    private final Map<String, Integer> numbers = new HashMap<>();

    NoteWriter(Layout layout) {
        bodies = layout.collectNoteBodies();
        bodies.keySet().forEach(note -> numbers.put(note.id(), SEPARATORS.size() + numbers.size()));
    }

    boolean hasNotes(ObjectKind kind) {
        return bodies.keySet().stream().anyMatch(note -> note.kind() == kind);
    }

    /** Returns a section that numbers the notes as the first of each kind is numbered, for a document without a template. */
    Element createSection() {
        return Element.parseXml(XmlWriter.formatFragment(xml -> {
            xml.appendMarkup("<w:sectPr" + Namespaces.DECLARATIONS + ">");
            KINDS.forEach(kind -> bodies.keySet().stream()
                    .filter(note -> note.kind() == kind && !note.mark().hasValue("noteMark"))
                    .findFirst()
                    .ifPresent(note -> writeNumbering(xml, kind, note.mark())));
            xml.appendMarkup("</w:sectPr>");
        }));
    }

    private static void writeNumbering(XmlWriter xml, ObjectKind kind, Attributes mark) {
        xml.appendMarkup("<w:" + kind.getKey() + "Pr>");
        NumberingWriter.writeFormat(
                xml, mark.hasValue("noteFormat") ? mark.getString("noteFormat") : Layout.getDefaultNoteFormat(kind));
        xml.appendProperty("numStart", mark.getInteger("noteStart", 1)).appendMarkup("</w:" + kind.getKey() + "Pr>");
    }

    void writeMark(XmlWriter xml, Note note, String runProperties) {
        boolean isCustom = note.mark().hasValue("noteMark");
        xml.appendMarkup("<w:r>" + runProperties + "<w:" + note.kind().getKey() + "Reference")
                .appendMarkup(isCustom ? " w:customMarkFollows=\"1\"" : "")
                .appendMarkup(" w:id=\"" + numbers.get(note.id()) + "\"/>")
                .appendMarkup(isCustom ? formatCustomMark(note) : "")
                .appendMarkup("</w:r>");
    }

    void writeNotes(XmlWriter xml, ObjectKind kind, BlockWriter blocks) {
        String tag = "w:" + kind.getKey();
        xml.appendMarkup("<" + tag + "s" + Namespaces.DECLARATIONS + ">");
        for (String type : SEPARATORS) {
            xml.appendMarkup("<%s w:type=\"%s\" w:id=\"%d\"><w:p><w:r><w:%2$s/></w:r></w:p></%1$s>"
                    .formatted(tag, type, SEPARATORS.indexOf(type)));
        }
        bodies.forEach((note, body) -> {
            if (note.kind() == kind) {
                xml.appendMarkup("<" + tag + " w:id=\"" + numbers.get(note.id()) + "\">");
                blocks.writeNote(
                        body,
                        Attributes.of(kind.getKey(), note.id()),
                        note.mark().hasValue("noteMark") ? formatCustomMark(note) : "<" + tag + "Ref/>");
                xml.appendMarkup("</" + tag + ">");
            }
        });
        xml.appendMarkup("</" + tag + "s>");
    }

    private static String formatCustomMark(Note note) {
        return XmlWriter.formatFragment(
                xml -> xml.appendMarkup("<w:t>").appendText(note.label()).appendMarkup("</w:t>"));
    }
}
