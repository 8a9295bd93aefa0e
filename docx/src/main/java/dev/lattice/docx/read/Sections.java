package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.Inline.NoteMark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.poi.openxml4j.opc.PackagePart;

/** Reads the properties that end each section: its headers and footers, and how its notes are numbered. */
final class Sections {
    private final WordPackage file;
    private final Omissions omissions;
    private final Element settings;
    private final Set<PackagePart> visitedParts = new HashSet<>();
    private final Map<NoteMark, String> noteLabels = new LinkedHashMap<>();
    private final List<NoteMark> uncountedNotes = new ArrayList<>();
    private int footnoteCount;
    private int endnoteCount;

    Sections(WordPackage file, Omissions omissions) {
        this.file = file;
        this.omissions = omissions;
        Element allSettings = file.readPartOfType("settings");
        settings = new Element(
                "settings",
                Map.of(),
                List.of(allSettings.getChild("footnotePr"), allSettings.getChild("endnotePr")),
                "");
    }

    void addNote(NoteMark mark, boolean hasCustomMark) {
        if (noteLabels.putIfAbsent(mark, "") == null && !hasCustomMark) {
            uncountedNotes.add(mark);
        }
    }

    /** Returns the label of each note of the finished sections, in order. */
    Map<NoteMark, String> getNoteLabels() {
        return new LinkedHashMap<>(noteLabels);
    }

    void finishSection(Element properties) {
        if (!properties.children().isEmpty()) {
            omissions.addOmission(Omission.SECTIONS);
        }
        properties.getChildren("headerReference").forEach(reference -> reportPart(reference, Omission.HEADERS));
        properties.getChildren("footerReference").forEach(reference -> reportPart(reference, Omission.FOOTERS));
        footnoteCount = countNotes(properties, false, footnoteCount);
        endnoteCount = countNotes(properties, true, endnoteCount);
        uncountedNotes.clear();
    }

    private void reportPart(Element reference, Omission omission) {
        file.findPartById(reference.getAttribute("r:id"))
                .filter(visitedParts::add)
                .map(file::readPart)
                .filter(root -> Stream.of("t", "instrText", "fldSimple", "sym", "drawing", "pict", "object")
                        .anyMatch(root::hasDescendant))
                .ifPresent(root -> omissions.addOmission(omission));
    }

    private int countNotes(Element section, boolean isEndnote, int previousCount) {
        String name = isEndnote ? "endnotePr" : "footnotePr";
        Element properties = section.getChild(name).isPresent() ? section.getChild(name) : settings.getChild(name);
        String restart = properties.getChild("numRestart").getValue();
        String format = NumberFormats.readFormat(properties.getChild("numFmt"), isEndnote ? "lowerRoman" : "decimal");
        int start = properties.getChild("numStart").findInteger().orElse(1);
        int count = restart.equals("eachSect") ? 0 : previousCount;
        for (NoteMark mark : uncountedNotes) {
            if (mark.isEndnote() == isEndnote) {
                noteLabels.put(mark, NumberFormats.formatCount(start + count++, format, "", omissions));
                if (restart.equals("eachPage")) {
                    omissions.addOmission(Omission.APPROXIMATE_NUMBERS);
                }
            }
        }
        return count;
    }
}
