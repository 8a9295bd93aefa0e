package dev.lattice.docx.write;

import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.model.WordComment;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Component;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.content.Line;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the parts {@code comments} and {@code commentsExtended}, and the markers of their ranges. A marker is always in a line with
 * text, because an empty one, such as that of a merged cell, may not be written.
 */
final class CommentWriter {
    private static final String DECLARATIONS = Namespaces.DECLARATIONS
            + " xmlns:mc=\"http://schemas.openxmlformats.org/markup-compatibility/2006\""
            + " xmlns:w14=\"http://schemas.microsoft.com/office/word/2010/wordml\""
            + " xmlns:w15=\"http://schemas.microsoft.com/office/word/2012/wordml\" mc:Ignorable=\"w14 w15\"";

    /** Comments, bookmarks and tracked changes share one space of IDs. */
    private static final int FIRST_ID = 1_000_000_000;

    private static final int LINE_BYTES = 96;

    /** Line number {@code index} has the text {@code [start, end)} of the content. */
    private record TextLine(int index, int start, int end, String noteId) {}

    private record NumberedThread(CommentThread thread, int firstId) {}

    private final List<NumberedThread> threads = new ArrayList<>();
    private final @Nullable TextLine lastBodyLine;

    /** By line number and by offset in that line. */
    private final Map<Integer, NavigableMap<Integer, StringBuilder>> markups = new HashMap<>();

    /** {@code sourceThreads} are in document order. */
    CommentWriter(Iterable<Component> content, List<CommentThread> sourceThreads, MemoryMeter meter) {
        NavigableMap<Integer, TextLine> linesByEnd =
                sourceThreads.isEmpty() ? new TreeMap<>() : listTextLines(content, meter);
        lastBodyLine = linesByEnd.descendingMap().values().stream()
                .filter(line -> line.noteId.isEmpty())
                .findFirst()
                .orElse(null);
        int nextId = FIRST_ID;
        for (CommentThread thread : sourceThreads) {
            var numbered = new NumberedThread(thread, nextId);
            threads.add(numbered);
            nextId += thread.comments().size();
            addMarkers(numbered, linesByEnd);
        }
    }

    boolean hasComments() {
        return !threads.isEmpty();
    }

    /** Passes {@code run}, which starts at {@code offset} of {@code line}, to {@code writePart}, split at the markers that it writes. */
    void writeRun(XmlWriter xml, Line line, int offset, Component run, Consumer<Component> writePart) {
        int writtenLength = 0;
        for (Map.Entry<Integer, StringBuilder> marker :
                getMarkups(line).subMap(offset, offset + run.length()).entrySet()) {
            int length = marker.getKey() - offset;
            if (length > writtenLength) {
                writePart.accept(Component.insert(run.text().substring(writtenLength, length), run.attributes()));
            }
            xml.appendMarkup(marker.getValue().toString());
            writtenLength = length;
        }
        writePart.accept(
                writtenLength == 0 ? run : Component.insert(run.text().substring(writtenLength), run.attributes()));
    }

    /** Writes the markers after the last of the {@code length} characters of {@code line}. */
    void finishLine(XmlWriter xml, Line line, int length) {
        getMarkups(line).tailMap(length).values().forEach(markup -> xml.appendMarkup(markup.toString()));
    }

    void writeComments(XmlWriter xml) {
        xml.appendMarkup("<w:comments" + DECLARATIONS + ">");
        for (NumberedThread numbered : threads) {
            int id = numbered.firstId;
            for (Comment comment : numbered.thread.comments()) {
                String author = numbered.thread.isPrivate()
                        ? WordComment.formatPrivateAuthor(comment.name(), numbered.thread.side())
                        : comment.name();
                xml.appendMarkup("<w:comment w:id=\"" + id + "\" w:author=\"")
                        .appendText(author)
                        .appendMarkup("\" w:date=\""
                                + Instant.ofEpochMilli(comment.timeMillis()).truncatedTo(ChronoUnit.SECONDS) + "\">");
                writeParagraphs(xml, comment.text(), id++);
                xml.appendMarkup("</w:comment>");
            }
        }
        xml.appendMarkup("</w:comments>");
    }

    void writeExtensions(XmlWriter xml) {
        xml.appendMarkup("<w15:commentsEx" + DECLARATIONS + ">");
        for (NumberedThread numbered : threads) {
            for (int index = 0; index < numbered.thread.comments().size(); index++) {
                xml.appendMarkup("<w15:commentEx w15:paraId=\"" + formatParagraphId(numbered.firstId + index) + "\"")
                        .appendMarkup(
                                index == 0 ? "" : " w15:paraIdParent=\"" + formatParagraphId(numbered.firstId) + "\"")
                        .appendMarkup(" w15:done=\"" + (numbered.thread.isResolved() ? 1 : 0) + "\"/>");
            }
        }
        xml.appendMarkup("</w15:commentsEx>");
    }

    private static void writeParagraphs(XmlWriter xml, String text, int id) {
        String[] paragraphs = text.split("\n", -1);
        for (int index = 0; index < paragraphs.length; index++) {
            xml.appendMarkup(
                            index < paragraphs.length - 1
                                    ? "<w:p>"
                                    : "<w:p w14:paraId=\"" + formatParagraphId(id) + "\">")
                    .appendMarkup(index == 0 ? "<w:r><w:annotationRef/></w:r><w:r>" : "<w:r>");
            String separator = "";
            for (String part : paragraphs[index].split("\t", -1)) {
                xml.appendMarkup(separator + "<w:t xml:space=\"preserve\">")
                        .appendText(part)
                        .appendMarkup("</w:t>");
                separator = "<w:tab/>";
            }
            xml.appendMarkup("</w:r></w:p>");
        }
    }

    private static String formatParagraphId(int id) {
        return "%08X".formatted(id);
    }

    private NavigableMap<Integer, StringBuilder> getMarkups(Line line) {
        return markups.getOrDefault(line.index(), Collections.emptyNavigableMap());
    }

    /** A content without text has its first line instead. */
    private static NavigableMap<Integer, TextLine> listTextLines(Iterable<Component> content, MemoryMeter meter) {
        NavigableMap<Integer, TextLine> linesByEnd = new TreeMap<>();
        int componentStart = 0;
        int lineStart = 0;
        int lineCount = 0;
        for (Component component : content) {
            for (int offset = component.text().indexOf('\n');
                    offset >= 0;
                    offset = component.text().indexOf('\n', offset + 1)) {
                int end = componentStart + offset;
                if (end > lineStart) {
                    meter.addBytes(LINE_BYTES);
                    linesByEnd.put(
                            end,
                            new TextLine(
                                    lineCount,
                                    lineStart,
                                    end,
                                    component.attributes().getString("note")));
                }
                lineStart = end + 1;
                lineCount++;
            }
            componentStart += component.length();
        }
        return linesByEnd.isEmpty() ? new TreeMap<>(Map.of(0, new TextLine(0, 0, 0, ""))) : linesByEnd;
    }

    /** Word repeats a thread's range for each reply. A range cannot leave the body or its note, so it then ends earlier. */
    private void addMarkers(NumberedThread numbered, NavigableMap<Integer, TextLine> linesByEnd) {
        CommentThread thread = numbered.thread;
        TextLine first = findLine(linesByEnd, thread.start() + 1);
        if (first.start >= thread.end()) {
            // The range is empty or has only newlines.
            first = findLine(linesByEnd, thread.start());
        }
        TextLine last = findLine(linesByEnd, thread.end());
        if (last.start >= thread.end()) {
            last = Objects.requireNonNullElse(linesByEnd.lowerEntry(last.end), linesByEnd.firstEntry())
                    .getValue();
        }
        if (first.noteId.isEmpty() && !last.noteId.isEmpty()) {
            last = lastBodyLine != null && lastBodyLine.index < last.index ? lastBodyLine : first;
        }
        if (last.index < first.index || !last.noteId.equals(first.noteId)) {
            last = first;
        }
        for (int id = numbered.firstId;
                id < numbered.firstId + thread.comments().size();
                id++) {
            getMarkup(first, thread.start()).append("<w:commentRangeStart w:id=\"" + id + "\"/>");
        }
        for (int id = numbered.firstId;
                id < numbered.firstId + thread.comments().size();
                id++) {
            getMarkup(last, thread.end())
                    .append("<w:commentRangeEnd w:id=\"%d\"/><w:r><w:commentReference w:id=\"%1$d\"/></w:r>"
                            .formatted(id));
        }
    }

    /** Returns the first line that ends at or after {@code index}, or else the last. */
    private static TextLine findLine(NavigableMap<Integer, TextLine> linesByEnd, int index) {
        return Objects.requireNonNullElse(linesByEnd.ceilingEntry(index), linesByEnd.lastEntry())
                .getValue();
    }

    private StringBuilder getMarkup(TextLine line, int index) {
        return markups.computeIfAbsent(line.index, key -> new TreeMap<>())
                .computeIfAbsent(
                        Math.max(line.start, Math.min(index, line.end)) - line.start, key -> new StringBuilder());
    }
}
