package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.SuggestionMark;
import java.util.Set;

/** Reads tracked changes, and counts the other annotations that wrap content (ECMA-376, 17.13). */
final class Revisions {
    private static final Set<String> INSERTIONS = Set.of("ins", "moveTo", "cellIns", "other:conflictIns");
    private static final Set<String> DELETIONS = Set.of("del", "moveFrom", "cellDel", "other:conflictDel");
    private static final Set<String> CONTAINER_CHANGES =
            Set.of("tblPrChange", "trPrChange", "tcPrChange", "sectPrChange", "cellMerge");
    private static final int MAX_NAME_LENGTH = 100;

    private Revisions() {}

    /** Returns what applies to the children of {@code container}. */
    static Tracking enterContainer(Element container, Tracking outer, Omissions omissions) {
        if (container.name().equals("sdt")
                && !container.getChild("sdtPr").getChild("docPartObj").isPresent()) {
            omissions.addOmission(Omission.FORM_CONTROLS);
        }
        if (isInsertion(container)) {
            return new Tracking(readAuthor(container), outer.deletedBy());
        }
        return isDeletion(container) ? new Tracking(outer.insertedBy(), readAuthor(container)) : outer;
    }

    /** Returns the author of the suggestion for {@code revision}. */
    static String readAuthor(Element revision) {
        String name = revision.getAttribute("author")
                .codePoints()
                .limit(MAX_NAME_LENGTH)
                .map(point -> Character.isISOControl(point) ? ' ' : point)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString()
                .strip();
        return SuggestionMark.WORD_AUTHOR_PREFIX + (name.isEmpty() ? "Unknown author" : name);
    }

    /** Returns {@code properties} without its tracked changes. */
    static Element removeMarks(Element properties) {
        return properties.removeChildren(Revisions::isMark);
    }

    static boolean isMark(Element element) {
        return element.name().endsWith("Change")
                || element.name().equals("cellMerge")
                || isInsertion(element)
                || isDeletion(element);
    }

    static boolean isInsertion(Element element) {
        return INSERTIONS.contains(element.name());
    }

    static boolean isDeletion(Element element) {
        return DELETIONS.contains(element.name());
    }

    /** Returns what applies to the paragraph mark, run, row or cell that has {@code properties}. */
    static Tracking readMarks(Element properties, Tracking outer, Omissions omissions) {
        Tracking tracking = outer;
        for (Element property : properties.children()) {
            if (CONTAINER_CHANGES.contains(property.name())) {
                omissions.addOmission(Omission.TRACKED_FORMATS);
            }
            tracking = enterContainer(property, tracking, omissions);
        }
        return tracking;
    }
}
