package dev.lattice.docx.write;

import dev.lattice.docx.Template;
import dev.lattice.docx.read.Styles;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The styles of an export: those of the template, and Word's built-in ones that it lacks, with the look of the editor. */
final class StyleSheet {
    private static final List<Integer> HEADING_HALF_POINTS = List.of(36, 28, 24, 22, 22, 22);
    private static final String HEAD = """
            <w:styles%s><w:docDefaults>\
            <w:rPrDefault><w:rPr><w:rFonts w:ascii="Georgia" w:hAnsi="Georgia"/><w:sz w:val="22"/><w:szCs w:val="22"/></w:rPr></w:rPrDefault>\
            <w:pPrDefault><w:pPr><w:spacing w:after="120" w:line="276" w:lineRule="auto"/></w:pPr></w:pPrDefault>\
            </w:docDefaults>\
            <w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:name w:val="Normal"/><w:qFormat/></w:style>\
            <w:style w:type="paragraph" w:styleId="Quote"><w:name w:val="Quote"/><w:basedOn w:val="Normal"/><w:qFormat/>\
            <w:pPr><w:pBdr><w:left w:val="single" w:sz="18" w:space="10" w:color="C9B98F"/></w:pBdr></w:pPr>\
            <w:rPr><w:i/><w:iCs/></w:rPr></w:style>\
            <w:style w:type="character" w:styleId="Hyperlink"><w:name w:val="Hyperlink"/>\
            <w:rPr><w:color w:val="1A56A0"/><w:u w:val="single"/></w:rPr></w:style>""".formatted(Namespaces.DECLARATIONS);

    private static final Element BUILT_IN_STYLES =
            Element.parseXml(XmlWriter.formatFragment(StyleSheet::writeBuiltInStyles));

    private final Element root;
    private final Styles styles;
    private final Map<String, String> idsByName = new HashMap<>();

    StyleSheet(Template template) {
        Element source = template.isEmpty() ? BUILT_IN_STYLES : template.getPart("styles");
        List<Element> children = new ArrayList<>(source.children());
        source.getChildren("style").forEach(this::addName);
        for (Element style : BUILT_IN_STYLES.getChildren("style")) {
            boolean isMissing =
                    !idsByName.containsKey(getName(style)) && !idsByName.containsValue(style.getAttribute("styleId"));
            if (isMissing && !style.isAttributeOn("default")) {
                children.add(style);
                addName(style);
            }
        }
        root = BUILT_IN_STYLES.withChildren(children);
        styles = new Styles(root, byteCount -> {});
    }

    Element getRoot() {
        return root;
    }

    Styles getStyles() {
        return styles;
    }

    /** Returns the ID of a built-in style, which depends on the language of the template, or the empty string. */
    String findStyleId(String lowerCaseName) {
        return idsByName.getOrDefault(lowerCaseName, "");
    }

    private void addName(Element style) {
        idsByName.put(getName(style), style.getAttribute("styleId"));
    }

    private static String getName(Element style) {
        return style.getChild("name").getValue().toLowerCase(Locale.ROOT);
    }

    private static void writeBuiltInStyles(XmlWriter xml) {
        xml.appendMarkup(HEAD);
        for (int level = 1; level <= HEADING_HALF_POINTS.size(); level++) {
            xml.appendMarkup("<w:style w:type=\"paragraph\" w:styleId=\"Heading" + level + "\">")
                    .appendProperty("name", "heading " + level)
                    .appendProperty("basedOn", "Normal")
                    .appendProperty("next", "Normal")
                    .appendMarkup("<w:qFormat/><w:pPr><w:keepNext/><w:spacing w:before=\"240\"/>")
                    .appendProperty("outlineLvl", level - 1)
                    .appendMarkup("</w:pPr><w:rPr>")
                    .appendMarkup(level <= 5 ? "<w:b/><w:bCs/>" : "")
                    .appendMarkup(level >= 5 ? "<w:i/><w:iCs/>" : "")
                    .appendProperty("sz", HEADING_HALF_POINTS.get(level - 1))
                    .appendProperty("szCs", HEADING_HALF_POINTS.get(level - 1))
                    .appendMarkup("</w:rPr></w:style>");
        }
        xml.appendMarkup("</w:styles>");
    }
}
