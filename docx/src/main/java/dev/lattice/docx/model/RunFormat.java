package dev.lattice.docx.model;

import dev.lattice.docx.xml.Element;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * @param effects all that apply
 * @param inheritedEffects those of {@code effects} that come from a style
 * @param highlight a color of the form {@code #rrggbb}, or empty
 * @param properties the direct formatting that no attribute holds
 */
public record RunFormat(
        Set<Effect> effects,
        Set<Effect> inheritedEffects,
        String highlight,
        Element properties,
        Tracking tracking,
        Tracking.@Nullable FormatChange<RunFormat> change) {
    public static final RunFormat PLAIN =
            new RunFormat(Set.of(), Set.of(), "", Element.create("rPr", Map.of(), List.of()), Tracking.NONE, null);

    public enum Effect {
        BOLD,
        ITALIC,
        UNDERLINE,
        STRIKE,
        SUPERSCRIPT,
        SUBSCRIPT,
        CAPITALS,
        HIDDEN;

        /** Returns whether the editor displays this effect for a line's {@code block}, or for a link, by itself. */
        public boolean isImplied(String block, boolean isLink) {
            return switch (this) {
                case BOLD -> block.startsWith("h") && !block.equals("h6");
                case ITALIC -> List.of("h5", "h6", "quote").contains(block);
                case UNDERLINE -> isLink;
                default -> false;
            };
        }
    }

    public RunFormat withProperties(Element newProperties) {
        return new RunFormat(effects, inheritedEffects, highlight, newProperties, tracking, change);
    }

    public boolean hasEffect(Effect effect) {
        return effects.contains(effect);
    }
}
