package dev.lattice.docx;

import dev.lattice.docx.xml.Element;
import java.util.List;

/**
 * The texts that describe a drawing, which no edit could change. Word describes a text box by a copy of its text, and an image has
 * its description in the attribute {@code alt}.
 */
public final class Descriptions {
    private Descriptions() {}

    public static Element removeDescriptions(Element drawing) {
        return drawing.replaceAll(element -> {
            Element result = element;
            for (String name : List.of("alt", "descr", "title")) {
                result = element.getAttribute(name).isEmpty() ? result : result.withAttribute(name, "");
            }
            boolean isNamed =
                    element.name().equals("other:docPr") || element.name().equals("other:cNvPr");
            return isNamed ? result.withAttribute("name", "Drawing") : result;
        });
    }
}
