package dev.lattice.docx;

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

/**
 * Sets the {@code block}, {@code list}, {@code indent} and {@code align} of each line. Hidden paragraphs and LISTNUM fields
 * count in Word, and are not lines. The labels of a list that has them become text, all of them: a list that was renumbered in
 * part would have duplicate labels after the first insertion.
 */
final class ListMapper {
    private static final int MAX_HEADING_LENGTH = 120;
    private static final int HEADING_LEVEL_COUNT = 6;

    private ListMapper() {}

    static void mapLines(List<DraftLine> lines) {
        Set<String> literalCounterIds = new HashSet<>();
        var listAttributes = new IdentityHashMap<ListDefinition, Attributes>();
        var counter = new ClauseCounter();
        for (DraftLine line : lines) {
            ListLabel source = line.paragraph.label();
            if (source != null && isCounted(source)) {
                Label label = source.label();
                ListDefinition list = label.getList();
                if (listAttributes
                                .computeIfAbsent(list, ListMapper::createListAttribute)
                                .isEmpty()
                        || !counter.countItem(list, label.getLevelIndex())
                                .getText()
                                .equals(label.getText())) {
                    literalCounterIds.add(list.counterId());
                }
            }
        }
        for (DraftLine line : lines) {
            ListLabel label = line.paragraph.label();
            ParagraphFormat format = line.paragraph.format();
            String block = findStyleBlock(line);
            if (label != null
                    && isCounted(label)
                    && !literalCounterIds.contains(label.label().getList().counterId())) {
                line.attributes = line.attributes.withAll(
                        listAttributes.getOrDefault(label.label().getList(), Attributes.NONE));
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
                line.attributes = line.attributes.with("block", block);
            }
            if (indent > 0) {
                line.attributes = line.attributes.with("indent", Math.min(indent, ListDefinition.LEVEL_COUNT - 1));
            }
            if (format.alignment() != ParagraphFormat.Alignment.DEFAULT) {
                line.attributes =
                        line.attributes.with("align", format.alignment().name().toLowerCase(Locale.ROOT));
            }
        }
    }

    /** The label of a paragraph whose deletion is tracked becomes struck text, and the list is counted without it. */
    private static boolean isCounted(ListLabel label) {
        return !label.format().hasEffect(Effect.DELETED);
    }

    private static Attributes createListAttribute(ListDefinition list) {
        String value = list.formatValue();
        return Schema.isValidAttribute("list", value) ? Attributes.of("list", value) : Attributes.NONE;
    }

    /** Returns a heading, {@code quote} or the empty string. */
    private static String findStyleBlock(DraftLine line) {
        ParagraphFormat format = line.paragraph.format();
        if (List.of("quote", "intense quote", "quotations", "block text").contains(format.styleName())) {
            return "quote";
        }
        int level = format.styleName().equals("title") ? 0 : format.outlineLevel();
        boolean isPlainHeading =
                line.paragraph.label() == null && format.styleName().startsWith("heading ");
        return level < HEADING_LEVEL_COUNT && (isPlainHeading || isCaption(line)) ? "h" + (level + 1) : "";
    }

    /** Contracts also use heading styles to number whole clauses. */
    private static boolean isCaption(DraftLine line) {
        List<Inline.Run> runs = line.paragraph.inlines().stream()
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
