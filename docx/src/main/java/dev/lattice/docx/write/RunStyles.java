package dev.lattice.docx.write;

import dev.lattice.docx.model.HighlightColors;
import dev.lattice.docx.model.RunFormat;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.model.Tracking;
import dev.lattice.docx.read.Styles.RunStyle;
import dev.lattice.docx.read.Styles.Style;
import dev.lattice.docx.xml.Element;
import dev.lattice.docx.xml.ElementWriter;
import dev.lattice.docx.xml.XmlWriter;
import dev.lattice.ot.Attributes;
import dev.lattice.protocol.content.ObjectKind;
import java.util.Locale;
import java.util.Map;

/** Derives the properties of a run: the direct formatting of the source, with whatever makes Word show the run's attributes. */
final class RunStyles {
    private static final String SYMBOL_FONT = "Segoe UI Symbol";

    private RunStyles() {}

    /** Returns the markup of the {@code rPr}, which may be empty. */
    static String formatProperties(
            ExportContext context,
            ParagraphStyles.ParagraphStyle paragraph,
            String block,
            Attributes attributes,
            boolean isRightToLeft) {
        Element entry = context.template.getEntry(attributes.getString("runStyle"));
        Element source = getSourceProperties(context, paragraph, attributes);
        var properties = new PropertyList("rPr", source);
        boolean isLink = attributes.hasValue("link");
        String linkStyleId = context.styles.findStyleId("hyperlink");
        if (isLink && !entry.isPresent() && !source.getChild("rStyle").isPresent() && !linkStyleId.isEmpty()) {
            properties.setValue("rStyle", linkStyleId);
        }
        properties.removeProperty("rtl");
        if (isRightToLeft) {
            properties.setAttributes("rtl", Map.of());
        }
        Style style = paragraph.style();
        RunStyle resolved = context.styles.getStyles().resolveRun(style, Tracking.NONE, properties.toElement());
        // The import has replaced the codes of such a font by the characters that it shows for them.
        if (resolved.hasSymbolFont()) {
            properties.setAttributes("rFonts", Map.of("ascii", SYMBOL_FONT, "hAnsi", SYMBOL_FONT));
        }
        RunFormat shown = resolved.format();
        for (Effect effect : Effect.values()) {
            boolean isExpected = hasEffect(attributes, effect);
            // An effect that the editor shows by itself stays as the style has it, unless the run has it too.
            if (effect.isImplied(block, isLink) ? isExpected : isExpected != shown.hasEffect(effect)) {
                setEffect(properties, effect, isExpected, attributes);
            }
        }
        if (!shown.highlight().equals(attributes.getString("highlight"))) {
            setHighlight(
                    properties,
                    attributes.getString("highlight"),
                    !shown.highlight().isEmpty());
        }
        return XmlWriter.formatFragment(xml -> ElementWriter.writeElement(xml, properties.toElement()));
    }

    static Element getSourceProperties(
            ExportContext context, ParagraphStyles.ParagraphStyle paragraph, Attributes attributes) {
        Element entry = context.template.getEntry(attributes.getString("runStyle"));
        return entry.isPresent() ? entry.getChild("rPr") : paragraph.runProperties();
    }

    private static boolean hasEffect(Attributes attributes, Effect effect) {
        return switch (effect) {
            case BOLD -> attributes.hasValue("bold");
            case ITALIC -> attributes.hasValue("italic");
            case UNDERLINE -> attributes.hasValue("underline");
            case STRIKE -> attributes.hasValue("strike");
            case SUPERSCRIPT -> getScript(attributes).equals("super");
            case SUBSCRIPT -> getScript(attributes).equals("sub");
            case CAPITALS -> attributes.hasValue("caps");
            case HIDDEN -> false;
        };
    }

    private static String getScript(Attributes attributes) {
        return ObjectKind.fromAttributes(attributes).isNote() ? "super" : attributes.getString("script");
    }

    private static void setEffect(PropertyList properties, Effect effect, boolean isOn, Attributes attributes) {
        switch (effect) {
            case BOLD -> setToggles(properties, isOn, "b", "bCs");
            case ITALIC -> setToggles(properties, isOn, "i", "iCs");
            case UNDERLINE -> properties.setValue("u", isOn ? "single" : "none");
            case STRIKE -> {
                setToggles(properties, isOn, "strike");
                if (!isOn) {
                    setToggles(properties, false, "dstrike");
                }
            }
            case SUPERSCRIPT, SUBSCRIPT -> {
                String script = getScript(attributes);
                properties.setValue("vertAlign", script.isEmpty() ? "baseline" : script + "script");
                if (!isOn) {
                    properties.setValue("position", 0);
                }
            }
            case CAPITALS -> setToggles(properties, isOn, "caps");
            case HIDDEN -> setToggles(properties, false, "vanish");
        }
    }

    private static void setToggles(PropertyList properties, boolean isOn, String... names) {
        for (String name : names) {
            properties.setAttributes(name, isOn ? Map.of() : Map.of("val", "0"));
        }
    }

    private static void setHighlight(PropertyList properties, String color, boolean replacesColor) {
        if (replacesColor) {
            properties.setValue("highlight", "none");
            setShading(properties, "auto");
        }
        if (!color.isEmpty()) {
            HighlightColors.findName(color)
                    .ifPresentOrElse(
                            name -> properties.setValue("highlight", name),
                            () -> setShading(properties, color.substring(1).toUpperCase(Locale.ROOT)));
        }
    }

    private static void setShading(PropertyList properties, String fill) {
        properties.setAttributes("shd", Map.of("val", "clear", "color", "auto", "fill", fill));
    }
}
