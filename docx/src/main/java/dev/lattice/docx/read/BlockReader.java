package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.Omission;
import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.ParagraphFormat.Alignment;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.read.Numbering.ListInstance;
import dev.lattice.docx.read.Styles.Properties;
import dev.lattice.docx.read.Styles.RunStyle;
import dev.lattice.docx.read.Styles.Style;
import dev.lattice.docx.xml.Element;
import dev.lattice.protocol.content.ClauseCounter;
import dev.lattice.protocol.content.Label;
import dev.lattice.protocol.content.Layout;
import dev.lattice.protocol.content.ListDefinition;
import dev.lattice.protocol.content.NumberFormats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of paragraphs and tables. */
final class BlockReader {
    private static final int MAX_COLUMN_SPAN = 63;

    private final Story story;
    private final ReadContext context;
    private final List<Block> blocks = new ArrayList<>();
    private Tracking revisions;
    private Element lastSection = Element.ABSENT;
    /** A drop cap, or a paragraph whose mark is hidden: the next one continues its line. */
    private Block.@Nullable Paragraph openParagraph;

    /** @param revisions the tracked changes that contain the blocks */
    BlockReader(Story story, Tracking revisions) {
        this.story = story;
        this.context = story.context();
        this.revisions = revisions;
    }

    static List<Block> readBlocks(Story story, Tracking revisions, Element container) {
        var reader = new BlockReader(story, revisions);
        container.children().forEach(reader::readBlock);
        return reader.finishBlocks();
    }

    List<Block> finishBlocks() {
        // The rest of the story would be taken for an instruction, and lost.
        if (story.fields().isInInstruction()) {
            throw DocxException.createDamaged("a field has no end");
        }
        return blocks;
    }

    /** Returns the properties of the body's last section, or an absent element. */
    Element getLastSection() {
        return lastSection;
    }

    void readBlock(Element element) {
        switch (element.name()) {
            case "p" -> readParagraph(element);
            case "tbl" -> readTable(element);
            case "sectPr" -> lastSection = context.retainElement(element);
            case "bookmarkStart", "bookmarkEnd" ->
                story.pendingMarkers().add(InlineReader.readBookmark(element, context));
            case "commentRangeStart", "commentRangeEnd" ->
                story.pendingMarkers().add(InlineReader.readCommentMarker(element, context));
            case "altChunk" -> context.omissions().addOmission(Omission.EMBEDDED_CONTENT);
            case "r", "m:oMath", "m:oMathPara" -> readParagraph(Element.create("p", Map.of(), List.of(element)));
            case "sdtPr", "sdtEndPr" -> {}
            default -> {
                Tracking outerRevisions = revisions;
                revisions = Revisions.enterContainer(element, revisions, context.omissions());
                element.children().forEach(this::readBlock);
                revisions = outerRevisions;
            }
        }
    }

    private void readTable(Element table) {
        openParagraph = null;
        Revisions.readMarks(table.getChild("tblPr"), revisions, context.omissions());
        List<Block.Row> rows = new ArrayList<>();
        visitDescendants(table, "tr", revisions, (row, outerRevisions) -> {
            Element properties = row.getChild("trPr");
            List<Block.Cell> cells = new ArrayList<>();
            Tracking rowRevisions = Revisions.readMarks(properties, outerRevisions, context.omissions());
            visitDescendants(
                    row, "tc", rowRevisions, (cell, cellRevisions) -> cells.add(readCell(cell, cellRevisions)));
            context.chargeNode(0);
            rows.add(new Block.Row(
                    retainProperties(properties, "gridBefore", "gridAfter", "wBefore", "wAfter"),
                    readSpan(properties.getChild("gridBefore"), 0),
                    cells));
        });
        List<Integer> widths = table.getChild("tblGrid").getChildren("gridCol").stream()
                .limit(Layout.MAX_COLUMN_COUNT)
                .map(column -> Measures.parseTwips(column.getAttribute("w")))
                .toList();
        context.chargeNode(widths.size() * Integer.BYTES);
        blocks.add(new Block.Table(retainProperties(table.getChild("tblPr")), widths, rows));
    }

    private Block.Cell readCell(Element cell, Tracking rowRevisions) {
        Element properties = cell.getChild("tcPr");
        var reader = new BlockReader(story, Revisions.readMarks(properties, rowRevisions, context.omissions()));
        String merged = "";
        if (isContinuation(properties.getChild("hMerge")) || isContinuation(properties.getChild("vMerge"))) {
            merged = isContinuation(properties.getChild("hMerge")) ? "left" : "up";
        }
        // Word neither displays nor numbers the paragraph of a cell that continues another.
        if (merged.isEmpty() || cell.hasDescendant("t")) {
            cell.children().stream().filter(child -> child != properties).forEach(reader::readBlock);
        }
        context.chargeNode(0);
        return new Block.Cell(
                retainProperties(properties, "hMerge", "vMerge"),
                reader.blocks,
                readSpan(properties.getChild("gridSpan"), 1),
                merged);
    }

    private static boolean isContinuation(Element merge) {
        return merge.isPresent() && !merge.getValue().equals("restart");
    }

    private Element retainProperties(Element properties, String... removedNames) {
        return context.retainElement(Revisions.removeMarks(properties)
                .removeChildren(property -> List.of(removedNames).contains(property.name())));
    }

    private static int readSpan(Element span, int minSpan) {
        return Math.max(minSpan, Math.min(span.findInteger().orElse(0), MAX_COLUMN_SPAN));
    }

    /** Rows and cells may be wrapped in content controls and custom XML. */
    private void visitDescendants(
            Element parent, String name, Tracking outerRevisions, BiConsumer<Element, Tracking> visitor) {
        for (Element child : parent.children()) {
            if (child.name().equals(name)) {
                visitor.accept(child, outerRevisions);
            } else if (child.name().startsWith("bookmark") || child.name().startsWith("commentRange")) {
                readBlock(child);
            } else if (!child.name().endsWith("Pr")) {
                visitDescendants(
                        child, name, Revisions.enterContainer(child, outerRevisions, context.omissions()), visitor);
            }
        }
    }

    private void readParagraph(Element paragraph) {
        Element direct = paragraph.mergeProperties("pPr");
        if (direct.getChild("pStyle").isPresent()) {
            context.file().requirePart("styles");
        }
        Element mark = direct.getChild("rPr");
        Style style =
                context.styles().getParagraphStyle(direct.getChild("pStyle").getValue());
        Properties properties = style.resolveParagraph(direct);
        Tracking markRevisions = Revisions.readMarks(mark, revisions, context.omissions());
        boolean hasHiddenMark =
                context.styles().resolveRun(style, markRevisions, mark).format().hasEffect(Effect.HIDDEN);
        ParagraphFormat format = createFormat(style, properties);

        // Word neither displays nor counts the label of a paragraph that is only a section break.
        boolean isSectionBreak = direct.getChild("sectPr").isPresent()
                && Stream.of("t", "delText", "sym", "tab", "drawing", "pict")
                        .noneMatch(name -> paragraph.children().stream()
                                .anyMatch(child -> !child.name().equals("pPr") && child.hasDescendant(name)));
        int numberId = isSectionBreak
                ? 0
                : properties.getProperty("numId").findInteger().orElse(0);
        if (numberId != 0) {
            context.file().requirePart("numbering");
        }
        ListInstance list = context.numbering().findList(numberId).orElse(null);
        int level = list == null ? 0 : findLevel(list, style, direct, properties);
        ListLabel label = list == null ? null : createLabel(list, level, style, mark, markRevisions);
        story.fields().startParagraph(list == null ? null : list.definition(), level, format.outlineLevel());
        List<Inline> inlines = new InlineReader(story, style).readInlines(paragraph, revisions);
        inlines.addAll(0, story.pendingMarkers());
        story.pendingMarkers().clear();
        context.chargeNode(label == null ? 0 : label.label().getText().length());
        boolean isDropCap =
                List.of("drop", "margin").contains(direct.getChild("framePr").getAttribute("dropCap"));
        addParagraph(
                new Block.Paragraph(
                        format,
                        label,
                        inlines,
                        retainParagraphProperties(direct, isDropCap),
                        markRevisions,
                        readFormatChange(direct, inlines)),
                hasHiddenMark || isDropCap || story.fields().isInInstruction());
        if (direct.getChild("sectPr").isPresent()) {
            blocks.add(new Block.SectionEnd(
                    context.retainElement(context.sections().finishSection(direct.getChild("sectPr")))));
        }
    }

    /** Returns the paragraph that {@code direct} had before its tracked change. Its label has no real count. */
    private Tracking.@Nullable FormatChange<Block.Paragraph> readFormatChange(Element direct, List<Inline> inlines) {
        Element change = direct.getChild("pPrChange");
        if (!change.isPresent()) {
            return null;
        }
        Element previous = change.getChild("pPr");
        Style style =
                context.styles().getParagraphStyle(previous.getChild("pStyle").getValue());
        Properties properties = style.resolveParagraph(previous);
        ListLabel label = context.numbering()
                .findList(properties.getProperty("numId").findInteger().orElse(0))
                .map(list -> new ListLabel(
                        new ClauseCounter().countItem(list.definition(), findLevel(list, style, previous, properties)),
                        RunFormat.PLAIN))
                .orElse(null);
        context.chargeNode(0);
        return new Tracking.FormatChange<>(
                Revisions.readAuthor(change),
                new Block.Paragraph(
                        createFormat(style, properties),
                        label,
                        inlines,
                        retainParagraphProperties(previous, false),
                        Tracking.NONE,
                        null));
    }

    /** A hidden mark or a drop cap joins two paragraphs, which are then one. */
    private Element retainParagraphProperties(Element direct, boolean isDropCap) {
        Element properties = direct.replaceAll(element -> Revisions.removeMarks(element)
                .removeChildren(
                        child -> child.name().equals("vanish") || child.name().equals("specVanish")));
        return retainProperties(properties, "sectPr", isDropCap ? "framePr" : "");
    }

    private void addParagraph(Block.Paragraph paragraph, boolean continuesLine) {
        if (continuesLine && paragraph.inlines().stream().allMatch(BlockReader::isMarker)) {
            story.pendingMarkers().addAll(paragraph.inlines());
            return;
        }
        if (openParagraph != null && paragraph.label() == null) {
            openParagraph.inlines().addAll(paragraph.inlines());
        } else {
            blocks.add(paragraph);
            openParagraph = paragraph;
        }
        if (!continuesLine) {
            openParagraph = null;
        }
    }

    private static boolean isMarker(Inline inline) {
        return inline instanceof Inline.BookmarkStart
                || inline instanceof Inline.BookmarkEnd
                || inline instanceof Inline.CommentMarker
                || inline instanceof Inline.FieldEnd;
    }

    /** A style's level is the one that names the style. */
    private static int findLevel(ListInstance list, Style style, Element direct, Properties properties) {
        int level = properties.getProperty("ilvl").findInteger().orElse(0);
        if (!direct.getChild("numPr").getChild("ilvl").isPresent()) {
            level = list.findLevelOfStyle(style.numberedStyleIds(), level);
        }
        return Math.max(0, Math.min(level, ListDefinition.LEVEL_COUNT - 1));
    }

    private ListLabel createLabel(ListInstance list, int index, Style style, Element mark, Tracking markRevisions) {
        RunStyle labelStyle = context.styles()
                .resolveRun(style, markRevisions, mark, list.levels().get(index).getChild("rPr"));
        Label label = context.counter().labelItem(list.definition(), index, markRevisions.isDeleted());
        ListDefinition.Level level = label.getLevel();
        if (level.hasFlag(ListDefinition.Level.DECIMAL)
                || !NumberFormats.isSupported(label.getCount(), level.format())) {
            context.omissions().addOmission(Omission.APPROXIMATE_NUMBERS);
        }
        return new ListLabel(label, labelStyle.format());
    }

    private static ParagraphFormat createFormat(Style style, Properties properties) {
        boolean isRightToLeft = properties.getProperty("bidi").isOn();
        // "left" and "right" mean the start and the end of a line.
        Alignment alignment = switch (properties.getProperty("jc").getValue()) {
            case "center" -> Alignment.CENTER;
            case "both", "distribute", "lowKashida", "mediumKashida", "highKashida", "thaiDistribute" ->
                Alignment.JUSTIFY;
            case "left", "start" -> isRightToLeft ? Alignment.RIGHT : Alignment.DEFAULT;
            case "right", "end" -> isRightToLeft ? Alignment.DEFAULT : Alignment.RIGHT;
            default -> Alignment.DEFAULT;
        };
        Element left = properties.getProperty("left");
        int indentTwips = Measures.parseTwips(left.attributes().getOrDefault("start", left.getAttribute("left")))
                - Measures.parseTwips(properties.getProperty("hanging").getAttribute("hanging"));
        int outlineLevel = style.findOutlineLevel(properties);
        boolean isBodyText = outlineLevel < 0 || outlineLevel > ParagraphFormat.BODY_LEVEL;
        return new ParagraphFormat(
                style.name(), isBodyText ? ParagraphFormat.BODY_LEVEL : outlineLevel, alignment, indentTwips);
    }
}
