package dev.lattice.docx.model;

import dev.lattice.docx.xml.Element;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * @param effects all that apply
 * @param inheritedEffects those of {@code effects} that come from a style
 * @param highlight a color of the form {@code #rrggbb}, or empty
 * @param properties the direct formatting that no attribute holds
 */
public record RunFormat(Set<Effect> effects, Set<Effect> inheritedEffects, String highlight, Element properties) {
    public static final RunFormat PLAIN =
            new RunFormat(Set.of(), Set.of(), "", Element.create("rPr", Map.of(), List.of()));

    public enum Effect {
        BOLD,
        ITALIC,
        UNDERLINE,
        STRIKE,
        SUPERSCRIPT,
        SUBSCRIPT,
        CAPITALS,
        HIDDEN,
        /** A tracked insertion, or the destination of a tracked move. */
        INSERTED,
        /** A tracked deletion, or the source of a tracked move. */
        DELETED;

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

    public boolean hasEffect(Effect effect) {
        return effects.contains(effect);
    }
}
