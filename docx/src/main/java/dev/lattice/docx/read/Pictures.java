package dev.lattice.docx.read;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.xml.Element;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the picture of a DrawingML or VML drawing. */
final class Pictures {
    private static final Pattern VML_SIZE = Pattern.compile("(?:^|[; ])(width|height):([^;]*)");

    private Pictures() {}

    /** Returns the drawing's first picture, unless it has none that the file holds in a supported format and size. */
    static Optional<Inline.Image> readPicture(Element drawing, Story story, RunFormat format, @Nullable String link) {
        Element blip = drawing.findDescendant("other:pic").findDescendant("other:blip");
        String id = blip.isPresent()
                ? blip.getAttribute("r:embed")
                : drawing.findDescendant("other:imagedata").getAttribute("r:id");
        return story.context().file().readImage(story.relationships(), id).map(url -> {
            Element shape =
                    blip.isPresent() ? drawing.findDescendant("other:docPr") : drawing.findDescendant("other:shape");
            Element extent = drawing.findDescendant("other:extent");
            int width = extent.findInteger("cx").orElse(0) / DocxFormat.EMUS_PER_TWIP;
            int height = extent.findInteger("cy").orElse(0) / DocxFormat.EMUS_PER_TWIP;
            for (Matcher size = VML_SIZE.matcher(shape.getAttribute("style")); size.find(); ) {
                width = size.group(1).equals("width") ? Measures.parseTwips(size.group(2)) : width;
                height = size.group(1).equals("height") ? Measures.parseTwips(size.group(2)) : height;
            }
            boolean isSinglePicture = drawing.findDescendant("other:graphicData")
                    .getChild("other:pic")
                    .isPresent();
            String description = shape.getAttribute(blip.isPresent() ? "descr" : "alt");
            return new Inline.Image(
                    url, width, height, description, isSinglePicture ? drawing : Element.ABSENT, format, link);
        });
    }

    static int countPictures(Element element) {
        boolean isPicture = element.name().equals("other:pic") || element.name().equals("other:imagedata");
        // A text box's pictures are read with its paragraphs.
        return isPicture
                ? 1
                : element.children().stream()
                        .filter(child -> !child.name().equals("txbxContent"))
                        .mapToInt(Pictures::countPictures)
                        .sum();
    }
}
