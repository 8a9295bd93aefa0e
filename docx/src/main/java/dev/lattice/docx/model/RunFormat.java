package dev.lattice.docx.model;

import java.util.Set;

/**
 * @param effects all that apply
 * @param inheritedEffects those of {@code effects} that come from a style
 */
public record RunFormat(Set<Effect> effects, Set<Effect> inheritedEffects) {
    public static final RunFormat PLAIN = new RunFormat(Set.of(), Set.of());

    public enum Effect {
        BOLD,
        ITALIC,
        UNDERLINE,
        STRIKE,
        SUPERSCRIPT,
        SUBSCRIPT,
        CAPITALS,
        HIGHLIGHT,
        HIDDEN,
        /** A tracked insertion, or the destination of a tracked move. */
        INSERTED,
        /** A tracked deletion, or the source of a tracked move. */
        DELETED
    }

    public boolean hasEffect(Effect effect) {
        return effects.contains(effect);
    }
}
