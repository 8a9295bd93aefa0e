package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.List;

/** Finds text that both sides deleted. If one of them has cut it, a later paste or undo reverts the other's deletion. */
final class CutContext {
    private static final int CONTEXT_WORD_COUNT = 3;

    /** Text of this length is recognized without the words around it, which only one of the sides may have cut. */
    private static final int MIN_DISTINCT_LENGTH = 32;

    /** A mark without wordings stores no longer text. */
    private static final int MAX_UNWORDED_LENGTH = 256;

    private CutContext() {}

    /**
     * Returns the ranges of the base whose return is a conflict, each with the changes that form its wording, if any.
     *
     * @param overlaps with the removals of one side, in order
     */
    static List<Passage> listContexts(DocumentText base, List<Overlap> overlaps) {
        List<Passage> contexts = new ArrayList<>();
        for (int index = 0; index < overlaps.size(); ) {
            Overlap first = overlaps.get(index++);
            if (!needsContext(base, first)) {
                int start = base.skipSpaces(first.start(), first.end());
                int end = base.findBoundary(Math.min(first.end(), start + MAX_UNWORDED_LENGTH), start);
                if (isDistinct(base, first)) {
                    contexts.add(new Passage(start, base.skipSpaces(end, start), List.of()));
                }
                continue;
            }
            List<WordChange> changes = new ArrayList<>(List.of(first.change()));
            int end = skipWords(base, first.end(), first.removal().end());
            for (; index < overlaps.size() && joinsContext(base, overlaps.get(index), end); index++) {
                changes.add(overlaps.get(index).change());
                end = skipWords(base, overlaps.get(index).end(), first.removal().end());
            }
            contexts.add(
                    new Passage(skipWords(base, first.start(), first.removal().start()), end, changes));
        }
        contexts.removeIf(context -> context.end() - context.start() < WordAlignment.MIN_MOVED_LENGTH);
        return contexts;
    }

    /** Returns {@code context} with its changes only. Their side may have changed the words around them too. */
    static Delta applyChanges(DocumentText base, Passage context) {
        DeltaBuilder content = Delta.builder();
        int start = context.start();
        for (WordChange change : context.changes()) {
            base.getSlice(start, change.start()).getComponents().forEach(content::append);
            change.getContent().getComponents().forEach(content::append);
            start = change.end();
        }
        base.getSlice(start, context.end()).getComponents().forEach(content::append);
        return content.build();
    }

    private static boolean needsContext(DocumentText base, Overlap overlap) {
        return overlap.coversChange() && !overlap.coversRemoval() && !isDistinct(base, overlap);
    }

    /** Returns whether {@code overlap} is unlikely to recur by chance: it is long, or a sentence of more than three words. */
    private static boolean isDistinct(DocumentText base, Overlap overlap) {
        int start = base.skipSpaces(overlap.start(), overlap.end());
        int end = base.skipSpaces(overlap.end(), start);
        if (end - start >= MIN_DISTINCT_LENGTH) {
            return true;
        }
        int previousEnd = base.skipSpaces(start, 0);
        return skipWords(base, start, end) < end
                && (base.isLineStart(start)
                        || previousEnd == 0
                        || DocumentText.isSentenceEnd(base.charAt(previousEnd - 1)))
                && (base.charAt(end) == '\n' || DocumentText.isSentenceEnd(base.charAt(end - 1)));
    }

    private static boolean joinsContext(DocumentText base, Overlap overlap, int contextEnd) {
        return needsContext(base, overlap)
                && skipWords(base, overlap.start(), overlap.removal().start()) < contextEnd;
    }

    /** Returns the far end of up to three words from {@code index} toward {@code limit}. */
    static int skipWords(DocumentText base, int index, int limit) {
        int step = Integer.signum(limit - index);
        int position = index;
        for (int wordCount = 0; wordCount < CONTEXT_WORD_COUNT && position != limit; ) {
            int next = base.findBoundary(position + step, limit);
            wordCount += Character.isLetterOrDigit(Character.codePointAt(base, Math.min(position, next))) ? 1 : 0;
            position = next;
        }
        return base.skipSpaces(position, index);
    }
}
