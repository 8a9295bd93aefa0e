package dev.lattice.docx;

import dev.lattice.docx.read.HeaderRevisions;
import dev.lattice.docx.read.Styles;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Component;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Selects the headers and footers that a document displays. No other may leave in a file, where only unzipping would show it. */
public final class Headers {
    private Headers() {}

    /** Returns the {@code part} elements of the sections of {@code content}, by their relationships' IDs, as a page displays them. */
    public static Map<String, Element> listDisplayedParts(
            Template template, Iterable<Component> content, Styles styles) {
        List<Element> sections = new ArrayList<>();
        template.listEntries(content, "section").forEach(entry -> sections.add(entry.getChild("sectPr")));
        sections.add(template.getPart("sectPr"));
        Element settings = template.getPart("settings");
        Map<String, Element> parts = new LinkedHashMap<>();
        for (Element section : sections) {
            for (String id : listDisplayedIds(section, settings)) {
                if (template.getHeader(id).isPresent() && parts.size() < DocxFormat.MAX_XML_ENTRY_COUNT) {
                    // A stored template may have tracked changes and hidden text.
                    parts.computeIfAbsent(
                            id, key -> HeaderRevisions.resolvePart(template.getHeader(id), styles, new Omissions()));
                }
            }
        }
        return parts;
    }

    /** Returns the relationship IDs of the headers and footers that some page of {@code section} displays. */
    public static List<String> listDisplayedIds(Element section, Element settings) {
        boolean hasFirstPage = section.getChild("titlePg").isOn();
        boolean hasEvenPages = settings.getChild("evenAndOddHeaders").isOn();
        return section.children().stream()
                .filter(child ->
                        child.name().equals("headerReference") || child.name().equals("footerReference"))
                .filter(reference -> switch (reference.getAttribute("type")) {
                    case "first" -> hasFirstPage;
                    case "even" -> hasEvenPages;
                    default -> true;
                })
                .map(reference -> reference.getAttribute("r:id"))
                .toList();
    }
}
