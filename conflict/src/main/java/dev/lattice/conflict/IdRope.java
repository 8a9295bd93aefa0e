package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The character IDs of one version or screen: a persistent AVL tree of runs, so that an edit shares all but O(log n) nodes. */
final class IdRope {
    private final @Nullable IdRope left;
    private final @Nullable IdRope right;
    private final long startId;
    private final int runLength;
    private final int length;
    private final int height;

    private IdRope(@Nullable IdRope left, long startId, int runLength, @Nullable IdRope right) {
        this.left = left;
        this.right = right;
        this.startId = startId;
        this.runLength = runLength;
        length = getLength(left) + runLength + getLength(right);
        height = 1 + Math.max(getHeight(left), getHeight(right));
    }

    static IdRope fromRun(long startId, int length) {
        return new IdRope(null, startId, length, null);
    }

    int getLength() {
        return length;
    }

    /** Returns the part of {@code [start, end)} that exists. */
    IdList slice(int start, int end) {
        var result = new IdList.Builder();
        if (start < end) {
            appendRuns(this, start, end, result);
        }
        return result.build();
    }

    /** Returns the result of {@code delta}, which inserts {@code insertedIds} and keeps the last character. */
    IdRope applyDelta(Delta delta, IdList insertedIds) {
        IdRope result = this;
        var cursor = new IdList.Cursor(insertedIds);
        int index = 0;
        for (int componentIndex = 0; componentIndex < delta.getComponentCount(); componentIndex++) {
            Component component = delta.getComponent(componentIndex);
            if (component.isDelete()) {
                result = Objects.requireNonNull(deleteRange(result, index, index + component.length()));
            } else if (component.isRetain()) {
                index += component.length();
            } else {
                IdList ids = cursor.readIds(component.length());
                for (int run = 0; run < ids.getRunCount(); run++) {
                    int count = (int) (ids.getRunEnd(run) - ids.getRunStart(run));
                    result = insertRun(result, index, ids.getRunStart(run), count);
                    index += count;
                }
            }
        }
        return result;
    }

    private static void appendRuns(@Nullable IdRope node, int start, int end, IdList.Builder result) {
        if (node == null || end <= 0 || start >= node.length) {
            return;
        }
        int runStart = getLength(node.left);
        int runEnd = runStart + node.runLength;
        if (start < runStart) {
            appendRuns(node.left, start, end, result);
        }
        if (start < runEnd && end > runStart) {
            long firstId = node.startId - runStart;
            result.addRun(firstId + Math.max(start, runStart), firstId + Math.min(end, runEnd));
        }
        if (end > runEnd) {
            appendRuns(node.right, start - runEnd, end - runEnd, result);
        }
    }

    private static IdRope insertRun(@Nullable IdRope node, int index, long startId, int count) {
        if (node == null) {
            return fromRun(startId, count);
        }
        int offset = index - getLength(node.left);
        if (offset <= 0) {
            return join(insertRun(node.left, index, startId, count), node.startId, node.runLength, node.right);
        }
        if (offset >= node.runLength) {
            IdRope right = insertRun(node.right, offset - node.runLength, startId, count);
            return join(node.left, node.startId, node.runLength, right);
        }
        return join(
                join(node.left, node.startId, offset, null),
                startId,
                count,
                join(null, node.startId + offset, node.runLength - offset, node.right));
    }

    private static @Nullable IdRope deleteRange(@Nullable IdRope node, int start, int end) {
        if (node == null || end <= 0 || start >= node.length) {
            return node;
        }
        if (start <= 0 && end >= node.length) {
            return null;
        }
        int runStart = getLength(node.left);
        int runEnd = runStart + node.runLength;
        IdRope left = deleteRange(node.left, start, end);
        IdRope right = deleteRange(node.right, start - runEnd, end - runEnd);
        int prefixLength = Math.max(0, Math.min(node.runLength, start - runStart));
        int suffixLength = Math.max(0, Math.min(node.runLength, runEnd - end));
        long suffixId = node.startId + node.runLength - suffixLength;
        if (prefixLength > 0) {
            return join(
                    left,
                    node.startId,
                    prefixLength,
                    suffixLength == 0 ? right : join(null, suffixId, suffixLength, right));
        }
        return suffixLength > 0 ? join(left, suffixId, suffixLength, right) : concat(left, right);
    }

    private static @Nullable IdRope concat(@Nullable IdRope left, @Nullable IdRope right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        IdRope first = right;
        while (first.left != null) {
            first = first.left;
        }
        return join(left, first.startId, first.runLength, deleteRange(right, 0, first.runLength));
    }

    /** Returns a balanced tree of {@code left}, the run and {@code right}, whatever their heights. */
    private static IdRope join(@Nullable IdRope left, long startId, int runLength, @Nullable IdRope right) {
        if (left != null && left.height > getHeight(right) + 1) {
            IdRope joined = join(left.right, startId, runLength, right);
            if (joined.height <= getHeight(left.left) + 1) {
                return left.withChildren(left.left, joined);
            }
            IdRope inner = joined.left;
            return inner == null || inner.height <= getHeight(joined.right)
                    ? joined.withChildren(left.withChildren(left.left, inner), joined.right)
                    : inner.withChildren(
                            left.withChildren(left.left, inner.left), joined.withChildren(inner.right, joined.right));
        }
        if (right != null && right.height > getHeight(left) + 1) {
            IdRope joined = join(left, startId, runLength, right.left);
            if (joined.height <= getHeight(right.right) + 1) {
                return right.withChildren(joined, right.right);
            }
            IdRope inner = joined.right;
            return inner == null || inner.height <= getHeight(joined.left)
                    ? joined.withChildren(joined.left, right.withChildren(inner, right.right))
                    : inner.withChildren(
                            joined.withChildren(joined.left, inner.left), right.withChildren(inner.right, right.right));
        }
        return new IdRope(left, startId, runLength, right);
    }

    private IdRope withChildren(@Nullable IdRope newLeft, @Nullable IdRope newRight) {
        return new IdRope(newLeft, startId, runLength, newRight);
    }

    private static int getLength(@Nullable IdRope node) {
        return node == null ? 0 : node.length;
    }

    private static int getHeight(@Nullable IdRope node) {
        return node == null ? 0 : node.height;
    }
}
