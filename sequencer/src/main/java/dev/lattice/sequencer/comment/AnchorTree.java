package dev.lattice.sequencer.comment;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.Consumer;

/**
 * A segment tree that shifts the anchors which an edit does not touch in logarithmic time. An anchor's {@code start} and {@code end}
 * are right only in a callback, or after {@link #flushShifts}.
 */
final class AnchorTree {
    private static final int ROOT = 1;

    private final Anchor[] anchors;
    private final int leafCount;

    /** Of the active anchors below each node. Without any, the start exceeds the end. */
    private final int[] minStarts;

    private final int[] maxEnds;

    /** What has yet to be added to each node's children. */
    private final int[] pendingShifts;

    private long visitCount;

    /** No anchor moves before {@link #updateAnchor} has activated it. */
    AnchorTree(Collection<Anchor> unsortedAnchors) {
        anchors = unsortedAnchors.toArray(Anchor[]::new);
        Arrays.sort(anchors, Comparator.comparingInt(anchor -> anchor.start));
        for (int index = 0; index < anchors.length; index++) {
            anchors[index].leafIndex = index;
        }
        leafCount = Integer.highestOneBit(2 * anchors.length - 1);
        minStarts = new int[2 * leafCount];
        maxEnds = new int[2 * leafCount];
        pendingShifts = new int[leafCount];
        Arrays.fill(minStarts, Integer.MAX_VALUE);
        Arrays.fill(maxEnds, Integer.MIN_VALUE);
    }

    long getVisitCount() {
        return visitCount;
    }

    /** Activates {@code anchor}, and lets {@code update} change its range. */
    void updateAnchor(Anchor anchor, Consumer<Anchor> update) {
        int leaf = leafCount + anchor.leafIndex;
        for (int height = Integer.numberOfTrailingZeros(leafCount); height > 0; height--) {
            pushShift(leaf >> height);
            visitCount++;
        }
        updateLeaf(leaf, update);
        for (int node = leaf / 2; node >= ROOT; node /= 2) {
            updateBounds(node);
        }
    }

    /** Passes each active anchor that one of {@code hunks} touches to {@code moveAnchor}, and shifts the others. */
    void applyHunks(Hunks hunks, Consumer<Anchor> moveAnchor) {
        applyHunks(ROOT, hunks, moveAnchor);
    }

    void flushShifts() {
        for (int node = ROOT; node < leafCount; node++) {
            pushShift(node);
        }
    }

    private void applyHunks(int node, Hunks hunks, Consumer<Anchor> moveAnchor) {
        visitCount++;
        if (minStarts[node] > maxEnds[node]) {
            return;
        }
        if (!hunks.touchesRange(minStarts[node], maxEnds[node])) {
            shiftNode(node, hunks.mapCharacter(minStarts[node]) - minStarts[node]);
        } else if (node >= leafCount) {
            updateLeaf(node, moveAnchor);
        } else {
            pushShift(node);
            applyHunks(2 * node, hunks, moveAnchor);
            applyHunks(2 * node + 1, hunks, moveAnchor);
            updateBounds(node);
        }
    }

    private void updateLeaf(int leaf, Consumer<Anchor> update) {
        Anchor anchor = anchors[leaf - leafCount];
        update.accept(anchor);
        minStarts[leaf] = anchor.start;
        maxEnds[leaf] = anchor.end;
    }

    private void updateBounds(int node) {
        minStarts[node] = Math.min(minStarts[2 * node], minStarts[2 * node + 1]);
        maxEnds[node] = Math.max(maxEnds[2 * node], maxEnds[2 * node + 1]);
    }

    private void pushShift(int node) {
        shiftNode(2 * node, pendingShifts[node]);
        shiftNode(2 * node + 1, pendingShifts[node]);
        pendingShifts[node] = 0;
    }

    private void shiftNode(int node, int shift) {
        if (minStarts[node] > maxEnds[node]) {
            return;
        }
        minStarts[node] += shift;
        maxEnds[node] += shift;
        if (node < leafCount) {
            pendingShifts[node] += shift;
        } else {
            anchors[node - leafCount].start += shift;
            anchors[node - leafCount].end += shift;
        }
    }
}
