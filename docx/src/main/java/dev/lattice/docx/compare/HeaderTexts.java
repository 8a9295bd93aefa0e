package dev.lattice.docx.compare;

import dev.lattice.docx.Headers;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Template;
import dev.lattice.docx.read.Styles;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Delta;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the headers and footers that a file displays. Programs drop the others. */
final class HeaderTexts {
    private HeaderTexts() {}

    /** Returns the letters of each. Digits are left out, because programs update page numbers. */
    static Set<String> readTexts(Template template, Delta content, MemoryMeter meter) {
        var styles = new Styles(template.getPart("styles"), meter);
        return Headers.listDisplayedParts(template, content.getComponents(), styles).values().stream()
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
