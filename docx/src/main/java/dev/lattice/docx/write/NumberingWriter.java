package dev.lattice.docx.write;

import static dev.lattice.docx.DocxFormat.INDENT_TWIPS;
import static dev.lattice.protocol.content.ListDefinition.LEVEL_COUNT;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.LabelWords;
import dev.lattice.docx.read.Numbering;
import dev.lattice.docx.read.Numbering.ListInstance;
import dev.lattice.docx.read.Styles;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.Namespaces;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.protocol.content.Label;
import dev.lattice.protocol.content.Line;
import dev.lattice.protocol.content.ListDefinition;
import dev.lattice.protocol.content.ListDefinition.Level;
import dev.lattice.protocol.content.NumberFormats;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Assigns Word's list definitions to the lines of a content. A list of the template keeps its definition. Any other gets a
 * concrete one, and shares the abstract one of its counter. The default clauses after each level 1 heading are a list of their own.
 */
final class NumberingWriter {
    private static final int MAX_LIST_COUNT = 100_000;
    /** Word counts z, aa, bb where the formats {@code lowerAlphabetic} and {@code upperAlphabetic} count z, aa, ab. */
    private static final int MAX_COMMON_LETTER_COUNT = 27;

    /** @param restartCount the restarts of the default clauses before the line, or 0 for any other list */
    private record CounterKey(String counterId, int restartCount) {}

    /** @param fixedLabel replaces the pattern of {@code fixedLevel}, unless that is -1 */
    private record ListKey(ListDefinition list, int restartCount, int fixedLevel, String fixedLabel) {}

    /** @param levels the template's elements of the levels, or none */
    private record AbstractList(int id, ListDefinition list, List<Element> levels) {}

    private final Element templateRoot;
    private final Map<ListDefinition, Integer> templateIds = new HashMap<>();
    private final Map<CounterKey, AbstractList> abstractLists = new LinkedHashMap<>();
    private final Map<ListKey, Integer> addedIds = new LinkedHashMap<>();
    private final TreeMap<Integer, Integer> restartCountsByLine = new TreeMap<>(Map.of(-1, 0));
    private final Set<String> usedListIds = new HashSet<>();
    private boolean hasDefaultClause;
    private int lastId;

    NumberingWriter(Element templateRoot, Styles styles) {
        this.templateRoot = templateRoot;
        var numbering = new Numbering(templateRoot, styles);
        numbering.getLists().forEach(list -> templateIds.put(list.definition(), list.numberId()));
        for (ListInstance list : numbering.getAbstractLists()) {
            abstractLists.put(
                    new CounterKey(list.definition().counterId(), 0),
                    new AbstractList(list.abstractId(), list.definition(), list.levels()));
        }
        for (Element definition : templateRoot.children()) {
            lastId = Math.max(lastId, definition.findInteger("abstractNumId").orElse(0));
            lastId = Math.max(lastId, definition.findInteger("numId").orElse(0));
        }
    }

    /** Must get all displayed lines, in order, before any other method is called. */
    void addLine(Line line) {
        if (line.getBlock().equals("h1") && hasDefaultClause && !SuggestionMark.isDeleted(line.attributes())) {
            restartCountsByLine.put(line.index(), restartCountsByLine.size());
            hasDefaultClause = false;
        }
        hasDefaultClause |= line.label() != null && line.label().getList() == ListDefinition.DEFAULT;
        addList(line);
        Line previous = RevisionWriter.findPreviousLine(line);
        if (previous != null) {
            addList(previous);
        }
    }

    private void addList(Line line) {
        Label label = line.label();
        if (label != null) {
            ListKey key = createKey(line, label);
            usedListIds.add(key.list.counterId());
            usedListIds.add(Integer.toString(templateIds.getOrDefault(key.list, 0)));
            if (key.fixedLevel >= 0 || !templateIds.containsKey(key.list)) {
                abstractLists.computeIfAbsent(
                        new CounterKey(key.list.counterId(), key.restartCount),
                        counter -> new AbstractList(++lastId, key.list, List.of()));
                addedIds.computeIfAbsent(key, added -> ++lastId);
                DocxException.requireAtMost("listCount", addedIds.size(), MAX_LIST_COUNT);
            }
        }
    }

    /** Returns the {@code numId} of {@code line}, or 0. */
    int getNumberId(Line line) {
        Label label = line.label();
        return label == null
                ? 0
                : addedIds.getOrDefault(createKey(line, label), templateIds.getOrDefault(label.getList(), 0));
    }

    private ListKey createKey(Line line, Label label) {
        int restartCount = label.getList() == ListDefinition.DEFAULT
                ? restartCountsByLine.floorEntry(line.index()).getValue()
                : 0;
        boolean isFixed =
                label.getLevel().format().endsWith("Alphabetic") && label.getCount() > MAX_COMMON_LETTER_COUNT;
        return new ListKey(
                label.getList(), restartCount, isFixed ? label.getLevelIndex() : -1, isFixed ? label.getText() : "");
    }

    /** @param permanentParts the styles and the headers, which may use lists too */
    void writeNumbering(XmlWriter xml, List<Element> permanentParts) {
        xml.appendMarkup("<w:numbering" + Namespaces.DECLARATIONS + ">");
        Element root = LabelWords.removeWords(
                templateRoot,
                LabelWords.listDefinitionsWithWords(templateRoot, permanentParts).stream()
                        .filter(definition -> !usedListIds.contains(LabelWords.getListId(definition)))
                        .toList());
        root.getChildren("abstractNum").forEach(list -> ElementWriter.writeElement(xml, list));
        abstractLists.values().stream()
                .filter(list -> list.levels.isEmpty())
                .forEach(list -> writeAbstractList(xml, list));
        root.getChildren("num").forEach(list -> ElementWriter.writeElement(xml, list));
        addedIds.forEach((key, id) -> writeConcreteList(xml, key, id));
        xml.appendMarkup("</w:numbering>");
    }

    private static void writeAbstractList(XmlWriter xml, AbstractList list) {
        xml.appendMarkup("<w:abstractNum w:abstractNumId=\"" + list.id + "\">")
                .appendProperty("nsid", "%08X".formatted(list.id))
                .appendProperty("multiLevelType", "multilevel");
        for (int index = 0; index < LEVEL_COUNT; index++) {
            writeLevel(xml, index, list.list.levels().get(index), list);
        }
        xml.appendMarkup("</w:abstractNum>");
    }

    private void writeConcreteList(XmlWriter xml, ListKey key, int id) {
        AbstractList base =
                Objects.requireNonNull(abstractLists.get(new CounterKey(key.list.counterId(), key.restartCount)));
        xml.appendMarkup("<w:num w:numId=\"" + id + "\">").appendProperty("abstractNumId", base.id);
        for (int index = 0; index < LEVEL_COUNT; index++) {
            Level source = key.list.levels().get(index);
            Level baseLevel = base.list.levels().get(index).withoutFlag(Level.OVERRIDE);
            boolean isFixed = index == key.fixedLevel;
            boolean restarts = source.hasFlag(Level.OVERRIDE) && !isFixed;
            Level level = new Level(
                            source.format(),
                            restarts ? baseLevel.start() : source.start(),
                            source.flags(),
                            isFixed ? key.fixedLabel : source.pattern())
                    .withoutFlag(Level.OVERRIDE);
            if (restarts || !level.equals(baseLevel)) {
                xml.appendMarkup("<w:lvlOverride w:ilvl=\"" + index + "\">");
                if (restarts) {
                    xml.appendProperty("startOverride", source.start());
                }
                if (!level.equals(baseLevel)) {
                    writeLevel(xml, index, level, base);
                }
                xml.appendMarkup("</w:lvlOverride>");
            }
        }
        xml.appendMarkup("</w:num>");
    }

    private static void writeLevel(XmlWriter xml, int index, Level level, AbstractList base) {
        xml.appendMarkup("<w:lvl w:ilvl=\"" + index + "\">").appendProperty("start", level.start());
        writeFormat(xml, level.hasFlag(Level.DECIMAL) ? "decimal" : level.format());
        if (level.getRestartLevel(index) != index) {
            xml.appendProperty("lvlRestart", level.getRestartLevel(index));
        }
        xml.appendMarkup(level.hasFlag(Level.LEGAL) ? "<w:isLgl/>" : "");
        if (level.hasFlag(Level.NO_SEPARATOR) || level.hasFlag(Level.SPACE_SEPARATOR)) {
            xml.appendProperty("suff", level.hasFlag(Level.NO_SEPARATOR) ? "nothing" : "space");
        }
        xml.appendProperty("lvlText", level.pattern()).appendProperty("lvlJc", "left");
        if (base.levels.isEmpty()) {
            // As in the editor, clause 1.1 is not indented under clause 1.
            int leftTwips = (level.isBullet() ? index + 1 : Math.max(index, 1)) * INDENT_TWIPS;
            int hangingTwips = level.isBullet() ? INDENT_TWIPS / 2 : INDENT_TWIPS;
            xml.appendMarkup("<w:pPr><w:ind w:left=\"" + leftTwips + "\" w:hanging=\"" + hangingTwips + "\"/></w:pPr>");
        } else {
            ElementWriter.writeElement(xml, base.levels.get(index).getChild("pPr"));
        }
        boolean isBold = level.hasFlag(Level.BOLD) || (index == 0 && base.list == ListDefinition.DEFAULT);
        String properties = (isBold ? "<w:b/>" : "") + (level.hasFlag(Level.CAPITALS) ? "<w:caps/>" : "");
        xml.appendMarkup(properties.isEmpty() ? "</w:lvl>" : "<w:rPr>" + properties + "</w:rPr></w:lvl>");
    }

    /** Writes a {@code numFmt}. A format that the editor displays as decimal is decimal. */
    static void writeFormat(XmlWriter xml, String format) {
        if (format.matches("decimalZero[3-5]")) {
            String sample = NumberFormats.formatCount(1, format) + ", " + NumberFormats.formatCount(2, format) + ", "
                    + NumberFormats.formatCount(3, format) + ", ...";
            xml.appendMarkup("<w:numFmt w:val=\"custom\" w:format=\"" + sample + "\"/>");
        } else {
            xml.appendProperty(
                    "numFmt",
                    NumberFormats.isSupported(1, format) ? format.replace("Alphabetic", "Letter") : "decimal");
        }
    }
}
