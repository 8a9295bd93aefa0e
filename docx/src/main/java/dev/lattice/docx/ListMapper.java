package dev.lattice.docx;

import dev.lattice.docx.LineFlattener.FlatLine;
import dev.lattice.docx.model.ListLabel;
import dev.lattice.docx.model.ParagraphFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.protocol.content.ClauseCounter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses the {@code block} of each line. A list becomes numbered clauses only if Lattice then shows every one of its labels
 * exactly as Word does. A list that was renumbered in part would have duplicate labels after the first insertion.
 */
final class ListMapper {
    /** A list that becomes text changes the numbers of the others, so they are checked again. */
    private static final int MAX_PASS_COUNT = 8;

    private static final int MAX_HEADING_LENGTH = 120;
    private static final int HEADING_LEVEL_COUNT = 6;
    /** Letters, digits, check boxes and check marks. Any other symbol, like Word's letter "o", is only a bullet. */
    private static final Pattern MEANINGFUL_CHARACTER = Pattern.compile("[\\p{L}\\p{N}☐☑☒❑❒□✓✔✗✘§]");

    private final Set<Integer> literalListIds;
    private boolean areAllLiteral;

    ListMapper(List<FlatLine> lines, Set<Integer> initialLiteralListIds) {
        literalListIds = new HashSet<>(initialLiteralListIds);
        literalListIds.addAll(findMismatchedLists(lines, ListLabel::listId));
        for (int passCount = 1;
                !areAllLiteral && literalListIds.addAll(findMismatchedLists(lines, label -> 0));
                passCount++) {
            areAllLiteral = passCount == MAX_PASS_COUNT;
        }
    }

    /** @param getCounterId separates the lists in the first pass, so that one cannot disqualify another */
    private Set<Integer> findMismatchedLists(List<FlatLine> lines, ToIntFunction<ListLabel> getCounterId) {
        Set<Integer> listIds = new HashSet<>();
        Map<Integer, ClauseCounter> counters = new HashMap<>();
        for (FlatLine line : lines) {
            String block = getBlock(line);
            ListLabel label = line.label();
            if (block.equals("h1")) {
                counters = new HashMap<>();
            } else if (label != null && block.equals("ordered")) {
                ClauseCounter counter =
                        counters.computeIfAbsent(getCounterId.applyAsInt(label), id -> new ClauseCounter());
                if (!counter.createMarker(block, label.level()).equals(label.text()) || isMarkedUp(label)) {
                    listIds.add(label.listId());
                }
            }
        }
        return listIds;
    }

    private static boolean isMarkedUp(ListLabel label) {
        boolean changesCase = label.format().hasEffect(Effect.CAPITALS)
                && label.text().chars().anyMatch(Character::isLowerCase);
        return changesCase || Stream.of(Effect.DELETED, Effect.STRIKE).anyMatch(label.format()::hasEffect);
    }

    static boolean isPlainBullet(ListLabel label) {
        return label.text().equals("o")
                || !MEANINGFUL_CHARACTER.matcher(label.text()).find();
    }

    /** Returns the value of the attribute, or the empty string. Unless it is a list item's, the line's label must become text. */
    String getBlock(FlatLine line) {
        ListLabel label = line.label();
        if (label != null && label.isBullet() && isPlainBullet(label)) {
            return "bullet";
        }
        if (label != null && !label.isBullet() && !areAllLiteral && !literalListIds.contains(label.listId())) {
            return "ordered";
        }
        ParagraphFormat format = line.format();
        if (List.of("quote", "intense quote", "quotations", "block text").contains(format.styleName())) {
            return "quote";
        }
        int level = format.styleName().equals("title") ? 0 : format.outlineLevel();
        boolean isPlainHeading = label == null && format.styleName().startsWith("heading ");
        return level < HEADING_LEVEL_COUNT && (isPlainHeading || isCaption(line)) ? "h" + (level + 1) : "";
    }

    /** Contracts also use heading styles to number whole clauses. */
    private static boolean isCaption(FlatLine line) {
        if (line.runs().stream().mapToLong(run -> run.text().length()).sum() > MAX_HEADING_LENGTH) {
            return false;
        }
        boolean isBold = line.runs().stream()
                .allMatch(run -> run.text().isBlank() || run.format().hasEffect(Effect.BOLD));
        return isBold
                || line.runs().stream().noneMatch(run -> run.text().chars().anyMatch(unit -> ".;:".indexOf(unit) >= 0));
    }
}
