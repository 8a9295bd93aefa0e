package dev.lattice.docx.compare;

import dev.lattice.docx.Headers;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Template;
import dev.lattice.docx.read.Styles;
import dev.lattice.docx.xml.Element;
import dev.lattice.ot.Delta;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the headers and footers that a file displays. Programs drop the others. */
final class HeaderTexts {
    private static final Pattern NON_LETTER = Pattern.compile("\\P{L}");
    private static final Pattern SPACE = Pattern.compile("[\\s\\p{Z}]");

    private final StringBuilder text = new StringBuilder();
    private int fieldDepth;

    private HeaderTexts(Element part) {
        appendText(part);
    }

    /** Returns the text of each without spaces. Only the letters of a field count, because programs update page numbers. */
    static Set<String> readTexts(Template template, Delta content, MemoryMeter meter) {
        var styles = new Styles(template.getPart("styles"), meter);
        return Headers.listDisplayedParts(template, content.getComponents(), styles).values().stream()
                .map(part -> new HeaderTexts(part).text.toString())
                .filter(text -> !text.isEmpty())
                .collect(Collectors.toSet());
    }

    private void appendText(Element element) {
        switch (element.getAttribute("fldCharType")) {
            case "begin" -> fieldDepth++;
            case "end" -> fieldDepth = Math.max(0, fieldDepth - 1);
            default -> {}
        }
        int simpleFieldCount = element.name().equals("fldSimple") ? 1 : 0;
        fieldDepth += simpleFieldCount;
        if (element.name().equals("t")) {
            text.append((fieldDepth > 0 ? NON_LETTER : SPACE)
                    .matcher(element.text())
                    .replaceAll(""));
        }
        element.children().forEach(this::appendText);
        fieldDepth -= simpleFieldCount;
    }
}
