package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.ParagraphFormat.Alignment;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.read.Numbering.ListInstance;
import dev.lattice.docx.read.Styles.Properties;
import dev.lattice.docx.read.Styles.RunStyle;
import dev.lattice.docx.read.Styles.Style;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of paragraphs and tables. */
final class BlockReader {
    private static final int MAX_COLUMN_SPAN = 63;
    private static final Pattern HEADING_STYLE = Pattern.compile("heading [1-9]");
    private static final Pattern MEASURE = Pattern.compile("(-?[0-9]{1,9}(?:\\.[0-9]{1,20})?)(|pt|in|cm|mm|pc|pi)");
    private static final Map<String, Double> TWIPS_PER_UNIT =
            Map.of("pt", 20.0, "in", 1_440.0, "cm", 567.0, "mm", 56.7, "pc", 240.0, "pi", 240.0);

    private final Story story;
    private final ReadContext context;
    private final List<Block> blocks = new ArrayList<>();
    private Set<Effect> revisions;
    /** A drop cap, or a paragraph whose mark is hidden: the next one continues its line. */
    private Block.@Nullable Paragraph openParagraph;

    /** @param revisions the effects of the tracked changes that contain the blocks */
    BlockReader(Story story, Set<Effect> revisions) {
        this.story = story;
        this.context = story.context();
        this.revisions = revisions;
    }

    static List<Block> readBlocks(Story story, Set<Effect> revisions, Element container) {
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

    void readBlock(Element element) {
        switch (element.name()) {
            case "p" -> readParagraph(element);
            case "tbl" -> readTable(element);
            case "sectPr" -> context.sections().finishSection(element);
            case "altChunk" -> context.omissions().addOmission(Omission.EMBEDDED_CONTENT);
            case "r", "m:oMath", "m:oMathPara" -> readParagraph(new Element("p", Map.of(), List.of(element), ""));
            case "sdtPr", "sdtEndPr" -> {}
            default -> {
                Set<Effect> outerRevisions = revisions;
                revisions = Revisions.enterContainer(element, revisions, context.omissions());
                element.children().forEach(this::readBlock);
                revisions = outerRevisions;
            }
        }
    }

    private void readTable(Element table) {
        openParagraph = null;
        Revisions.readMarks(table.getChild("tblPr"), revisions, context.omissions());
        List<List<Block.Cell>> rows = new ArrayList<>();
        visitDescendants(table, "tr", revisions, (row, outerRevisions) -> {
            Element rowProperties = row.getChild("trPr");
            List<Block.Cell> cells = new ArrayList<>();
            if (rowProperties.getChild("gridBefore").findInteger().orElse(0) > 0) {
                cells.add(new Block.Cell(List.of(), readSpan(rowProperties.getChild("gridBefore"))));
            }
            Set<Effect> rowRevisions = Revisions.readMarks(rowProperties, outerRevisions, context.omissions());
            visitDescendants(
                    row, "tc", rowRevisions, (cell, cellRevisions) -> cells.add(readCell(cell, cellRevisions)));
            context.chargeNode(0);
            rows.add(cells);
        });
        context.chargeNode(0);
        blocks.add(new Block.Table(rows));
    }

    private Block.Cell readCell(Element cell, Set<Effect> rowRevisions) {
        Element properties = cell.getChild("tcPr");
        var reader = new BlockReader(story, Revisions.readMarks(properties, rowRevisions, context.omissions()));
        Element merge = properties.getChild("vMerge");
        // Word neither displays nor numbers the paragraph of a cell that continues the one above it.
        if (!merge.isPresent() || merge.getValue().equals("restart") || cell.hasDescendant("t")) {
            cell.children().stream().filter(child -> child != properties).forEach(reader::readBlock);
        }
        context.chargeNode(0);
        return new Block.Cell(reader.blocks, readSpan(properties.getChild("gridSpan")));
    }

    private static int readSpan(Element span) {
        return Math.max(1, Math.min(span.findInteger().orElse(1), MAX_COLUMN_SPAN));
    }

    /** Rows and cells may be wrapped in content controls and custom XML. */
    private void visitDescendants(
            Element parent, String name, Set<Effect> outerRevisions, BiConsumer<Element, Set<Effect>> visitor) {
        for (Element child : parent.children()) {
            if (child.name().equals(name)) {
                visitor.accept(child, outerRevisions);
            } else if (!child.name().endsWith("Pr")) {
                visitDescendants(
                        child, name, Revisions.enterContainer(child, outerRevisions, context.omissions()), visitor);
            }
        }
    }

    private void readParagraph(Element paragraph) {
        Element direct = paragraph.getChild("pPr");
        Element mark = direct.getChild("rPr");
        Style style =
                context.styles().getParagraphStyle(direct.getChild("pStyle").getValue());
        Properties properties = style.paragraph().withOverrides(direct);
        Revisions.readMarks(direct, revisions, context.omissions());
        Set<Effect> markRevisions = Revisions.readMarks(mark, revisions, context.omissions());
        boolean hasHiddenMark =
                context.styles().resolveRun(style, markRevisions, mark).format().hasEffect(Effect.HIDDEN);
        ParagraphFormat format = createFormat(style, properties);

        // Word neither displays nor counts the label of a paragraph that is only a section break.
        boolean isSectionBreak = direct.getChild("sectPr").isPresent()
                && Stream.of("t", "delText", "sym", "tab", "drawing", "pict")
                        .noneMatch(name -> paragraph.children().stream()
                                .anyMatch(child -> child != direct && child.hasDescendant(name)));
        int numberId = isSectionBreak
                ? 0
                : properties.getProperty("numId").findInteger().orElse(0);
        ListInstance list = context.numbering().findList(numberId).orElse(null);
        int level = list == null ? 0 : findLevel(list, style, direct, properties);
        ListLabel label = list == null ? null : createLabel(list, level, style, mark, markRevisions);
        story.fields().startParagraph(list, level, format.outlineLevel());
        List<Inline> inlines = new InlineReader(story, style).readInlines(paragraph, revisions);
        if (properties.getProperty("pageBreakBefore").isOn()) {
            inlines.add(0, new Inline.PageBreak());
        }
        context.chargeNode(label == null ? 0 : label.text().length());
        boolean isDropCap =
                List.of("drop", "margin").contains(direct.getChild("framePr").getAttribute("dropCap"));
        addParagraph(
                new Block.Paragraph(format, label, inlines),
                hasHiddenMark || isDropCap || story.fields().isInInstruction());
        if (direct.getChild("sectPr").isPresent()) {
            context.sections().finishSection(direct.getChild("sectPr"));
        }
    }

    private void addParagraph(Block.Paragraph paragraph, boolean continuesLine) {
        if (continuesLine && paragraph.inlines().isEmpty()) {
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

    /** A style's level is the one that names the style. */
    private static int findLevel(ListInstance list, Style style, Element direct, Properties properties) {
        int level = properties.getProperty("ilvl").findInteger().orElse(0);
        if (!direct.getChild("numPr").getChild("ilvl").isPresent()) {
            level = list.findLevelOfStyle(style.numberedStyleIds(), level);
        }
        return Math.max(0, Math.min(level, DocxFormat.LEVEL_COUNT - 1));
    }

    private @Nullable ListLabel createLabel(
            ListInstance list, int index, Style style, Element mark, Set<Effect> markRevisions) {
        Numbering.Level level = list.levels().get(index);
        RunStyle labelStyle = context.styles()
                .resolveRun(style, markRevisions, mark, level.definition().getChild("rPr"));
        // The items after a tracked deletion have the numbers that they keep once it is accepted.
        ListInstance counted = markRevisions.contains(Effect.DELETED) ? list.createCopy() : list;
        counted.countItem(index);
        boolean isBullet = level.format().equals("bullet");
        // An unknown symbol is no loss in a bullet.
        Omissions omissions = isBullet ? new Omissions() : context.omissions();
        String text = Symbols.decodeText(
                counted.formatLabel(index, labelStyle.language(), omissions), labelStyle.fontName(), omissions);
        String separator = switch (level.definition().getChild("suff").getValue()) {
            case "nothing" -> "";
            case "space" -> " ";
            default -> "\t";
        };
        boolean isHidden = context.styles()
                .resolveRun(style, Set.of(), level.definition().getChild("rPr"))
                .format()
                .hasEffect(Effect.HIDDEN);
        return text.isBlank() || isHidden
                ? null
                : new ListLabel(list.listId(), index, isBullet, text, separator, labelStyle.format());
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
        int indentTwips = parseTwips(left.attributes().getOrDefault("start", left.getAttribute("left")))
                - parseTwips(properties.getProperty("hanging").getAttribute("hanging"));
        int styleLevel = HEADING_STYLE.matcher(style.name()).matches()
                ? style.name().charAt(style.name().length() - 1) - '1'
                : -1;
        int outlineLevel = properties.getProperty("outlineLvl").findInteger().orElse(styleLevel);
        boolean isBodyText = outlineLevel < 0 || outlineLevel > ParagraphFormat.BODY_LEVEL;
        return new ParagraphFormat(
                style.name(), isBodyText ? ParagraphFormat.BODY_LEVEL : outlineLevel, alignment, indentTwips);
    }

    private static int parseTwips(String measure) {
        Matcher matcher = MEASURE.matcher(measure);
        return matcher.matches()
                ? (int) (Double.parseDouble(matcher.group(1)) * TWIPS_PER_UNIT.getOrDefault(matcher.group(2), 1.0))
                : 0;
    }
}
