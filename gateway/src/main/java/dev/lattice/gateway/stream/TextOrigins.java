package dev.lattice.gateway.stream;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where each character of a document came from, and which attributes edits gave it: a treap of runs in document order. */
final class TextOrigins {
    /** The origin of the characters that precede the first edit. */
    static final long INITIAL_ORIGIN = Long.MIN_VALUE;

    /** A run, and its node in the caller's map of the origins. */
    private static final int BYTES_PER_RUN = 144;

    /** Characters with consecutive origins. */
    static final class Run {
        final long origin;
        int length;
        /** Lacks the attributes that the characters still have from the initial content. */
        ValueDigests values;

        private final int priority;
        private int subtreeLength;
        /** The change that has yet to be applied to the children. */
        private ValueDigests pendingChange = ValueDigests.NONE;

        private @Nullable Run left;
        private @Nullable Run right;

        private Run(long origin, int length, ValueDigests values, int priority) {
            this.origin = origin;
            this.length = length;
            this.values = values;
            this.priority = priority;
            subtreeLength = length;
        }
    }

    private record Halves(@Nullable Run left, @Nullable Run right) {}

    private final SplittableRandom random = new SplittableRandom(0);
    /** Runs share equal attributes, so only distinct ones take memory. */
    private final Map<ValueDigests, ValueDigests> distinctValues = new HashMap<>();

    private long byteCount;
    /** The initial length is unknown, so the first run is longer than any document. */
    private @Nullable Run root = createRun(INITIAL_ORIGIN, 1 << 30, ValueDigests.NONE);

    /** Includes the runs that have been deleted. */
    long estimateBytes() {
        return byteCount;
    }

    void insertRun(int index, long origin, int length, ValueDigests values) {
        Halves halves = splitTree(root, index);
        Run left = halves.left();
        if (!tryExtendLastRun(left, origin, length, values)) {
            left = joinTrees(left, createRun(origin, length, internValues(values)));
        }
        root = joinTrees(left, halves.right());
    }

    void deleteRange(int index, int length) {
        Halves halves = splitTree(root, index);
        root = joinTrees(halves.left(), splitTree(halves.right(), length).right());
    }

    void formatRange(int index, int length, ValueDigests change) {
        Halves outer = splitTree(root, index);
        Halves inner = splitTree(outer.right(), length);
        applyChange(inner.left(), change);
        root = joinTrees(outer.left(), joinTrees(inner.left(), inner.right()));
    }

    void forEachRun(Consumer<Run> action) {
        visitRuns(root, action);
    }

    private Run createRun(long origin, int length, ValueDigests values) {
        byteCount += BYTES_PER_RUN;
        return new Run(origin, length, values, random.nextInt());
    }

    private Halves splitTree(@Nullable Run node, int index) {
        if (node == null) {
            return new Halves(null, null);
        }
        propagateChange(node);
        int offset = index - getLength(node.left);
        if (offset <= 0) {
            Halves halves = splitTree(node.left, index);
            node.left = null;
            // A run that the split has created may have a higher priority than this one.
            return new Halves(halves.left(), joinTrees(halves.right(), updateLength(node)));
        }
        if (offset >= node.length) {
            Halves halves = splitTree(node.right, offset - node.length);
            node.right = halves.left();
            return new Halves(updateLength(node), halves.right());
        }
        Run right = joinTrees(createRun(node.origin + offset, node.length - offset, node.values), node.right);
        node.length = offset;
        node.right = null;
        return new Halves(updateLength(node), right);
    }

    private @Nullable Run joinTrees(@Nullable Run left, @Nullable Run right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        if (left.priority > right.priority) {
            propagateChange(left);
            left.right = joinTrees(left.right, right);
            return updateLength(left);
        }
        propagateChange(right);
        right.left = joinTrees(left, right.left);
        return updateLength(right);
    }

    private boolean tryExtendLastRun(@Nullable Run node, long origin, int length, ValueDigests values) {
        if (node == null) {
            return false;
        }
        propagateChange(node);
        if (node.right == null && node.origin + node.length == origin && node.values.equals(values)) {
            node.length += length;
        } else if (!tryExtendLastRun(node.right, origin, length, values)) {
            return false;
        }
        updateLength(node);
        return true;
    }

    private void visitRuns(@Nullable Run node, Consumer<Run> action) {
        if (node != null) {
            propagateChange(node);
            visitRuns(node.left, action);
            action.accept(node);
            visitRuns(node.right, action);
        }
    }

    private void applyChange(@Nullable Run node, ValueDigests change) {
        if (node == null) {
            return;
        }
        node.values = internValues(node.values.compose(change, false));
        if (node.left != null || node.right != null) {
            node.pendingChange = internValues(node.pendingChange.compose(change, true));
        }
    }

    private ValueDigests internValues(ValueDigests values) {
        ValueDigests known = distinctValues.putIfAbsent(values, values);
        byteCount += known == null ? values.estimateBytes() : 0;
        return known == null ? values : known;
    }

    private void propagateChange(Run node) {
        ValueDigests change = node.pendingChange;
        if (!change.digestsByKey().isEmpty()) {
            node.pendingChange = ValueDigests.NONE;
            applyChange(node.left, change);
            applyChange(node.right, change);
        }
    }

    private static Run updateLength(Run node) {
        node.subtreeLength = getLength(node.left) + node.length + getLength(node.right);
        return node;
    }

    private static int getLength(@Nullable Run node) {
        return node == null ? 0 : node.subtreeLength;
    }
}
