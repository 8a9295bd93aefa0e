package dev.lattice.gateway.stream;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where each character of a document came from, without the text: a treap of runs in document order. */
final class TextOrigins {
    /** The origin of the characters that precede the first edit. */
    static final long INITIAL_ORIGIN = Long.MIN_VALUE;

    /** Characters with consecutive origins. */
    static final class Run {
        final long origin;
        int length;
        /** Null if the characters have no link, or still have that of the initial content. */
        @Nullable
        String link;

        private final int priority;
        private int subtreeLength;
        /** Whether {@link #link} has yet to be copied to the children. */
        private boolean hasPendingLink;

        private @Nullable Run left;
        private @Nullable Run right;

        private Run(long origin, int length, @Nullable String link, int priority) {
            this.origin = origin;
            this.length = length;
            this.link = link;
            this.priority = priority;
            subtreeLength = length;
        }
    }

    private record Halves(@Nullable Run left, @Nullable Run right) {}

    private final SplittableRandom random = new SplittableRandom(0);
    private long createdRunCount;
    /** The initial length is unknown, so the first run is longer than any document. */
    private @Nullable Run root = createRun(INITIAL_ORIGIN, 1 << 30, null);

    long getCreatedRunCount() {
        return createdRunCount;
    }

    void insertRun(int index, long origin, int length, @Nullable String link) {
        Halves halves = splitTree(root, index);
        Run left = tryExtendLastRun(halves.left(), origin, length, link)
                ? halves.left()
                : joinTrees(halves.left(), createRun(origin, length, link));
        root = joinTrees(left, halves.right());
    }

    void deleteRange(int index, int length) {
        Halves halves = splitTree(root, index);
        root = joinTrees(halves.left(), splitTree(halves.right(), length).right());
    }

    void setLink(int index, int length, @Nullable String link) {
        Halves outer = splitTree(root, index);
        Halves inner = splitTree(outer.right(), length);
        assignLink(inner.left(), link);
        root = joinTrees(outer.left(), joinTrees(inner.left(), inner.right()));
    }

    void forEachRun(Consumer<Run> action) {
        visitRuns(root, action);
    }

    private Run createRun(long origin, int length, @Nullable String link) {
        createdRunCount++;
        return new Run(origin, length, link, random.nextInt());
    }

    private Halves splitTree(@Nullable Run node, int index) {
        if (node == null) {
            return new Halves(null, null);
        }
        propagateLink(node);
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
        Run right = joinTrees(createRun(node.origin + offset, node.length - offset, node.link), node.right);
        node.length = offset;
        node.right = null;
        return new Halves(updateLength(node), right);
    }

    private static @Nullable Run joinTrees(@Nullable Run left, @Nullable Run right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        if (left.priority > right.priority) {
            propagateLink(left);
            left.right = joinTrees(left.right, right);
            return updateLength(left);
        }
        propagateLink(right);
        right.left = joinTrees(left, right.left);
        return updateLength(right);
    }

    private static boolean tryExtendLastRun(@Nullable Run node, long origin, int length, @Nullable String link) {
        if (node == null) {
            return false;
        }
        propagateLink(node);
        if (node.right == null && node.origin + node.length == origin && Objects.equals(node.link, link)) {
            node.length += length;
        } else if (!tryExtendLastRun(node.right, origin, length, link)) {
            return false;
        }
        updateLength(node);
        return true;
    }

    private static void visitRuns(@Nullable Run node, Consumer<Run> action) {
        if (node != null) {
            propagateLink(node);
            visitRuns(node.left, action);
            action.accept(node);
            visitRuns(node.right, action);
        }
    }

    private static void assignLink(@Nullable Run node, @Nullable String link) {
        if (node != null) {
            node.link = link;
            node.hasPendingLink = true;
        }
    }

    private static void propagateLink(Run node) {
        if (node.hasPendingLink) {
            node.hasPendingLink = false;
            assignLink(node.left, node.link);
            assignLink(node.right, node.link);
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
