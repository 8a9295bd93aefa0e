package dev.lattice.protocol.content;

import static dev.lattice.protocol.content.ListDefinition.LEVEL_COUNT;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.content.ListDefinition.Level;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Labels the lines of a document in order, as Word does (ECMA-376, 17.9). The SDK's labels.ts implements the same, and both
 * pass test-vectors/layout.json.
 */
public final class ClauseCounter {
    private static final int UNUSED = Integer.MIN_VALUE;

    private final Map<String, ListDefinition> definitions = new HashMap<>();
    private final Map<String, int[]> countsById = new HashMap<>();
    /** The levels of each definition that have had an item. */
    private final IdentityHashMap<ListDefinition, boolean[]> usedLevels = new IdentityHashMap<>();

    /** Counts the next line, whose newline has {@code attributes}, and returns its label if it has one. */
    public @Nullable Label countLine(Attributes attributes) {
        String block = attributes.getString("block");
        String list = attributes.getString("list");
        int level = attributes.getInteger("indent", 0);
        // As in Word, the lines after a suggested deletion have the labels that they keep once it is accepted.
        boolean isDeleted = SuggestionMark.isDeleted(attributes);
        if (block.equals("h1") && !isDeleted) {
            countsById.remove(ListDefinition.DEFAULT.counterId());
        }
        if (!block.isEmpty() && !list.isEmpty()) {
            return labelItem(definitions.computeIfAbsent(list, ListDefinition::parseValue), level, isDeleted);
        }
        if (block.equals("bullet")) {
            var counts = new int[level + 1];
            Arrays.fill(counts, UNUSED);
            return new Label(ListDefinition.DEFAULT_BULLETS, counts);
        }
        return block.equals("ordered") ? labelItem(ListDefinition.DEFAULT, level, isDeleted) : null;
    }

    /** Returns the label of the next item of {@code list}, and counts it unless its deletion is suggested. */
    public Label labelItem(ListDefinition list, int level, boolean isDeleted) {
        return isDeleted ? peekItem(list, level) : countItem(list, level);
    }

    /** Counts the next item of {@code list}, which must be one object for all its items. */
    public Label countItem(ListDefinition list, int level) {
        return advanceCounts(list, level, getCounts(list), getUsedLevels(list));
    }

    /** Returns what {@link #countItem} would, and counts nothing. */
    private Label peekItem(ListDefinition list, int level) {
        return advanceCounts(
                list, level, getCounts(list).clone(), getUsedLevels(list).clone());
    }

    public void setNextCount(ListDefinition list, int level, int count) {
        getCounts(list)[level] = count - 1;
        getUsedLevels(list)[level] = true;
    }

    private int[] getCounts(ListDefinition list) {
        return countsById.computeIfAbsent(list.counterId(), id -> {
            var counts = new int[LEVEL_COUNT];
            Arrays.fill(counts, UNUSED);
            return counts;
        });
    }

    private boolean[] getUsedLevels(ListDefinition list) {
        return usedLevels.computeIfAbsent(list, key -> new boolean[LEVEL_COUNT]);
    }

    private static Label advanceCounts(ListDefinition list, int level, int[] counts, boolean[] isUsed) {
        for (int index = 0; index < LEVEL_COUNT; index++) {
            Level definition = list.levels().get(index);
            if (index > level) {
                counts[index] = level < definition.getRestartLevel(index) ? UNUSED : counts[index];
            } else if (counts[index] == UNUSED
                    || (index == level && !isUsed[index] && definition.hasFlag(Level.OVERRIDE))) {
                // A level that has had no item counts as having had its first.
                counts[index] = definition.start();
                isUsed[index] = true;
            } else if (index == level) {
                counts[index]++;
            }
        }
        return new Label(list, Arrays.copyOf(counts, level + 1));
    }
}
