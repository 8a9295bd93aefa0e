package dev.lattice.docx.read;

import dev.lattice.docx.DocxException;
import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.model.HighlightColors;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.xml.Element;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Resolves properties through the document's defaults, its styles and direct formatting (ECMA-376, 17.7). */
public final class Styles {
    /** A paragraph style and a character style that both set one of these cancel each other. */
    private static final Set<String> TOGGLE_PROPERTIES = Set.of("b", "bCs", "i", "iCs", "strike", "caps", "vanish");

    /** Other properties are not read, which also bounds the size of a resolved style. */
    private static final Set<String> VALUE_PROPERTIES = Set.of(
            "dstrike",
            "u",
            "vertAlign",
            "position",
            "highlight",
            "shd",
            "rtl",
            "cs",
            "lang",
            "rFonts",
            "jc",
            "bidi",
            "outlineLvl",
            "numId",
            "ilvl",
            "left",
            "hanging");

    private static final Pattern COLOR = Pattern.compile("[0-9a-f]{6}");
    private static final Pattern HEADING_STYLE = Pattern.compile("heading [1-9]");
    private static final int STYLE_BYTES = 3_000;
    /** Text that is raised or lowered by this many half-points reads as a superscript or a subscript. */
    private static final int MIN_SCRIPT_OFFSET = 6;

    /** Properties by name. An absent one is {@link Element#ABSENT}. */
    public record Properties(Map<String, Element> values) {
        static final Properties NONE = new Properties(Map.of());

        public Element getProperty(String name) {
            return values.getOrDefault(name, Element.ABSENT);
        }

        /** Returns these properties, overridden by the children of a {@code pPr} or an {@code rPr}. */
        public Properties withOverrides(Element container) {
            if (container.children().isEmpty()) {
                return this;
            }
            Map<String, Element> merged = new HashMap<>(values);
            for (Element property : container.children()) {
                switch (property.name()) {
                    case "numPr" -> property.children().forEach(child -> putProperty(merged, child));
                    case "ind" -> {
                        putIfSet(merged, "left", property, "left", "start");
                        putIfSet(merged, "hanging", property, "hanging", "firstLine");
                    }
                    case "rFonts" -> putIfSet(merged, "rFonts", property, "ascii", "asciiTheme");
                    case "lang" -> putIfSet(merged, "lang", property, "val", "val");
                    default -> putProperty(merged, property);
                }
            }
            return new Properties(merged);
        }

        private static void putProperty(Map<String, Element> values, Element property) {
            if (TOGGLE_PROPERTIES.contains(property.name()) || VALUE_PROPERTIES.contains(property.name())) {
                values.put(property.name(), property);
            }
        }

        /** Some elements hold several properties, which are inherited separately. */
        private static void putIfSet(
                Map<String, Element> values, String key, Element property, String name, String alias) {
            if (property.attributes().containsKey(name) || property.attributes().containsKey(alias)) {
                values.put(key, property);
            }
        }
    }

    /** @param numberedStyleIds the inheritance chain from this style to the nearest one that names a list */
    public record Style(String name, Properties paragraph, Properties run, List<String> numberedStyleIds) {
        /** Returns the properties of a paragraph with the {@code pPr} {@code direct}. As in Word, one that leaves its style's list loses the style's indent too. */
        public Properties resolveParagraph(Element direct) {
            if (direct.getChild("numPr").getChild("numId").findInteger().orElse(1) != 0
                    || paragraph.getProperty("numId").findInteger().orElse(0) == 0) {
                return paragraph.withOverrides(direct);
            }
            Map<String, Element> values = new HashMap<>(paragraph.values);
            values.keySet().removeAll(List.of("left", "hanging"));
            return new Properties(values).withOverrides(direct);
        }

        /** Returns -1 if neither {@code properties} nor this style's name gives a level. */
        public int findOutlineLevel(Properties properties) {
            int styleLevel = HEADING_STYLE.matcher(name).matches() ? name.charAt(name.length() - 1) - '1' : -1;
            return properties.getProperty("outlineLvl").findInteger().orElse(styleLevel);
        }
    }

    /** The format of a run, with the properties that its text depends on. */
    public record RunStyle(RunFormat format, String fontName, String language) {
        public boolean hasSymbolFont() {
            return Symbols.isSymbolFont(fontName);
        }
    }

    private final MemoryMeter meter;
    private final Map<String, Element> definitions = new HashMap<>();
    private final Map<String, Style> resolvedStyles = new HashMap<>();
    private final Map<RunFormat, RunFormat> sharedFormats = new HashMap<>();
    private final Properties paragraphDefaults;
    private final Properties runDefaults;
    private String defaultStyleId = "";

    public Styles(Element root, MemoryMeter meter) {
        this.meter = meter;
        Element defaults = root.getChild("docDefaults");
        paragraphDefaults =
                Properties.NONE.withOverrides(defaults.getChild("pPrDefault").getChild("pPr"));
        runDefaults =
                Properties.NONE.withOverrides(defaults.getChild("rPrDefault").getChild("rPr"));
        for (Element style : root.getChildren("style")) {
            definitions.put(style.getAttribute("styleId"), style);
            if (style.isAttributeOn("default") && style.getAttribute("type").equals("paragraph")) {
                defaultStyleId = style.getAttribute("styleId");
            }
        }
        definitions.remove("");
    }

    public Style getParagraphStyle(String styleId) {
        return getStyle(definitions.containsKey(styleId) ? styleId : defaultStyleId);
    }

    Style getStyle(String styleId) {
        return resolvedStyles.computeIfAbsent(definitions.containsKey(styleId) ? styleId : "", this::resolveStyle);
    }

    private Style resolveStyle(String styleId) {
        meter.addBytes(STYLE_BYTES);
        Deque<Element> chain = new ArrayDeque<>();
        Set<String> visitedIds = new HashSet<>();
        String id = styleId;
        for (Element style = definitions.get(id); style != null && visitedIds.add(id); style = definitions.get(id)) {
            DocxException.requireAtMost("styleDepth", visitedIds.size(), DocxFormat.MAX_NESTING_DEPTH);
            DocxException.requireAtMost("stylePropertyCount", countProperties(style), DocxFormat.MAX_NESTING_DEPTH);
            chain.addFirst(style);
            id = style.getChild("basedOn").getValue();
        }
        var resolved = new Style("", paragraphDefaults, Properties.NONE, List.of());
        List<String> numberedStyleIds = new ArrayList<>();
        for (Element style : chain) {
            Element paragraph = style.getChild("pPr");
            if (paragraph.getChild("numPr").isPresent()) {
                numberedStyleIds.clear();
            }
            numberedStyleIds.add(0, style.getAttribute("styleId"));
            resolved = new Style(
                    style.getChild("name").getValue().toLowerCase(Locale.ROOT),
                    resolved.paragraph.withOverrides(paragraph),
                    resolved.run.withOverrides(style.getChild("rPr")),
                    numberedStyleIds);
        }
        return resolved;
    }

    static int countProperties(Element style) {
        return style.children().size()
                + style.getChild("pPr").children().size()
                + style.getChild("pPr").getChild("numPr").children().size()
                + style.getChild("rPr").children().size();
    }

    /**
     * @param revisions the tracked changes that contain the run
     * @param containers {@code rPr} elements, of which a later one overrides an earlier one
     */
    public RunStyle resolveRun(Style paragraphStyle, Tracking revisions, Element... containers) {
        Properties direct = Properties.NONE;
        String styleId = "";
        for (Element container : containers) {
            direct = direct.withOverrides(container);
            styleId = container.getChild("rStyle").attributes().getOrDefault("val", styleId);
        }
        var layers = new RunLayers(direct, getStyle(styleId).run, paragraphStyle.run, runDefaults);
        Set<Effect> effects = layers.computeEffects();
        Set<Effect> inherited = EnumSet.copyOf(effects);
        inherited.removeAll(new RunLayers(direct, Properties.NONE, Properties.NONE, Properties.NONE).computeEffects());
        Element lastContainer = containers.length == 0 ? Element.ABSENT : containers[containers.length - 1];
        Element change = lastContainer.getChild("rPrChange");
        Tracking.FormatChange<RunFormat> formatChange = !change.isPresent()
                ? null
                : new Tracking.FormatChange<>(
                        Revisions.readAuthor(change),
                        resolveRun(paragraphStyle, Tracking.NONE, Revisions.removeMarks(change.getChild("rPr")))
                                .format());
        var format = new RunFormat(
                effects,
                inherited,
                layers.computeHighlight(),
                selectOwnProperties(lastContainer),
                revisions,
                formatChange);
        return new RunStyle(
                sharedFormats.computeIfAbsent(format, key -> {
                    meter.addBytes(key.properties().estimateBytes());
                    return key;
                }),
                layers.getProperty("rFonts").getAttribute("ascii"),
                layers.getProperty("lang").getValue());
    }

    /** Returns the properties that an export cannot derive from a run's attributes and text. */
    private static Element selectOwnProperties(Element container) {
        List<Element> properties = Revisions.removeMarks(container).children().stream()
                .filter(property -> !property.prefix().isEmpty())
                .filter(property -> switch (property.name()) {
                    case "b", "bCs", "i", "iCs", "strike", "caps", "highlight" -> !property.isOn();
                    case "u" ->
                        !property.getValue().equals("single")
                                || property.attributes().size() > 1;
                    case "vertAlign" -> !property.getValue().endsWith("script");
                    case "rtl", "vanish", "specVanish", "webHidden", "noProof" -> false;
                    default -> true;
                })
                .toList();
        return Element.create("rPr", Map.of(), properties);
    }

    private record RunLayers(Properties direct, Properties character, Properties paragraph, Properties defaults) {
        Element getProperty(String name) {
            for (Properties layer : List.of(direct, character, paragraph)) {
                if (layer.getProperty(name).isPresent()) {
                    return layer.getProperty(name);
                }
            }
            return defaults.getProperty(name);
        }

        boolean isOn(String name) {
            boolean toggles = TOGGLE_PROPERTIES.contains(name)
                    && !direct.getProperty(name).isPresent()
                    && !defaults.getProperty(name).isOn();
            return toggles
                    ? character.getProperty(name).isOn()
                            ^ paragraph.getProperty(name).isOn()
                    : getProperty(name).isOn();
        }

        String computeHighlight() {
            String fill = getProperty("shd").getAttribute("fill").toLowerCase(Locale.ROOT);
            return HighlightColors.findColor(getProperty("highlight").getValue())
                    .orElse(COLOR.matcher(fill).matches() && !fill.equals("ffffff") ? "#" + fill : "");
        }

        Set<Effect> computeEffects() {
            Set<Effect> effects = EnumSet.noneOf(Effect.class);
            boolean isComplexScript = isOn("rtl") || isOn("cs");
            String script = getProperty("vertAlign").getValue();
            int offset = script.endsWith("script")
                    ? 0
                    : getProperty("position").findInteger().orElse(0);
            for (Effect effect : Effect.values()) {
                boolean applies = switch (effect) {
                    case BOLD -> isOn(isComplexScript ? "bCs" : "b");
                    case ITALIC -> isOn(isComplexScript ? "iCs" : "i");
                    case UNDERLINE -> isOn("u") && !getProperty("u").getValue().isEmpty();
                    case STRIKE -> isOn("strike") || isOn("dstrike");
                    case SUPERSCRIPT -> script.equals("superscript") || offset >= MIN_SCRIPT_OFFSET;
                    case SUBSCRIPT -> script.equals("subscript") || offset <= -MIN_SCRIPT_OFFSET;
                    case CAPITALS -> isOn("caps");
                    case HIDDEN -> isOn("vanish");
                };
                if (applies) {
                    effects.add(effect);
                }
            }
            return effects;
        }
    }
}
