package dev.lattice.docx.write;

import dev.lattice.docx.model.Field;
import dev.lattice.docx.write.ParagraphStyles.ParagraphStyle;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ObjectKind;
import java.text.Bidi;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes the content of the paragraphs of one part. */
final class RunWriter {
    private static final char SOFT_BREAK = '\u2028';
    private static final int MAX_CACHED_STYLE_COUNT = 1024;

    private record StyleKey(ParagraphStyle paragraph, String block, Attributes attributes, boolean isRightToLeft) {}

    private final ExportContext context;
    private final XmlWriter xml;
    private final Relationships relationships;
    private final NoteWriter notes;
    private final DrawingWriter drawings;
    private final Set<String> writtenNoteIds = new HashSet<>();
    private final Map<StyleKey, String> styleMarkups = new HashMap<>();
    private boolean isInContents;
    private boolean isInDeletion;
    private String linkTarget = "";
    private String linkEndTag = "";

    RunWriter(ExportContext context, XmlWriter xml, Relationships relationships, NoteWriter notes, int partIndex) {
        this.context = context;
        this.xml = xml;
        this.relationships = relationships;
        this.notes = notes;
        drawings = new DrawingWriter(xml, partIndex);
    }

    /** Writes an entry of a table of contents. LibreOffice drops a REF field there, so a reference is a link, as in Word's entries. */
    void writeContentsEntry(Line line, ParagraphStyle style) {
        isInContents = true;
        writeRuns(line, style);
        isInContents = false;
    }

    void writeRuns(Line line, ParagraphStyle style) {
        Map<String, Layout.Bookmark> bookmarks = Layout.listBookmarks(line);
        bookmarks
                .keySet()
                .removeIf(id ->
                        context.layout.findBookmark(id).orElseThrow().line().index() != line.index());
        Map<Integer, List<String>> starts = bookmarks.keySet().stream()
                .collect(Collectors.groupingBy(
                        id -> context.layout.findBookmark(id).orElseThrow().firstRun()));
        Map<Integer, List<String>> ends = bookmarks.keySet().stream()
                .collect(Collectors.groupingBy(
                        id -> context.layout.findBookmark(id).orElseThrow().endRun()));
        int offset = 0;
        for (int index = 0; index <= line.runs().size(); index++) {
            for (String id : starts.getOrDefault(index, List.of())) {
                xml.appendMarkup("<w:bookmarkStart w:id=\"" + context.getBookmarkNumber(id) + "\" w:name=\""
                        + ExportContext.getBookmarkName(id) + "\"/>");
            }
            for (String id : ends.getOrDefault(index, List.of())) {
                xml.appendMarkup("<w:bookmarkEnd w:id=\"" + context.getBookmarkNumber(id) + "\"/>");
            }
            if (index < line.runs().size()) {
                Component run = line.runs().get(index);
                context.comments.writeRun(xml, line, offset, run, part -> writeLinkedRun(line, style, part));
                offset += run.length();
            }
        }
        selectLink("", "");
        context.comments.finishLine(xml, line, offset);
    }

    /** Writes the start of a field, up to its result. Each run has {@code properties}. */
    void startField(String instruction, String properties) {
        writeFieldCharacter("begin", properties);
        String tag = isInDeletion ? "w:delInstrText" : "w:instrText";
        xml.appendMarkup("<w:r>" + properties + "<" + tag + " xml:space=\"preserve\"> ")
                .appendText(instruction)
                .appendMarkup(" </" + tag + "></w:r>");
        writeFieldCharacter("separate", properties);
    }

    void writeFieldCharacter(String type, String properties) {
        xml.appendMarkup("<w:r>" + properties + "<w:fldChar w:fldCharType=\"" + type + "\"/></w:r>");
    }

    String formatProperties(Line line, ParagraphStyle style, Attributes attributes, boolean isRightToLeft) {
        if (styleMarkups.size() == MAX_CACHED_STYLE_COUNT) {
            styleMarkups.clear();
        }
        return context.revisions.formatRunProperties(
                attributes,
                formats -> styleMarkups.computeIfAbsent(
                        new StyleKey(style, line.getBlock(), formats, isRightToLeft),
                        key -> RunStyles.formatProperties(context, style, key.block, formats, isRightToLeft)));
    }

    private void writeLinkedRun(Line line, ParagraphStyle style, Component run) {
        Element entry = context.template.getEntry(run.attributes().getString("runStyle"));
        String target = entry.getAttribute("target");
        String targetName =
                !target.isEmpty() && context.layout.findBookmark(target).isPresent()
                        ? ExportContext.getBookmarkName(target)
                        : "";
        String instruction = entry.getAttribute("field");
        String url = run.attributes().getString("link");
        // LibreOffice drops a link to a fragment if it has a tracked change beside other runs.
        boolean isSeparate = run.attributes().hasSuggestion() && url.contains("#");
        if (isSeparate) {
            selectLink("", "");
        }
        selectLink(url, instruction.isEmpty() ? targetName : "");
        String endTag = context.revisions.startRuns(xml, run.attributes());
        isInDeletion = SuggestionMark.isDeleted(run.attributes());
        // An update of the field would discard what a user has typed into its result.
        boolean isField = run.text().equals(entry.getAttribute("result"))
                && Field.PAGE_AND_SEQUENCE_TYPES.contains(instruction.split(" ", 2)[0])
                && target.isEmpty() == targetName.isEmpty();
        if (isField) {
            startField(
                    targetName.isEmpty() ? instruction : instruction + " " + targetName + " \\h",
                    formatProperties(line, style, SuggestionMark.removeMarks(run.attributes()), false));
        }
        ObjectKind kind = ObjectKind.fromAttributes(run.attributes());
        Element symbol =
                RunStyles.getSourceProperties(context, style, run.attributes()).getChild("sym");
        if (kind == ObjectKind.TEXT
                && symbol.isPresent()
                && symbol.getAttribute("char").matches("\\p{XDigit}{4}")) {
            writeSymbols(line, style, run, symbol);
        } else if (kind == ObjectKind.TEXT) {
            writeDirectedText(line, style, run.attributes(), run.text());
        } else {
            for (int count = run.length(); count > 0; count--) {
                writeObject(line, style, run.attributes(), kind);
            }
        }
        if (isField) {
            writeFieldCharacter("end", "");
        }
        xml.appendMarkup(endTag);
        if (isSeparate) {
            selectLink("", "");
        }
        isInDeletion = false;
    }

    /**
     * Ends the open link and starts another, unless it is the same: LibreOffice extends a link that has an element for each run.
     *
     * @param bookmarkName the target if {@code url} is empty, or empty for no link
     */
    private void selectLink(String url, String bookmarkName) {
        String target = url.isEmpty() ? bookmarkName : url;
        if (target.equals(linkTarget)) {
            return;
        }
        xml.appendMarkup(linkEndTag);
        linkTarget = target;
        linkEndTag = target.isEmpty() ? "" : "</w:hyperlink>";
        Optional<String> id = url.isEmpty() ? Optional.empty() : relationships.addLink(url);
        if (id.isPresent()) {
            xml.appendMarkup("<w:hyperlink r:id=\"" + id.get() + "\">");
        } else if (!url.isEmpty()) {
            xml.appendMarkup("<w:fldSimple w:instr=\"")
                    .appendText("HYPERLINK \"" + url.replace("\\", "\\\\").replace("\"", "\\\"") + "\"")
                    .appendMarkup("\">");
            linkEndTag = "</w:fldSimple>";
        } else if (!bookmarkName.isEmpty()) {
            xml.appendMarkup("<w:hyperlink w:anchor=\"" + bookmarkName + "\">");
        }
    }

    /** Writes the character that {@code symbol} was imported as with the code and the font of the source. */
    private void writeSymbols(Line line, ParagraphStyle style, Component run, Element symbol) {
        run.text().codePoints().mapToObj(Character::toString).forEach(text -> {
            if (text.equals(symbol.getAttribute("text"))) {
                xml.appendMarkup("<w:r>" + formatProperties(line, style, run.attributes(), false) + "<w:sym w:font=\"")
                        .appendText(symbol.getAttribute("font"))
                        .appendMarkup("\" w:char=\"" + symbol.getAttribute("char") + "\"/></w:r>");
            } else {
                writeDirectedText(line, style, run.attributes(), text);
            }
        });
    }

    private void writeObject(Line line, ParagraphStyle style, Attributes attributes, ObjectKind kind) {
        String properties = formatProperties(line, style, attributes, false);
        String value = attributes.getString(kind.getKey());
        if (kind == ObjectKind.IMAGE) {
            xml.appendMarkup("<w:r>" + properties);
            drawings.writeDrawing(
                    attributes,
                    context.template.getEntry(attributes.getString("runStyle")).getChild("drawing"),
                    relationships.addImage(value).orElseThrow());
            xml.appendMarkup("</w:r>");
        } else if (kind == ObjectKind.BREAK) {
            xml.appendMarkup("<w:r>" + properties + "<w:br w:type=\"" + value + "\"/></w:r>");
        } else if (kind.isNote() && line.getNoteId().isEmpty() && writtenNoteIds.add(value)) {
            // Word allows one mark for each note, so any other is text.
            notes.writeMark(xml, context.layout.findNote(value).orElseThrow(), properties);
        } else {
            Optional<String> text = context.layout.findObjectText(attributes, line);
            if (kind != ObjectKind.REFERENCE || text.isEmpty()) {
                writeDirectedText(line, style, attributes, text.orElse(Layout.MISSING_REFERENCE_TEXT));
            } else if (isInContents && attributes.hasSuggestion()) {
                // A tracked change cannot contain a link.
                writeDirectedText(line, style, attributes, text.get());
            } else if (isInContents) {
                xml.appendMarkup("<w:hyperlink w:anchor=\"" + ExportContext.getBookmarkName(value) + "\">");
                writeDirectedText(line, style, attributes, text.get());
                xml.appendMarkup("</w:hyperlink>");
            } else {
                // The ID of a tracked format must not repeat.
                String fieldProperties = formatProperties(line, style, SuggestionMark.removeMarks(attributes), false);
                startField(formatInstruction(attributes), fieldProperties);
                writeDirectedText(line, style, attributes, text.get());
                writeFieldCharacter("end", fieldProperties);
            }
        }
    }

    private static String formatInstruction(Attributes reference) {
        String name = ExportContext.getBookmarkName(reference.getString("ref"));
        String numeric = reference.hasValue("refNumeric") ? " \\t" : "";
        return switch (reference.getString("refForm")) {
                    case "note" -> "NOTEREF " + name;
                    // The result keeps the format of the reference, not that of the bookmark.
                    case "text" -> "REF " + name + " \\* CHARFORMAT";
                    case "position" -> "REF " + name + " \\p";
                    case "label" -> "REF " + name + " \\n" + numeric;
                    case "relative" -> "REF " + name + " \\r" + numeric;
                    default -> "REF " + name + " \\w" + numeric;
                }
                + " \\h";
    }

    private void writeDirectedText(Line line, ParagraphStyle style, Attributes attributes, String text) {
        if (!style.isRightToLeft() && !Bidi.requiresBidi(text.toCharArray(), 0, text.length())) {
            writeRun(text, formatProperties(line, style, attributes, false));
            return;
        }
        // Word orders the runs of a line by their property, not by their characters.
        var bidi = new Bidi(text, style.isRightToLeft() ? Bidi.DIRECTION_RIGHT_TO_LEFT : Bidi.DIRECTION_LEFT_TO_RIGHT);
        int start = 0;
        for (int index = 1; index <= text.length(); index++) {
            if (index == text.length()
                    || (bidi.getLevelAt(index) != bidi.getLevelAt(start)
                            && !Character.isLowSurrogate(text.charAt(index)))) {
                writeRun(
                        text.substring(start, index),
                        formatProperties(line, style, attributes, bidi.getLevelAt(start) % 2 == 1));
                start = index;
            }
        }
    }

    private void writeRun(String text, String properties) {
        xml.appendMarkup("<w:r>").appendMarkup(properties);
        int start = 0;
        for (int index = 0; index < text.length(); index++) {
            String markup = switch (text.charAt(index)) {
                case '\t' -> "<w:tab/>";
                case SOFT_BREAK -> "<w:br/>";
                case '\u2011' -> "<w:noBreakHyphen/>";
                case '\u00AD' -> "<w:softHyphen/>";
                default -> "";
            };
            if (!markup.isEmpty()) {
                writeText(text.substring(start, index));
                xml.appendMarkup(markup);
                start = index + 1;
            }
        }
        writeText(text.substring(start));
        xml.appendMarkup("</w:r>");
    }

    private void writeText(String text) {
        if (!text.isEmpty()) {
            xml.appendMarkup(isInDeletion ? "<w:delText xml:space=\"preserve\">" : "<w:t xml:space=\"preserve\">")
                    .appendText(text)
                    .appendMarkup(isInDeletion ? "</w:delText>" : "</w:t>");
        }
    }
}
