package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.List;

/** Finds text that both sides deleted. If one of them has cut it, a later paste or undo reverts the other's deletion. */
final class CutContext {
    private static final int CONTEXT_WORD_COUNT = 3;

    /** Text of this length, or a whole line, is recognized without the words around it, which only one of the sides may have cut. */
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
                // The other side's list has this overlap with its context.
                if (!needsContext(base, first.swapSides())) {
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
        int start = base.skipSpaces(overlap.start(), overlap.end());
        int end = base.skipSpaces(overlap.end(), start);
        boolean isLine = base.isLineStart(start) && base.charAt(end) == '\n';
        return overlap.coversChange()
                && !overlap.coversRemoval()
                && end - start < (isLine ? WordAlignment.MIN_MOVED_LENGTH : MIN_DISTINCT_LENGTH);
    }

    private static boolean joinsContext(DocumentText base, Overlap overlap, int contextEnd) {
        return needsContext(base, overlap)
                && skipWords(base, overlap.start(), overlap.removal().start()) < contextEnd;
    }

    /** Returns the far end of up to three words from {@code index} toward {@code limit}. */
    private static int skipWords(DocumentText base, int index, int limit) {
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
