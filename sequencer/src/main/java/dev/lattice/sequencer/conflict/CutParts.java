package dev.lattice.sequencer.conflict;

import dev.lattice.store.CutPart;
import dev.lattice.store.CutPassage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The deleted texts for which one mark searches later pastes, whether it is open or has ended. A part passes to the mark of its
 * paste, so further pastes are marked until that mark is dismissed.
 */
final class CutParts {
    private static final int MAX_PART_COUNT = 16;

    /** The oldest first. */
    private final List<CutPart> parts;

    CutParts(List<CutPart> stored) {
        parts = new ArrayList<>(stored);
    }

    List<CutPart> listParts() {
        return List.copyOf(parts);
    }

    /** Returns the parts whose text is in no paste yet, so that no dismissal has decided it. */
    List<CutPart> listUnpastedParts() {
        return parts.stream()
                .filter(part -> !part.isPasted() && part.passage().length() > 0)
                .toList();
    }

    /** Returns whether one character of {@code user} can be the paste of a part. */
    boolean awaitsKeystroke(String user) {
        return !parts.isEmpty()
                && parts.stream()
                        .map(CutPart::passage)
                        .anyMatch(passage -> PasteSearch.isKeystroke(passage)
                                && passage.user().equals(user));
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    /** Replaces an earlier part that has the same text, context and deleted length. */
    void addPart(CutPart part) {
        CutPassage passage = part.passage();
        removeParts(other -> other.isSamePassage(passage) && other.deletedLength() == passage.deletedLength());
        parts.add(part);
        if (parts.size() > MAX_PART_COUNT) {
            parts.remove(0);
        }
    }

    void replacePart(CutPart part, CutPart replacement) {
        parts.replaceAll(other -> other.equals(part) ? replacement : other);
    }

    void removeParts(Predicate<CutPassage> isRemoved) {
        parts.removeIf(part -> isRemoved.test(part.passage()));
    }
}
