package dev.lattice.docx.read;

import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.WordComment;
import dev.lattice.docx.xml.Element;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the comments (ECMA-376, 17.13.4), and from Word's part {@code commentsExtended} their threads and states. */
final class CommentReader {
    private CommentReader() {}

    static List<WordComment> readComments(ReadContext context) {
        List<Element> comments = context.file().readPartOfType("comments").getChildren("comment");
        if (comments.isEmpty()) {
            return List.of();
        }
        Map<String, Element> extensionsByParagraph = new HashMap<>();
        context.file()
                .readPartOfType("commentsExtended")
                .children()
                .forEach(extension -> extensionsByParagraph.put(extension.getAttribute("paraId"), extension));
        Map<String, String> idsByParagraph = new HashMap<>();
        Map<String, Element> extensionsById = new HashMap<>();
        for (Element comment : comments) {
            // Word names a comment by its last paragraph, and other programs by its first.
            for (Element paragraph : comment.getChildren("p")) {
                String paragraphId = paragraph.getAttribute("paraId");
                if (!paragraphId.isEmpty()) {
                    idsByParagraph.put(paragraphId, comment.getAttribute("id"));
                    Optional.ofNullable(extensionsByParagraph.get(paragraphId))
                            .ifPresent(extension -> extensionsById.put(comment.getAttribute("id"), extension));
                }
            }
        }
        return comments.stream()
                .map(comment -> {
                    Element extension = extensionsById.getOrDefault(comment.getAttribute("id"), Element.ABSENT);
                    var text = new StringBuilder();
                    appendText(comment, text, context.omissions());
                    context.chargeNode(text.length());
                    return new WordComment(
                            comment.getAttribute("id"),
                            idsByParagraph.getOrDefault(extension.getAttribute("paraIdParent"), ""),
                            comment.getAttribute("author")
                                    .replaceAll("[\\p{Cc}\\s]+", " ")
                                    .strip(),
                            parseTimeMillis(comment.getAttribute("date")),
                            text.toString().strip(),
                            extension.isAttributeOn("done"));
                })
                .toList();
    }

    /** Tracked deletions and the instructions of fields have other elements than {@code t}. */
    private static void appendText(Element element, StringBuilder text, Omissions omissions) {
        switch (element.name()) {
            case "t" -> text.append(Symbols.decodeText(element.text(), "", omissions));
            case "tab" -> text.append('\t');
            case "br", "cr" -> text.append('\n');
            case "noBreakHyphen" -> text.append('\u2011');
            case "pPr", "rPr", "moveFrom" -> {}
            default -> {
                element.children().forEach(child -> appendText(child, text, omissions));
                text.append(element.name().equals("p") ? "\n" : "");
            }
        }
    }

    /** Word writes its local time as if it were UTC, and other programs omit the offset. */
    private static long parseTimeMillis(String date) {
        try {
            long timeMillis = Instant.from(DateTimeFormatter.ISO_DATE_TIME
                            .withZone(ZoneOffset.UTC)
                            .parse(date))
                    .toEpochMilli();
            return timeMillis > 0 && date.indexOf('-') == "2000".length() ? timeMillis : 0;
        } catch (DateTimeException | ArithmeticException exception) {
            return 0;
        }
    }
}
