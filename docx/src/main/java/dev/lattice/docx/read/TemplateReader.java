package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.xml.Element;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.poi.openxml4j.opc.PackagePart;

/** Reads the parts of a file that the editor does not show, for its {@link dev.lattice.docx.Template}. */
final class TemplateReader {
    /** The settings that affect how a page looks. The others name users, external files or a state of Word. */
    private static final Set<String> LAYOUT_SETTINGS = Set.of(
            "mirrorMargins",
            "gutterAtTop",
            "defaultTabStop",
            "autoHyphenation",
            "consecutiveHyphenLimit",
            "hyphenationZone",
            "doNotHyphenateCaps",
            "evenAndOddHeaders",
            "characterSpacingControl",
            "footnotePr",
            "endnotePr",
            "compat",
            "themeFontLang",
            "clrSchemeMapping",
            "decimalSymbol",
            "listSeparator");

    private TemplateReader() {}

    static Element readSettings(WordPackage file) {
        List<Element> settings = file.readPartOfType("settings").children().stream()
                .filter(setting -> LAYOUT_SETTINGS.contains(setting.name()))
                .map(setting -> setting.removeChildren(child -> child.name().endsWith("note")))
                .toList();
        return Element.create("settings", Map.of(), settings);
    }

    static List<Element> readParts(WordPackage file, Set<String> headerIds, Styles styles, Omissions omissions) {
        List<Element> parts = new ArrayList<>(List.of(file.readPartOfType("theme"), file.readPartOfType("fontTable")));
        parts.get(1).children().stream()
                .filter(font ->
                        font.children().stream().anyMatch(child -> child.name().startsWith("embed")))
                .forEach(font -> omissions.addOmission(Omission.FONTS));
        for (String id : headerIds) {
            file.findPartById(id)
                    .ifPresent(part -> parts.add(
                            HeaderRevisions.resolvePart(readHeader(file, id, part, omissions), styles, omissions)));
        }
        return parts;
    }

    /** Reads a header or a footer. */
    private static Element readHeader(WordPackage file, String id, PackagePart part, Omissions omissions) {
        Element root = HeaderFields.replaceExternalFields(file.readPart(part), omissions);
        PartRelationships relationships = file.readRelationships(part);
        List<Element> children = new ArrayList<>(List.of(root));
        relationships
                .links()
                .forEach((linkId, target) ->
                        children.add(Element.create("link", Map.of("id", linkId, "target", target), List.of())));
        for (String imageId : relationships.imagePaths().keySet()) {
            file.readImage(relationships, imageId)
                    .ifPresentOrElse(
                            url -> children.add(Element.create("image", Map.of("id", imageId, "url", url), List.of())),
                            () -> omissions.addOmission(Omission.IMAGES));
        }
        if (root.hasDescendant("object") || root.hasDescendant("other:chart") || root.hasDescendant("other:relIds")) {
            omissions.addOmission(Omission.EMBEDDED_CONTENT);
        }
        return Element.create("part", Map.of("id", id), children);
    }
}
