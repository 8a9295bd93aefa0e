package dev.lattice.docx.write;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;

/** Writes the images of one part. */
final class DrawingWriter {
    /** Of an image without {@code width} or {@code height}. */
    private static final int DEFAULT_SIZE_TWIPS = 2_880;

    private static final int IDS_PER_PART = 1_000_000;
    private static final Element INLINE_DRAWING = Element.parseXml("""
            <w:drawing%s><wp:inline><wp:extent/><wp:docPr name="Picture"/><a:graphic>\
            <a:graphicData uri="http://schemas.openxmlformats.org/drawingml/2006/picture"><pic:pic>\
            <pic:nvPicPr><pic:cNvPr id="0" name="Picture"/><pic:cNvPicPr/></pic:nvPicPr>\
            <pic:blipFill><a:blip/><a:stretch><a:fillRect/></a:stretch></pic:blipFill>\
            <pic:spPr><a:xfrm><a:off x="0" y="0"/><a:ext/></a:xfrm><a:prstGeom prst="rect"><a:avLst/></a:prstGeom></pic:spPr>\
            </pic:pic></a:graphicData></a:graphic></wp:inline></w:drawing>""".formatted(Namespaces.DECLARATIONS));

    private final XmlWriter xml;
    private int lastId;

    DrawingWriter(XmlWriter xml, int partIndex) {
        this.xml = xml;
        lastId = (partIndex + 1) * IDS_PER_PART;
    }

    /** @param source the imported drawing, with the picture's position and cropping, or an absent element */
    void writeDrawing(Attributes image, Element source, String relationshipId) {
        String id = Integer.toString(++lastId);
        Element drawing = (source.hasDescendant("other:blip") ? source : INLINE_DRAWING)
                .replaceAll(element -> switch (element.name()) {
                    case "other:extent", "other:ext" ->
                        element.withAttribute("cx", formatSize(image, "width"))
                                .withAttribute("cy", formatSize(image, "height"));
                    case "other:docPr" ->
                        element.withAttribute("id", id).withAttribute("descr", image.getString("alt"));
                    case "other:blip" ->
                        INLINE_DRAWING
                                .findDescendant("other:blip")
                                .withAttribute("r:embed", relationshipId)
                                .withChildren(element.children());
                    default -> element.removeChildren(child -> child.name().startsWith("other:hlink"));
                });
        ElementWriter.writeElement(xml, drawing, "", relationshipId::equals);
    }

    private static String formatSize(Attributes image, String key) {
        return Integer.toString(image.getInteger(key, DEFAULT_SIZE_TWIPS) * DocxFormat.EMUS_PER_TWIP);
    }
}
