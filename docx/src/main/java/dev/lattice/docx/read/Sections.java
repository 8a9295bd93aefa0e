package dev.lattice.docx.read;

import dev.lattice.docx.Headers;
import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.model.WordDocument.NoteId;
import dev.lattice.docx.model.WordDocument.NoteNumber;
import dev.lattice.docx.xml.Element;
import dev.lattice.protocol.content.NumberFormats;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the properties that end each section: its headers and footers, and how its notes are numbered. */
final class Sections {
    private static final NoteNumber CUSTOM_MARK = new NoteNumber(0, "");

    private final Omissions omissions;
    private final Element settings;
    private final Map<String, Element> inheritedReferences = new LinkedHashMap<>();
    private final Set<String> partIds = new LinkedHashSet<>();
    private final Map<NoteId, NoteNumber> noteNumbers = new LinkedHashMap<>();
    private final List<NoteId> uncountedNotes = new ArrayList<>();
    private int footnoteCount;
    private int endnoteCount;

    Sections(Element settings, Omissions omissions) {
        this.settings = settings;
        this.omissions = omissions;
    }

    void addNote(NoteId note, boolean hasCustomMark) {
        if (noteNumbers.putIfAbsent(note, CUSTOM_MARK) == null && !hasCustomMark) {
            uncountedNotes.add(note);
        }
    }

    /** Returns the number of each note of the finished sections, in order. */
    Map<NoteId, NoteNumber> getNoteNumbers() {
        return new LinkedHashMap<>(noteNumbers);
    }

    /** Returns the relationship IDs of the headers and footers that the finished sections display. */
    Set<String> getPartIds() {
        return partIds;
    }

    /** Returns {@code properties} with the headers and footers that it inherits, which it then keeps if an earlier section is deleted. */
    Element finishSection(Element properties) {
        footnoteCount = countNotes(properties, false, footnoteCount);
        endnoteCount = countNotes(properties, true, endnoteCount);
        uncountedNotes.clear();
        Revisions.readMarks(properties, Tracking.NONE, omissions);
        List<Element> children = new ArrayList<>();
        for (Element child : Revisions.removeMarks(properties).children()) {
            if (!child.name().equals("headerReference") && !child.name().equals("footerReference")) {
                children.add(child);
            } else if (List.of("default", "first", "even").contains(child.getAttribute("type"))) {
                inheritedReferences.put(child.name() + child.getAttribute("type"), child);
            }
        }
        children.addAll(0, inheritedReferences.values());
        Element section = Element.create("sectPr", Map.of(), children);
        partIds.addAll(Headers.listDisplayedIds(section, settings));
        return section;
    }

    private int countNotes(Element section, boolean isEndnote, int previousCount) {
        if (uncountedNotes.isEmpty()) {
            return previousCount;
        }
        String name = isEndnote ? "endnotePr" : "footnotePr";
        Element properties = section.getChild(name).isPresent() ? section.getChild(name) : settings.getChild(name);
        String restart = properties.getChild("numRestart").getValue();
        String format = Numbering.readFormat(properties.getChild("numFmt"), isEndnote ? "lowerRoman" : "decimal");
        int start = properties.getChild("numStart").findInteger().orElse(1);
        int count = restart.equals("eachSect") ? 0 : previousCount;
        for (NoteId note : uncountedNotes) {
            if (note.isEndnote() == isEndnote) {
                var number = new NoteNumber(start + count++, format);
                noteNumbers.put(note, number);
                if (restart.equals("eachPage") || !NumberFormats.isSupported(number.count(), format)) {
                    omissions.addOmission(Omission.APPROXIMATE_NUMBERS);
                }
            }
        }
        return count;
    }
}
