package dev.lattice.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.BufferedDocument;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Records who separated a character from its neighbour. A user who shortens or joins other users' words makes a new word
 * without writing any of its characters.
 */
final class WordEditors {
    /** {@link WordBoundaries} reads at most this many code units on each side of an index. */
    private static final int CONTEXT_LENGTH = 3;

    private static final int SEPARATION_BYTES = 64;
    private static final int SEPARATION_COST = 30;

    /** {@code author} removed the neighbour {@code neighbourId}. {@code previous} applies again if that neighbour returns. */
    record Separation(
            int ordinal,
            int author,
            long neighbourId,
            boolean splitsWord,
            @Nullable Separation previous) {}

    private final CostMeter meter;
    private int separationCount;

    /** By character ID, the separations from the next character and from the previous one. */
    private final Long2ObjectHashMap<Separation> separationsAfter = new Long2ObjectHashMap<>();

    private final Long2ObjectHashMap<Separation> separationsBefore = new Long2ObjectHashMap<>();

    WordEditors(CostMeter meter) {
        this.meter = meter;
    }

    /** {@code spans} and {@code content} precede {@code edit}. */
    void recordEdit(Delta edit, int author, SpanTree spans, BufferedDocument content) {
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (!component.isRetain()) {
                recordSeparation(index, author, spans, content);
            }
            index += component.isInsert() ? 0 : component.length();
            if (component.isDelete()) {
                recordSeparation(index, author, spans, content);
            }
        }
    }

    /** Returns what changed the word of {@code left}'s last character by making {@code right} follow it, or null. */
    @Nullable
    Separation findChangeAfter(Span left, Span right, boolean isBoundary) {
        return selectChange(
                findSeparation(separationsAfter, left.getLastId(), right.getFirstId()),
                findSeparation(separationsBefore, right.getFirstId(), left.getLastId()),
                isBoundary);
    }

    /** Like {@link #findChangeAfter}, for the word of {@code right}'s first character. */
    @Nullable
    Separation findChangeBefore(Span left, Span right, boolean isBoundary) {
        return selectChange(
                findSeparation(separationsBefore, right.getFirstId(), left.getLastId()),
                findSeparation(separationsAfter, left.getLastId(), right.getFirstId()),
                isBoundary);
    }

    private static @Nullable Separation selectChange(
            @Nullable Separation latest, @Nullable Separation opposite, boolean isBoundary) {
        if (!isBoundary) {
            // A neighbour without a separation was typed there, so its writer is credited within the word.
            return opposite == null ? null : latest;
        }
        Separation separation = latest;
        while (separation != null && !separation.splitsWord) {
            separation = separation.previous;
        }
        return separation;
    }

    private void recordSeparation(int index, int author, SpanTree spans, BufferedDocument content) {
        Span left = spans.getCharacter(index - 1);
        Span right = spans.getCharacter(index);
        long leftId = left.getLastId();
        long rightId = right.getFirstId();
        boolean isForeignText = left.writer() != author && right.writer() != author;
        boolean recordsLeft = isForeignText || separationsAfter.containsKey(leftId);
        boolean recordsRight = isForeignText || separationsBefore.containsKey(rightId);
        if (!recordsLeft && !recordsRight) {
            return;
        }
        meter.addCost(SEPARATION_COST);
        int start = Math.max(0, index - CONTEXT_LENGTH);
        String context = content.createSnapshot().getText(start, Math.min(content.getLength(), index + CONTEXT_LENGTH));
        boolean splitsWord = !WordBoundaries.isBoundary(context, index - start);
        // Removing one's own characters from the edge of another user's word gives that user's word back.
        if (recordsLeft) {
            addSeparation(separationsAfter, leftId, rightId, author, splitsWord && !isOwnAffix(right, left, author));
        }
        if (recordsRight) {
            addSeparation(separationsBefore, rightId, leftId, author, splitsWord && !isOwnAffix(left, right, author));
        }
    }

    private static boolean isOwnAffix(Span affix, Span stem, int author) {
        return affix.writer() == author && stem.writer() != author;
    }

    private void addSeparation(
            Long2ObjectHashMap<Separation> separations, long id, long neighbourId, int author, boolean splitsWord) {
        Separation previous = findSeparation(separations, id, neighbourId);
        // The author's later separations split only words that the first one joined.
        if (previous != null && previous.author == author) {
            separations.put(id, previous);
        } else {
            meter.addBytes(SEPARATION_BYTES);
            separations.put(id, new Separation(separationCount++, author, neighbourId, splitsWord, previous));
        }
    }

    /** Returns the separations that led to character {@code id} having the neighbour {@code neighbourId}. */
    private @Nullable Separation findSeparation(Long2ObjectHashMap<Separation> separations, long id, long neighbourId) {
        Separation latest = separations.get(id);
        for (Separation separation = latest; separation != null; separation = separation.previous) {
            meter.addCost(1);
            if (separation.neighbourId == neighbourId) {
                return separation.previous;
            }
        }
        return latest;
    }
}
