package dev.lattice.docx.xml;

import dev.lattice.protocol.codec.Sha256;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Writes elements that were read from a file or from a template, which any editor of a document can replace. It leaves out those
 * of other namespaces, and those that refer to what the written package lacks.
 */
public final class ElementWriter {
    private static final int ID_LENGTH = 8;
    private static final Set<String> DROPPED_NAMES = Set.of(
            "altChunk",
            "bookmarkEnd",
            "bookmarkStart",
            "commentRangeEnd",
            "commentRangeStart",
            "commentReference",
            "control",
            "dataBinding",
            "endnoteReference",
            "footnoteReference",
            "latentStyles",
            "lvlPicBulletId",
            "numPicBullet",
            "object",
            "placeholder",
            "subDoc",
            "other:extLst");

    private ElementWriter() {}

    /** Leaves out every element that has a relationship. */
    public static void writeElement(XmlWriter xml, Element element) {
        writeElement(xml, element, "", id -> false);
    }

    /** @param declarations appended to the start tag */
    public static void writeElement(
            XmlWriter xml, Element element, String declarations, Predicate<String> hasRelationship) {
        if (element.prefix().isEmpty()
                || element.prefix().equals("xml")
                || DROPPED_NAMES.contains(element.name())
                || element.attributes().entrySet().stream()
                        .anyMatch(
                                entry -> entry.getKey().startsWith("r:") && !hasRelationship.test(entry.getValue()))) {
            return;
        }
        String tag =
                element.prefix() + ":" + element.name().substring(element.name().indexOf(':') + 1);
        xml.appendMarkup("<" + tag + declarations);
        // Only these two namespaces qualify the attributes of their elements.
        String qualifier = element.prefix().equals("w") || element.prefix().equals("m") ? element.prefix() + ":" : "";
        for (Map.Entry<String, String> attribute : new TreeMap<>(element.attributes()).entrySet()) {
            xml.appendMarkup(" " + (attribute.getKey().contains(":") ? "" : qualifier) + attribute.getKey() + "=\"")
                    .appendText(attribute.getValue())
                    .appendMarkup("\"");
        }
        if (element.children().isEmpty() && element.text().isEmpty()) {
            xml.appendMarkup("/>");
            return;
        }
        xml.appendMarkup(">").appendText(element.text());
        element.children().forEach(child -> writeElement(xml, child, "", hasRelationship));
        xml.appendMarkup("</" + tag + ">");
    }

    /** Returns an ID that depends on what is written of {@code element}, so that two documents agree on what it means. */
    public static String computeId(Element element) {
        MessageDigest digest = Sha256.createDigest();
        XmlWriter.writeFragment(
                new DigestOutputStream(OutputStream.nullOutputStream(), digest),
                xml -> writeElement(xml, element, "", id -> true));
        return Base64.getUrlEncoder().encodeToString(digest.digest()).substring(0, ID_LENGTH);
    }
}
