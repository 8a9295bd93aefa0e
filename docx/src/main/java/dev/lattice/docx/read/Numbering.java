package dev.lattice.docx.read;

import static dev.lattice.docx.DocxFormat.LEVEL_COUNT;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.Omissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts list items as Word does (ECMA-376, 17.9). All concrete definitions ({@code num}) of one abstract definition share its
 * counters. One with a {@code startOverride} restarts that level when it is first used there.
 */
final class Numbering {
    private static final Pattern PLACEHOLDER = Pattern.compile("%([1-9])");
    private static final int MAX_PATTERN_LENGTH = 1_000;
    private static final int UNUSED = Integer.MIN_VALUE;

    /** @param restartLevel the level restarts after an item of a level below this index */
    record Level(String format, String pattern, int start, int restartLevel, boolean isLegal, Element definition) {
        static Level readLevel(Element level, int index) {
            String pattern = level.getChild("lvlText").getValue();
            DocxException.requireAtMost("labelLength", pattern.length(), MAX_PATTERN_LENGTH);
            DocxException.requireAtMost(
                    "levelPropertyCount", Styles.countProperties(level), DocxFormat.MAX_NESTING_DEPTH);
            return new Level(
                    NumberFormats.readFormat(level.getChild("numFmt"), "decimal"),
                    pattern,
                    level.getChild("start").findInteger().orElse(0),
                    level.getChild("lvlRestart").findInteger().orElse(index),
                    level.getChild("isLgl").isOn(),
                    level);
        }

        Level withStart(int newStart) {
            return new Level(format, pattern, newStart, restartLevel, isLegal, definition);
        }
    }

    /** A concrete definition, with the counters that it shares. */
    record ListInstance(int listId, List<Level> levels, int[] counters, boolean[] pendingRestarts) {
        /** Returns a copy whose items do not advance this list. */
        ListInstance createCopy() {
            return new ListInstance(listId, levels, counters.clone(), pendingRestarts.clone());
        }

        int findLevelOfStyle(List<String> styleIds, int defaultLevel) {
            for (String styleId : styleIds) {
                for (int index = 0; index < LEVEL_COUNT; index++) {
                    if (levels.get(index)
                            .definition
                            .getChild("pStyle")
                            .getValue()
                            .equals(styleId)) {
                        return index;
                    }
                }
            }
            return defaultLevel;
        }

        void countItem(int index) {
            // A level that has had no item counts as having had its first.
            for (int outer = 0; outer < index; outer++) {
                if (counters[outer] == UNUSED) {
                    counters[outer] = levels.get(outer).start;
                    pendingRestarts[outer] = false;
                }
            }
            counters[index] =
                    counters[index] == UNUSED || pendingRestarts[index] ? levels.get(index).start : counters[index] + 1;
            pendingRestarts[index] = false;
            for (int inner = index + 1; inner < LEVEL_COUNT; inner++) {
                if (index < levels.get(inner).restartLevel) {
                    counters[inner] = UNUSED;
                }
            }
        }

        /** Returns the label of the latest item of the level at {@code index}. */
        String formatLabel(int index, String language, Omissions omissions) {
            Level level = levels.get(index);
            return PLACEHOLDER.matcher(level.pattern).replaceAll(placeholder -> {
                int source = Integer.parseInt(placeholder.group(1)) - 1;
                String format = levels.get(source).format;
                boolean becomesDecimal = level.isLegal && !format.equals("decimalZero") && !format.equals("none");
                return source > index
                        ? ""
                        : Matcher.quoteReplacement(NumberFormats.formatCount(
                                counters[source], becomesDecimal ? "decimal" : format, language, omissions));
            });
        }
    }

    private final Map<Integer, ListInstance> instances = new HashMap<>();
    private final Map<String, ListInstance> namedLists = new HashMap<>();

    Numbering(Element root, Styles styles) {
        addBuiltInLists();
        Map<Integer, ListInstance> abstractLists = new HashMap<>();
        Map<Integer, String> linkedStyleIds = new HashMap<>();
        for (Element definition : root.getChildren("abstractNum")) {
            int id = definition.findInteger("abstractNumId").orElse(-1);
            ListInstance list = createList(id, readLevels(definition));
            abstractLists.put(id, list);
            linkedStyleIds.put(id, definition.getChild("numStyleLink").getValue());
            if (definition.getChild("name").isPresent()) {
                namedLists.put(definition.getChild("name").getValue().toLowerCase(Locale.ROOT), list);
            }
        }
        Map<Integer, Integer> abstractIds = new HashMap<>();
        for (Element number : root.getChildren("num")) {
            abstractIds.put(
                    number.findInteger("numId").orElse(0),
                    number.getChild("abstractNumId").findInteger().orElse(-1));
        }
        for (Element number : root.getChildren("num")) {
            int abstractId = number.getChild("abstractNumId").findInteger().orElse(-1);
            // A definition that links to a list style has no levels: they are those of that style's list.
            Element linkedNumber = styles.getStyle(linkedStyleIds.getOrDefault(abstractId, ""))
                    .paragraph()
                    .getProperty("numId");
            ListInstance list = abstractLists.get(
                    abstractIds.getOrDefault(linkedNumber.findInteger().orElse(-1), abstractId));
            if (list != null) {
                instances.put(number.findInteger("numId").orElse(0), applyOverrides(list, number));
            }
        }
        instances.remove(0);
    }

    Optional<ListInstance> findList(int numberId) {
        return Optional.ofNullable(instances.get(numberId));
    }

    /** Returns the list that a LISTNUM field names. */
    Optional<ListInstance> findNamedList(String name) {
        return Optional.ofNullable(namedLists.get(name.toLowerCase(Locale.ROOT)));
    }

    private void addBuiltInLists() {
        addBuiltInList("numberdefault", "1) a) i) (1) (a) (i) 1. a. i.");
        addBuiltInList("outlinedefault", "I. A. 1. a) (1) (a) (i) (a) (i)");
        addBuiltInList("autonum", "1. 1. 1. 1. 1. 1. 1. 1. 1.");
        List<Level> levels = new ArrayList<>();
        for (int index = 0; index < LEVEL_COUNT; index++) {
            String pattern = (index == 0 ? "" : levels.get(index - 1).pattern) + "%" + (index + 1) + ".";
            levels.add(new Level("decimal", pattern, 1, index, false, Element.ABSENT));
        }
        namedLists.put("legaldefault", createList(-1, levels));
    }

    private void addBuiltInList(String name, String firstLabels) {
        Map<String, String> formats =
                Map.of("1", "decimal", "a", "lowerLetter", "A", "upperLetter", "i", "lowerRoman", "I", "upperRoman");
        List<Level> levels = new ArrayList<>();
        for (String label : firstLabels.split(" ")) {
            String symbol = label.replaceAll("\\W", "");
            String pattern = label.replace(symbol, "%" + (levels.size() + 1));
            levels.add(new Level(
                    formats.getOrDefault(symbol, "decimal"), pattern, 1, levels.size(), false, Element.ABSENT));
        }
        namedLists.put(name, createList(-1, levels));
    }

    private static ListInstance createList(int listId, List<Level> levels) {
        var counters = new int[LEVEL_COUNT];
        Arrays.fill(counters, UNUSED);
        return new ListInstance(listId, levels, counters, new boolean[LEVEL_COUNT]);
    }

    private static List<Level> readLevels(Element definition) {
        List<Level> levels = new ArrayList<>(Collections.nCopies(LEVEL_COUNT, Level.readLevel(Element.ABSENT, 0)));
        for (Element level : definition.getChildren("lvl")) {
            int index = level.findInteger("ilvl").orElse(-1);
            if (index >= 0 && index < LEVEL_COUNT) {
                levels.set(index, Level.readLevel(level, index));
            }
        }
        return levels;
    }

    private static ListInstance applyOverrides(ListInstance list, Element number) {
        List<Level> levels = new ArrayList<>(list.levels);
        var pendingRestarts = new boolean[LEVEL_COUNT];
        for (Element override : number.getChildren("lvlOverride")) {
            int index = override.findInteger("ilvl").orElse(-1);
            if (index < 0 || index >= LEVEL_COUNT) {
                continue;
            }
            if (override.getChild("lvl").isPresent()) {
                levels.set(index, Level.readLevel(override.getChild("lvl"), index));
            }
            override.getChild("startOverride").findInteger().ifPresent(start -> {
                levels.set(index, levels.get(index).withStart(start));
                pendingRestarts[index] = true;
            });
        }
        return new ListInstance(list.listId, levels, list.counters, pendingRestarts);
    }
}
