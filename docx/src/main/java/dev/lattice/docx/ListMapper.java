package dev.lattice.docx;

import dev.lattice.docx.model.Block;
import dev.lattice.docx.model.Inline;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.content.ClauseCounter;
import dev.lattice.protocol.content.Label;
import dev.lattice.protocol.content.ListDefinition;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;

/**
 * Sets the {@code block}, {@code list}, {@code indent} and {@code align} of each line. Hidden paragraphs and LISTNUM fields
 * count in Word, and are not lines. The labels of a list that has them become text, all of them: a list that was renumbered in
 * part would have duplicate labels after the first insertion.
 */
final class ListMapper {
    private static final int MAX_HEADING_LENGTH = 120;
    private static final int HEADING_LEVEL_COUNT = 6;

    private ListMapper() {}

    static void mapLines(List<DraftLine> lines, Omissions omissions) {
        Set<String> literalCounterIds = new HashSet<>();
        var listAttributes = new IdentityHashMap<ListDefinition, Attributes>();
        var counter = new ClauseCounter();
        for (DraftLine line : lines) {
            ListLabel source = line.paragraph.label();
            if (source != null) {
                Label label = source.label();
                ListDefinition list = label.getList();
                if (listAttributes
                                .computeIfAbsent(list, ListMapper::createListAttribute)
                                .isEmpty()
                        || !counter.labelItem(
                                        list,
                                        label.getLevelIndex(),
                                        line.paragraph.tracking().isDeleted())
                                .getText()
                                .equals(label.getText())) {
                    literalCounterIds.add(list.counterId());
                }
            }
        }
        Function<ListDefinition, Attributes> mapList = list -> literalCounterIds.contains(list.counterId())
                ? Attributes.NONE
                : listAttributes.computeIfAbsent(list, ListMapper::createListAttribute);
        for (DraftLine line : lines) {
            Attributes attributes = mapParagraph(line.paragraph, mapList);
            var change = line.paragraph.change();
            if (change != null) {
                attributes = SuggestionMapper.addFormatMark(
                        attributes, mapParagraph(change.previous(), mapList), change.author());
                omissions.addOmissions(Omission.TRACKED_FORMATS, attributes.hasSuggestion() ? 0 : 1);
            }
            line.attributes = SuggestionMapper.addMarks(line.attributes.withAll(attributes), line.paragraph.tracking());
        }
    }

    /** @param mapList returns no attribute for a list whose labels become text */
    private static Attributes mapParagraph(Block.Paragraph paragraph, Function<ListDefinition, Attributes> mapList) {
        ListLabel label = paragraph.label();
        ParagraphFormat format = paragraph.format();
        String block = findStyleBlock(paragraph);
        Attributes attributes =
                label == null ? Attributes.NONE : mapList.apply(label.label().getList());
        if (label != null && !attributes.isEmpty()) {
            if (label.label().getLevel().isBullet()) {
                block = "bullet";
            } else if (!block.startsWith("h")) {
                block = "ordered";
            }
        }
        int indent = label != null
                ? label.label().getLevelIndex()
                : Math.round((float) format.indentTwips() / DocxFormat.INDENT_TWIPS);
        if (!block.isEmpty()) {
            attributes = attributes.with("block", block);
        }
        if (indent > 0) {
            attributes = attributes.with("indent", Math.min(indent, ListDefinition.LEVEL_COUNT - 1));
        }
        return format.alignment() == ParagraphFormat.Alignment.DEFAULT
                ? attributes
                : attributes.with("align", format.alignment().name().toLowerCase(Locale.ROOT));
    }

    private static Attributes createListAttribute(ListDefinition list) {
        String value = list.formatValue();
        return Schema.isValidAttribute("list", value) ? Attributes.of("list", value) : Attributes.NONE;
    }

    /** Returns a heading, {@code quote} or the empty string. */
    private static String findStyleBlock(Block.Paragraph paragraph) {
        ParagraphFormat format = paragraph.format();
        if (List.of("quote", "intense quote", "quotations", "block text").contains(format.styleName())) {
            return "quote";
        }
        int level = format.styleName().equals("title") ? 0 : format.outlineLevel();
        boolean isPlainHeading = paragraph.label() == null && format.styleName().startsWith("heading ");
        return level < HEADING_LEVEL_COUNT && (isPlainHeading || isCaption(paragraph)) ? "h" + (level + 1) : "";
    }

    /** Contracts also use heading styles to number whole clauses. */
    private static boolean isCaption(Block.Paragraph paragraph) {
        List<Inline.Run> runs = paragraph.inlines().stream()
                .filter(Inline.Run.class::isInstance)
                .map(Inline.Run.class::cast)
                .toList();
        if (runs.stream().mapToLong(run -> run.text().length()).sum() > MAX_HEADING_LENGTH) {
            return false;
        }
        boolean isBold = runs.stream()
                .allMatch(run -> run.text().isBlank() || run.format().hasEffect(Effect.BOLD));
        return isBold || runs.stream().noneMatch(run -> run.text().chars().anyMatch(unit -> ".;:".indexOf(unit) >= 0));
    }
}
