package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.Side.WordChange;

/**
 * Text that others have deleted from a base which the late author has not proven to have read. Whether a mark exists would
 * confirm a guess at it, so the check sees placeholders instead, and marks whatever may be a conflict for any such text.
 */
final class HiddenText {
    /** An ideograph is a word by itself, so it widens no change. */
    private static final String PLACEHOLDER = "\uFAD9";

    private HiddenText() {}

    /** Returns {@code base} with a placeholder for each character that {@code theirs} deletes. */
    static DocumentText maskBase(DocumentText base, Delta theirs, CostMeter meter) {
        DeltaBuilder mask = Delta.builder();
        for (Component component : theirs.getComponents()) {
            if (component.isDelete()) {
                meter.addBytes(2L * component.length());
                mask.insert(PLACEHOLDER.repeat(component.length())).delete(component.length());
            } else if (component.isRetain()) {
                mask.retain(component.length());
            }
        }
        Delta delta = mask.build();
        return delta.isEmpty() ? base : base.createVersion(delta);
    }

    /** Returns whether {@code removal} may have inserted its hidden text again, or cut it for a later paste or undo. */
    static boolean mayReturn(WordChange removal) {
        return mayBeCut(removal) || removal.hasInsert();
    }

    static boolean isHidden(DocumentText maskedBase, Overlap overlap) {
        return hasPlaceholder(maskedBase.subSequence(overlap.start(), overlap.end()));
    }

    static String maskText(String text) {
        return PLACEHOLDER.repeat(text.length());
    }

    static boolean hasPlaceholder(String maskedText) {
        return maskedText.contains(PLACEHOLDER);
    }

    private static boolean mayBeCut(WordChange change) {
        return change.end() - change.start() >= WordAlignment.MIN_MOVED_LENGTH;
    }

    /** Returns the length of {@code removal}, up to that at which it {@link #mayBeCut}. */
    static int getCutLength(WordChange removal) {
        return Math.min(removal.end() - removal.start(), WordAlignment.MIN_MOVED_LENGTH);
    }

    /** Any long insert may be a long cut. A short one may be a short cut of its own length, apart from a space. */
    static boolean mayBePaste(WordChange change, int cutLength) {
        int length = change.sideEnd() - change.sideStart();
        return cutLength == WordAlignment.MIN_MOVED_LENGTH
                ? length >= cutLength
                : change.start() == change.end()
                        && Math.abs(length - cutLength) <= 1
                        && change.getText().codePoints().anyMatch(Character::isLetterOrDigit);
    }
}
