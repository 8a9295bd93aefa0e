package dev.lattice.ot;

import java.util.function.UnaryOperator;

/** The concatenation of two subtrees whose heights differ by at most 1. */
final class RopeBranch extends RopeNode {
    private final RopeNode left;
    private final RopeNode right;

    private RopeBranch(RopeNode left, RopeNode right) {
        super(
                left.length + right.length,
                Math.max(left.height, right.height) + 1,
                left.hasNewline || right.hasNewline,
                left.formatBytes
                        + right.formatBytes
                        - (left.lastAttributes.equals(right.firstAttributes)
                                ? left.lastAttributes.getFormatBytes()
                                : 0),
                left.firstAttributes,
                right.lastAttributes);
        this.left = left;
        this.right = right;
    }

    /** Concatenates two trees. A short leaf is merged into its neighbour, so deletions leave no fragments. */
    static RopeNode concatenate(RopeNode left, RopeNode right) {
        if (left.length == 0 || right.length == 0) {
            return left.length == 0 ? right : left;
        }
        if (right.length < RopeLeaf.MIN_LENGTH) {
            return left.replaceRange(left.length, left.length, right);
        }
        if (left.length < RopeLeaf.MIN_LENGTH) {
            return right.replaceRange(0, 0, left);
        }
        return joinBalanced(left, right);
    }

    private static RopeNode joinBalanced(RopeNode left, RopeNode right) {
        if (left.height > right.height + 1) {
            var branch = (RopeBranch) left;
            return rebalance(branch.left, joinBalanced(branch.right, right));
        }
        if (right.height > left.height + 1) {
            var branch = (RopeBranch) right;
            return rebalance(joinBalanced(left, branch.left), branch.right);
        }
        return new RopeBranch(left, right);
    }

    /** Joins trees whose heights differ by at most 2, with a single or a double rotation. */
    private static RopeNode rebalance(RopeNode left, RopeNode right) {
        if (left.height > right.height + 1) {
            var outer = (RopeBranch) left;
            if (outer.left.height >= outer.right.height) {
                return new RopeBranch(outer.left, new RopeBranch(outer.right, right));
            }
            var inner = (RopeBranch) outer.right;
            return new RopeBranch(new RopeBranch(outer.left, inner.left), new RopeBranch(inner.right, right));
        }
        if (right.height > left.height + 1) {
            var outer = (RopeBranch) right;
            if (outer.right.height >= outer.left.height) {
                return new RopeBranch(new RopeBranch(left, outer.left), outer.right);
            }
            var inner = (RopeBranch) outer.left;
            return new RopeBranch(new RopeBranch(left, inner.left), new RopeBranch(inner.right, outer.right));
        }
        return new RopeBranch(left, right);
    }

    @Override
    int computeChecksum() {
        return Checksums.concatenate(left.getChecksum(), right.getChecksum(), right.length);
    }

    @Override
    long sumLeafFormatBytes(int start, int end) {
        if (start <= 0 && end >= length) {
            return formatBytes;
        }
        return (start < left.length ? left.sumLeafFormatBytes(start, end) : 0)
                + (end > left.length ? right.sumLeafFormatBytes(start - left.length, end - left.length) : 0);
    }

    @Override
    char getCharAt(int index) {
        return index < left.length ? left.getCharAt(index) : right.getCharAt(index - left.length);
    }

    @Override
    int findNewline(int start) {
        int index = start < left.length && left.hasNewline ? left.findNewline(start) : -1;
        if (index >= 0 || !right.hasNewline) {
            return index;
        }
        index = right.findNewline(Math.max(start - left.length, 0));
        return index < 0 ? index : left.length + index;
    }

    @Override
    void visitRuns(int start, int end, RunVisitor visitor) {
        if (start < left.length) {
            left.visitRuns(start, Math.min(end, left.length), visitor);
        }
        if (end > left.length) {
            right.visitRuns(Math.max(start - left.length, 0), end - left.length, visitor);
        }
    }

    @Override
    void appendTo(Utf8RunMerger merger) {
        left.appendTo(merger);
        right.appendTo(merger);
    }

    @Override
    RopeNode replaceRange(int start, int end, RopeNode replacement) {
        if (start == 0 && end == length) {
            return replacement;
        }
        if (end <= left.length) {
            return concatenate(left.replaceRange(start, end, replacement), right);
        }
        if (start >= left.length) {
            return concatenate(left, right.replaceRange(start - left.length, end - left.length, replacement));
        }
        return concatenate(
                left.replaceRange(start, left.length, replacement),
                right.replaceRange(0, end - left.length, RopeLeaf.EMPTY));
    }

    @Override
    RopeNode formatRange(int start, int end, UnaryOperator<Attributes> change) {
        // Unpacking a leaf changes its height.
        return joinBalanced(
                start < left.length ? left.formatRange(start, Math.min(end, left.length), change) : left,
                end > left.length
                        ? right.formatRange(Math.max(start - left.length, 0), end - left.length, change)
                        : right);
    }
}
