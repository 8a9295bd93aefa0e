package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.model.WordDocument.NoteId;
import dev.lattice.docx.read.Styles.RunStyle;
import dev.lattice.docx.read.Styles.Style;
import dev.lattice.docx.xml.Element;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the content of one paragraph. It descends into any element that it does not know, so that no run is lost. */
final class InlineReader {
    private final Story story;
    private final ReadContext context;
    private final FieldStack fields;
    private final Style paragraphStyle;
    private final List<Inline> inlines = new ArrayList<>();
    /** By the properties of a run and a {@code sym}, both together. */
    private final Map<List<Element>, Element> symbolProperties = new HashMap<>();

    private @Nullable String link;

    /** Whether the last field was deleted as a whole. Otherwise a deleted part of its instruction no longer applies. */
    private boolean isFieldDeleted;

    InlineReader(Story story, Style paragraphStyle) {
        this.story = story;
        this.context = story.context();
        this.fields = story.fields();
        this.paragraphStyle = paragraphStyle;
    }

    List<Inline> readInlines(Element container, Tracking revisions) {
        container.children().forEach(child -> readInline(child, revisions));
        return inlines;
    }

    private void readInline(Element element, Tracking revisions) {
        switch (element.name()) {
            case "r" -> readRun(element, revisions);
            // The standard requires a run around these, but some generators omit it.
            case "t", "br", "cr", "tab", "sym", "noBreakHyphen" ->
                readRun(Element.create("r", Map.of(), List.of(element)), revisions);
            case "bookmarkStart", "bookmarkEnd" -> inlines.add(readBookmark(element, context));
            case "commentRangeStart", "commentRangeEnd", "commentReference" ->
                inlines.add(readCommentMarker(element, context));
            case "hyperlink" -> readHyperlink(element, revisions);
            case "fldSimple" -> {
                fields.beginField(Element.ABSENT);
                fields.tryAppendInstruction(element.getAttribute("instr"));
                separateField();
                readInlines(element, revisions);
                endField(context.styles().resolveRun(paragraphStyle, revisions));
            }
            case "m:oMath", "m:oMathPara" -> {
                context.omissions().addOmission(Omission.EQUATIONS);
                if (element.hasDescendant("ins") || element.hasDescendant("del")) {
                    context.omissions().addOmission(Omission.TRACKED_CHANGES);
                }
                addText(
                        decodeText(Equations.formatEquation(element), ""),
                        context.styles().resolveRun(paragraphStyle, revisions));
            }
            case "subDoc", "altChunk" -> context.omissions().addOmission(Omission.EMBEDDED_CONTENT);
            case "pPr", "rPr", "sdtPr", "sdtEndPr" -> {}
            default -> readInlines(element, Revisions.enterContainer(element, revisions, context.omissions()));
        }
    }

    static Inline readBookmark(Element element, ReadContext context) {
        String id = element.getAttribute("id");
        String name = element.getAttribute("name");
        context.chargeNode(id.length() + name.length());
        return element.name().equals("bookmarkEnd") ? new Inline.BookmarkEnd(id) : new Inline.BookmarkStart(id, name);
    }

    static Inline readCommentMarker(Element element, ReadContext context) {
        context.file().requirePart("comments");
        context.chargeNode(element.getAttribute("id").length());
        return new Inline.CommentMarker(
                element.getAttribute("id"), element.name().equals("commentRangeStart"));
    }

    private void readHyperlink(Element hyperlink, Tracking revisions) {
        String target = story.relationships().links().getOrDefault(hyperlink.getAttribute("r:id"), "");
        String anchor = hyperlink.getAttribute("anchor");
        String outerLink = link;
        link = anchor.isEmpty() ? target : target + "#" + anchor;
        context.chargeNode(link.length());
        readInlines(hyperlink, revisions);
        link = outerLink;
    }

    private void readRun(Element run, Tracking outerRevisions) {
        Element properties = run.mergeProperties("rPr");
        if (properties.getChild("rStyle").isPresent()) {
            context.file().requirePart("styles");
        }
        Tracking revisions = Revisions.readMarks(properties, outerRevisions, context.omissions());
        RunStyle style = context.styles().resolveRun(paragraphStyle, revisions, properties);
        for (Element child : run.children()) {
            switch (child.name()) {
                case "t", "delText" -> {
                    boolean preservesSpace = child.getAttribute("xml:space").equals("preserve");
                    readText(preservesSpace ? child.text() : child.text().trim(), style);
                }
                case "instrText" -> fields.tryAppendInstruction(child.text());
                case "delInstrText" -> fields.tryAppendInstruction(isFieldDeleted ? child.text() : "");
                case "fldChar" -> readFieldCharacter(child, style);
                case "tab", "ptab" -> addText("\t", style);
                case "noBreakHyphen" -> addText("\u2011", style);
                case "softHyphen" -> addText("\u00AD", style);
                case "br", "cr" -> {
                    if (List.of("page", "column").contains(child.getAttribute("type"))) {
                        addInline(new Inline.Break(child.getAttribute("type"), style.format()), style);
                    } else {
                        addText(Inline.LINE_BREAK, style);
                    }
                }
                case "sym" -> {
                    String code = child.getAttribute("char");
                    int value = code.matches("\\p{XDigit}{1,6}") ? Integer.parseInt(code, 16) : -1;
                    addSymbol(value, child.getAttribute("font"), style);
                }
                case "footnoteReference", "endnoteReference" -> readNoteReference(child, style);

                case "drawing", "pict" -> readDrawing(child, style, revisions);
                case "object", "contentPart" -> context.omissions().addOmission(Omission.EMBEDDED_CONTENT);
                case "pgNum", "dayShort", "dayLong", "monthShort", "monthLong", "yearShort", "yearLong" ->
                    context.omissions().addOmission(Omission.FIELDS);
                case "ruby" -> {
                    readInlines(child.getChild("rubyBase"), revisions);
                    addText("(", style);
                    readInlines(child.getChild("rt"), revisions);
                    addText(")", style);
                }
                case "rPr", "footnoteRef", "endnoteRef" -> {}
                default -> readInline(child, revisions);
            }
        }
    }

    private void readText(String text, RunStyle style) {
        if (!style.hasSymbolFont()) {
            addText(decodeText(text, ""), style);
            return;
        }
        text.codePoints().forEach(code -> {
            if (Symbols.isFontCode(code)) {
                addSymbol(code, style.fontName(), style);
            } else {
                addText(decodeText(Character.toString(code), ""), style);
            }
        });
    }

    /** Adds the character that a font shows for {@code code}. Its properties get a {@code sym}, from which an export restores the code. */
    private void addSymbol(int code, String fontName, RunStyle style) {
        String text = Symbols.decodeSymbol(code, fontName, context.omissions());
        RunFormat format = style.format();
        Element symbol = Element.create(
                "sym", Map.of("font", fontName, "char", "%04X".formatted(code), "text", text), List.of());
        Element retained = symbolProperties.computeIfAbsent(List.of(format.properties(), symbol), key -> {
            List<Element> properties = new ArrayList<>(format.properties().children());
            properties.add(symbol);
            return context.retainElement(format.properties().withChildren(properties));
        });
        addText(text, new RunStyle(format.withProperties(retained), style.fontName(), style.language()));
    }

    private void readFieldCharacter(Element character, RunStyle style) {
        switch (character.getAttribute("fldCharType")) {
            case "begin" -> {
                isFieldDeleted = style.format().tracking().isDeleted();
                fields.beginField(character.getChild("ffData"));
            }
            case "separate" -> separateField();
            default -> endField(style);
        }
    }

    private void separateField() {
        fields.separateField().filter(field -> !fields.isInInstruction()).ifPresent(field -> {
            context.chargeNode(0);
            inlines.add(new Inline.FieldStart(field));
        });
    }

    private void endField(RunStyle style) {
        separateField();
        boolean isDisplayed = fields.isInField() && !fields.isInInstruction();
        addText(decodeText(fields.endField(), ""), style);
        if (isDisplayed) {
            inlines.add(new Inline.FieldEnd());
        }
    }

    private void readNoteReference(Element reference, RunStyle style) {
        var note = new NoteId(reference.name().equals("endnoteReference"), reference.getAttribute("id"));
        if (!story.isInNote() && addInline(new Inline.NoteReference(note, style.format()), style)) {
            context.chargeNode(note.id().length());
            context.sections().addNote(note, reference.isAttributeOn("customMarkFollows"));
        }
    }

    private void readDrawing(Element drawing, RunStyle style, Tracking revisions) {
        int previousCount = inlines.size();
        if (style.format().hasEffect(Effect.HIDDEN)) {
            context.omissions().addOmission(Omission.HIDDEN_TEXT);
        } else if (drawing.hasDescendant("other:chart") || drawing.hasDescendant("other:relIds")) {
            context.omissions().addOmission(Omission.EMBEDDED_CONTENT);
            readShapeText(drawing, style, revisions);
        } else {
            readShapeText(drawing, style, revisions);
            int pictureCount = Math.max(Pictures.countPictures(drawing), inlines.size() == previousCount ? 1 : 0);
            if (pictureCount == 0
                    && inlines.size() == previousCount + 1
                    && inlines.get(previousCount) instanceof Inline.TextBox box) {
                Element frame = drawing.replaceAll(element -> element.name().equals("txbxContent")
                        ? Element.create("txbxContent", Map.of(), List.of())
                        : element);
                inlines.set(previousCount, new Inline.TextBox(box.blocks(), context.retainElement(frame)));
            }
            Optional<Inline.Image> picture = pictureCount == 0
                    ? Optional.empty()
                    : Pictures.readPicture(drawing, story, style.format(), getLink());
            picture.ifPresent(image -> {
                context.meter().addBytes(drawing.estimateBytes());
                addInline(image, style);
            });
            context.omissions().addOmissions(Omission.IMAGES, pictureCount - (picture.isPresent() ? 1 : 0));
        }
    }

    private @Nullable String getLink() {
        return link == null ? fields.getLink() : link;
    }

    private void readShapeText(Element shape, RunStyle style, Tracking revisions) {
        if (shape.name().equals("txbxContent")) {
            var boxStory = new Story(context, story.relationships(), story.isInNote());
            addInline(new Inline.TextBox(BlockReader.readBlocks(boxStory, revisions, shape), Element.ABSENT), style);
        } else if (shape.name().equals("other:textpath")) {
            addText(decodeText(shape.getAttribute("string"), ""), style);
        } else {
            shape.children().forEach(child -> readShapeText(child, style, revisions));
        }
    }

    private String decodeText(String text, String fontName) {
        return Symbols.decodeText(text, fontName, context.omissions());
    }

    private void addText(String text, RunStyle style) {
        if (!text.isEmpty() && !fields.tryAppendInstruction(text)) {
            context.meter().addBytes(2L * text.length());
            addInline(new Inline.Run(text, style.format(), getLink()), style);
        }
    }

    /** Returns whether Word displays {@code inline}. */
    private boolean addInline(Inline inline, RunStyle style) {
        if (fields.isInInstruction()) {
            return false;
        }
        if (style.format().hasEffect(Effect.HIDDEN)) {
            context.omissions().addOmission(Omission.HIDDEN_TEXT);
            return false;
        }
        context.chargeNode(0);
        inlines.add(inline);
        return true;
    }
}
