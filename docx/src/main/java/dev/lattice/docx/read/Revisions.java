package dev.lattice.docx.read;

import dev.lattice.docx.Omission;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.model.RunFormat.Effect;
import dev.lattice.docx.xml.Element;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** Finds and counts tracked changes, and the other annotations that wrap content (ECMA-376, 17.13). */
final class Revisions {
    private static final Map<String, Effect> EFFECTS = Map.of(
            "ins", Effect.INSERTED,
            "moveTo", Effect.INSERTED,
            "cellIns", Effect.INSERTED,
            "other:conflictIns", Effect.INSERTED,
            "del", Effect.DELETED,
            "moveFrom", Effect.DELETED,
            "cellDel", Effect.DELETED,
            "other:conflictDel", Effect.DELETED);

    private Revisions() {}

    /** Returns the effects that apply to the children of {@code container}. */
    static Set<Effect> enterContainer(Element container, Set<Effect> outerEffects, Omissions omissions) {
        if (container.name().equals("sdt")
                && !container.getChild("sdtPr").getChild("docPartObj").isPresent()) {
            omissions.addOmission(Omission.FORM_CONTROLS);
        }
        Effect effect = EFFECTS.get(container.name());
        if (effect == null) {
            return outerEffects;
        }
        omissions.addOmission(Omission.TRACKED_CHANGES);
        Set<Effect> effects = EnumSet.of(effect);
        effects.addAll(outerEffects);
        return effects;
    }

    /** Returns {@code properties} without its tracked changes. */
    static Element removeMarks(Element properties) {
        return properties.removeChildren(property -> property.name().endsWith("Change")
                || property.name().equals("cellMerge")
                || EFFECTS.containsKey(property.name()));
    }

    /** Returns the effects that apply to the paragraph mark, run, row or cell that has {@code properties}. */
    static Set<Effect> readMarks(Element properties, Set<Effect> outerEffects, Omissions omissions) {
        Set<Effect> effects = outerEffects;
        for (Element property : properties.children()) {
            if (property.name().endsWith("PrChange") || property.name().equals("cellMerge")) {
                omissions.addOmission(Omission.TRACKED_FORMATS);
            }
            effects = enterContainer(property, effects, omissions);
        }
        return effects;
    }
}
