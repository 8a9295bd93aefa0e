package dev.lattice.docx.read;

import static dev.lattice.protocol.content.ListDefinition.LEVEL_COUNT;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.read.Styles.RunStyle;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.protocol.content.ListDefinition;
import dev.lattice.protocol.content.ListDefinition.Level;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads list definitions (ECMA-376, 17.9). All concrete definitions ({@code num}) of one abstract definition share its counters.
 * One with a {@code startOverride} restarts that level when it is first used there.
 */
public final class Numbering {
    private static final int MAX_PATTERN_LENGTH = 1_000;
    private static final Set<String> SPELLED_FORMATS = Set.of("ordinal", "cardinalText", "ordinalText");

    /** @param levels the {@code lvl} elements of {@code definition} */
    public record ListInstance(int numberId, int abstractId, ListDefinition definition, List<Element> levels) {
        int findLevelOfStyle(List<String> styleIds, int defaultLevel) {
            for (String styleId : styleIds) {
                for (int index = 0; index < LEVEL_COUNT; index++) {
                    if (levels.get(index).getChild("pStyle").getValue().equals(styleId)) {
                        return index;
                    }
                }
            }
            return defaultLevel;
        }
    }

    private final Styles styles;
    private final Map<Integer, ListInstance> instances = new TreeMap<>();
    private final Map<Integer, ListInstance> abstractLists = new TreeMap<>();
    private final Map<String, ListDefinition> namedLists = new HashMap<>();

    public Numbering(Element root, Styles styles) {
        this.styles = styles;
        addBuiltInList("numberdefault", "1) a) i) (1) (a) (i) 1. a. i.");
        addBuiltInList("outlinedefault", "I. A. 1. a) (1) (a) (i) (a) (i)");
        addBuiltInList("autonum", "1. 1. 1. 1. 1. 1. 1. 1. 1.");
        addLegalList();
        Map<Integer, String> linkedStyleIds = new HashMap<>();
        for (Element definition : root.getChildren("abstractNum")) {
            int id = definition.findInteger("abstractNumId").orElse(-1);
            ListInstance list = readAbstractList(id, definition);
            abstractLists.put(id, list);
            linkedStyleIds.put(id, definition.getChild("numStyleLink").getValue());
            if (definition.getChild("name").isPresent()) {
                namedLists.put(definition.getChild("name").getValue().toLowerCase(Locale.ROOT), list.definition);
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
            int numberId = number.findInteger("numId").orElse(0);
            if (list != null && numberId != 0) {
                instances.put(numberId, applyOverrides(list, number, numberId));
            }
        }
    }

    public Collection<ListInstance> getLists() {
        return instances.values();
    }

    /** Returns the abstract definitions, whose {@code numberId} is 0. */
    public Collection<ListInstance> getAbstractLists() {
        return abstractLists.values();
    }

    Optional<ListInstance> findList(int numberId) {
        return Optional.ofNullable(instances.get(numberId));
    }

    /** Returns the list that a LISTNUM field names. */
    Optional<ListDefinition> findNamedList(String name) {
        return Optional.ofNullable(namedLists.get(name.toLowerCase(Locale.ROOT)));
    }

    /** Returns the name of the format of a {@code numFmt}. That of an unknown custom format is {@code custom}. */
    static String readFormat(Element format, String defaultFormat) {
        String sample = format.getAttribute("format");
        if (format.getValue().equals("custom") && sample.matches("0{2,4}1, .*")) {
            return "decimalZero" + sample.indexOf(',');
        }
        return format.getValue().matches("[A-Za-z0-9]{1,32}") ? format.getValue() : defaultFormat;
    }

    private void addLegalList() {
        List<Level> levels = new ArrayList<>();
        for (int index = 0; index < LEVEL_COUNT; index++) {
            String pattern = (index == 0 ? "" : levels.get(index - 1).pattern()) + "%" + (index + 1) + ".";
            levels.add(new Level("decimal", 1, "", pattern));
        }
        namedLists.put("legaldefault", new ListDefinition("legaldefault", "", levels));
    }

    private void addBuiltInList(String name, String firstLabels) {
        Map<String, String> formats =
                Map.of("1", "decimal", "a", "lowerLetter", "A", "upperLetter", "i", "lowerRoman", "I", "upperRoman");
        List<Level> levels = new ArrayList<>();
        for (String label : firstLabels.split(" ")) {
            String symbol = label.replaceAll("\\W", "");
            String pattern = label.replace(symbol, "%" + (levels.size() + 1));
            levels.add(new Level(formats.getOrDefault(symbol, "decimal"), 1, "", pattern));
        }
        namedLists.put(name, new ListDefinition(name, "", levels));
    }

    private ListInstance readAbstractList(int id, Element definition) {
        List<Element> elements = new ArrayList<>(Collections.nCopies(LEVEL_COUNT, Element.ABSENT));
        for (Element level : definition.getChildren("lvl")) {
            findLevelIndex(level).ifPresent(index -> elements.set(index, level));
        }
        List<Level> levels = elements.stream().map(this::readLevel).toList();
        return new ListInstance(0, id, new ListDefinition(ElementWriter.computeId(definition), "", levels), elements);
    }

    private ListInstance applyOverrides(ListInstance list, Element number, int numberId) {
        List<Level> levels = new ArrayList<>(list.definition.levels());
        List<Element> elements = new ArrayList<>(list.levels);
        for (Element override : number.getChildren("lvlOverride")) {
            findLevelIndex(override).ifPresent(index -> {
                if (override.getChild("lvl").isPresent()) {
                    elements.set(index, override.getChild("lvl"));
                    levels.set(index, readLevel(override.getChild("lvl")));
                }
                Level level = levels.get(index).withoutFlag(Level.OVERRIDE);
                override.getChild("startOverride")
                        .findInteger()
                        .ifPresent(start -> levels.set(
                                index,
                                new Level(level.format(), start, level.flags() + Level.OVERRIDE, level.pattern())));
            });
        }
        var definition = new ListDefinition(list.definition.counterId(), Integer.toString(numberId), levels);
        return new ListInstance(numberId, list.abstractId, definition, elements);
    }

    private static OptionalInt findLevelIndex(Element level) {
        return level.findInteger("ilvl").stream()
                .filter(index -> index >= 0 && index < LEVEL_COUNT)
                .findFirst();
    }

    private Level readLevel(Element level) {
        String pattern = level.getChild("lvlText").getValue();
        DocxException.requireAtMost("labelLength", pattern.length(), MAX_PATTERN_LENGTH);
        DocxException.requireAtMost("levelPropertyCount", Styles.countProperties(level), DocxFormat.MAX_NESTING_DEPTH);
        String format = readFormat(level.getChild("numFmt"), "decimal");
        RunStyle style = styles.resolveRun(
                styles.getParagraphStyle(level.getChild("pStyle").getValue()), Tracking.NONE, level.getChild("rPr"));
        boolean isEnglish = style.language().isEmpty() || style.language().startsWith("en");
        var flags = new StringBuilder();
        appendFlag(flags, Level.BOLD, style.format().hasEffect(Effect.BOLD));
        appendFlag(flags, Level.CAPITALS, style.format().hasEffect(Effect.CAPITALS));
        appendFlag(flags, Level.DECIMAL, !isEnglish && SPELLED_FORMATS.contains(format));
        appendFlag(flags, Level.LEGAL, level.getChild("isLgl").isOn());
        appendFlag(flags, Level.NO_SEPARATOR, level.getChild("suff").getValue().equals("nothing"));
        appendFlag(
                flags, Level.SPACE_SEPARATOR, level.getChild("suff").getValue().equals("space"));
        level.getChild("lvlRestart")
                .findInteger()
                .ifPresent(index -> flags.append(Level.RESTART).append(Math.max(0, Math.min(index, LEVEL_COUNT))));
        return new Level(
                format,
                level.getChild("start").findInteger().orElse(0),
                flags.toString(),
                style.format().hasEffect(Effect.HIDDEN) ? "" : decodePattern(pattern, format, style.fontName()));
    }

    private static void appendFlag(StringBuilder flags, char flag, boolean isSet) {
        if (isSet) {
            flags.append(flag);
        }
    }

    /** A vertical line separates the levels of a definition, so a pattern gets the similar U+2223. */
    private static String decodePattern(String pattern, String format, String fontName) {
        boolean isBullet = format.equals("bullet");
        // An unknown symbol is no loss in a bullet.
        String text = Symbols.decodeText(pattern, isBullet ? fontName : "", new Omissions())
                .replace('\t', ' ')
                .replace('|', '\u2223');
        return isBullet ? text.replaceAll("[\uFFFD\\p{Co}]", "•") : text;
    }
}
