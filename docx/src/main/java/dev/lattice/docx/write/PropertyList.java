package dev.lattice.docx.write;

import dev.lattice.docx.xml.Element;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The children of a properties element. Word refuses a file that has them in any order but that of the standard. */
final class PropertyList {
    private static final Map<String, List<String>> ORDERS = Map.of(
            "pPr",
            splitNames(
                    "pStyle keepNext keepLines pageBreakBefore framePr widowControl numPr suppressLineNumbers pBdr shd tabs"
                            + " suppressAutoHyphens kinsoku wordWrap overflowPunct topLinePunct autoSpaceDE autoSpaceDN bidi"
                            + " adjustRightInd snapToGrid spacing ind contextualSpacing mirrorIndents suppressOverlap jc textDirection"
                            + " textAlignment textboxTightWrap outlineLvl cnfStyle rPr sectPr pPrChange"),
            "rPr",
            splitNames(
                    "rStyle rFonts b bCs i iCs caps smallCaps strike dstrike outline shadow emboss imprint snapToGrid vanish"
                            + " color spacing w kern position sz szCs highlight u effect bdr shd fitText vertAlign rtl cs em lang"
                            + " eastAsianLayout"),
            "tcPr",
            splitNames(
                    "cnfStyle tcW gridSpan vMerge tcBorders shd noWrap tcMar textDirection tcFitText vAlign hideMark cellIns cellDel"));

    private final String name;
    private final List<String> order;
    private final Map<Integer, Element> properties = new TreeMap<>();

    /** Starts with the children of {@code source}, and drops those that the standard does not have. */
    PropertyList(String name, Element source) {
        this.name = name;
        order = ORDERS.getOrDefault(name, List.of());
        source.children().forEach(this::setProperty);
    }

    void setProperty(Element property) {
        if (order.contains(property.name())) {
            properties.put(order.indexOf(property.name()), property);
        }
    }

    void setValue(String propertyName, Object value) {
        setProperty(Element.createProperty(propertyName, value));
    }

    void setAttributes(String propertyName, Map<String, String> attributes) {
        setProperty(Element.create(propertyName, attributes, List.of()));
    }

    void removeProperty(String propertyName) {
        properties.remove(order.indexOf(propertyName));
    }

    /** Returns an absent element if there is no property. */
    Element toElement() {
        return properties.isEmpty() ? Element.ABSENT : Element.create(name, Map.of(), List.copyOf(properties.values()));
    }

    private static List<String> splitNames(String names) {
        return List.of(names.split(" ", -1));
    }
}
