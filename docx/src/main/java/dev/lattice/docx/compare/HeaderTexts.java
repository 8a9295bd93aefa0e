package dev.lattice.docx.compare;

import dev.lattice.docx.Template;
import dev.lattice.docx.xml.Element;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the headers and footers that a file displays. Programs drop the others. */
final class HeaderTexts {
    private HeaderTexts() {}

    /** Returns the letters of each. Digits are left out, because programs update page numbers. */
    static Set<String> readTexts(Template template) {
        List<Element> sections = new ArrayList<>(List.of(template.getPart("sectPr")));
        template.getEntries().forEach(entry -> sections.add(entry.getChild("sectPr")));
        boolean hasEvenPages =
                template.getPart("settings").getChild("evenAndOddHeaders").isOn();
        Set<String> displayedIds = new HashSet<>();
        for (Element section : sections) {
            for (Element reference : section.children()) {
                boolean isDisplayed = switch (reference.getAttribute("type")) {
                    case "first" -> section.getChild("titlePg").isOn();
                    case "even" -> hasEvenPages;
                    default -> true;
                };
                if (isDisplayed) {
                    displayedIds.add(reference.getAttribute("r:id"));
                }
            }
        }
        return template.getHeadersAndFooters().stream()
                .filter(part -> displayedIds.contains(part.getAttribute("id")))
                .map(part -> readText(part).replaceAll("\\P{L}", ""))
                .filter(text -> !text.isEmpty())
                .collect(Collectors.toSet());
    }

    private static String readText(Element element) {
        return element.name().equals("t")
                ? element.text()
                : element.children().stream().map(HeaderTexts::readText).collect(Collectors.joining());
    }
}
