package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.Arrays;

/**
 * The character IDs of one version or screen: a persistent B-tree of runs, so that an edit shares all but O(log n) nodes. A deletion merges
 * no nodes, because a rope lasts only as long as its {@link Window}.
 */
final class IdRope {
    private static final int MAX_WIDTH = 16;
    private static final IdRope[] NO_CHILDREN = {};

    /** Empty in a leaf. */
    private final IdRope[] children;

    /** For each child, the index at which it ends. In a leaf, the start and the end of each run. */
    private final long[] bounds;

    private final int length;

    /** Consecutive runs in two leaves count twice. */
    private final int runCount;

    private IdRope(IdRope[] children, long[] bounds, int length, int runCount) {
        this.runCount = runCount;
        this.children = children;
        this.bounds = bounds;
        this.length = length;
    }

    static IdRope fromRun(long startId, int length) {
        return new IdRope(NO_CHILDREN, new long[] {startId, startId + length}, length, 1);
    }

    private static IdRope createBranch(IdRope... children) {
        var ends = new long[children.length];
        int length = 0;
        int runCount = 0;
        for (int index = 0; index < children.length; index++) {
            runCount += children[index].runCount;
            length += children[index].length;
            ends[index] = length;
        }
        return new IdRope(children, ends, length, runCount);
    }

    private static IdRope createLeaf(long[] bounds) {
        long length = 0;
        for (int offset = 0; offset < bounds.length; offset += 2) {
            length += bounds[offset + 1] - bounds[offset];
        }
        return new IdRope(NO_CHILDREN, bounds, (int) length, bounds.length / 2);
    }

    int getLength() {
        return length;
    }

    int getRunCount() {
        return runCount;
    }

    /** Returns the part of {@code [start, end)} that exists. */
    IdList slice(int start, int end) {
        int firstIndex = Math.max(start, 0);
        int endIndex = Math.min(end, length);
        if (firstIndex >= endIndex) {
            return IdList.EMPTY;
        }
        IdRope node = this;
        while (!node.isLeaf()) {
            int child = node.findChild(firstIndex);
            if (endIndex > node.bounds[child]) {
                break;
            }
            firstIndex -= node.getChildStart(child);
            endIndex -= node.getChildStart(child);
            node = node.children[child];
        }
        var result = new IdList.Builder(node.countRuns(firstIndex, endIndex));
        node.appendRuns(firstIndex, endIndex, result);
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
                result = result.replaceRange(index, index + component.length(), 0, 0)
                        .splitRoot();
            } else if (component.isRetain()) {
                index += component.length();
            } else {
                IdList ids = cursor.readIds(component.length());
                for (int run = 0; run < ids.getRunCount(); run++) {
                    int count = (int) (ids.getRunEnd(run) - ids.getRunStart(run));
                    result = result.replaceRange(index, index, ids.getRunStart(run), count)
                            .splitRoot();
                    index += count;
                }
            }
        }
        return result;
    }

    private boolean isLeaf() {
        return children == NO_CHILDREN;
    }

    private boolean isOverfull() {
        return bounds.length > (isLeaf() ? 2 * MAX_WIDTH : MAX_WIDTH);
    }

    /** Returns the child that has {@code index}, or else the last. */
    private int findChild(int index) {
        int child = 0;
        while (child < children.length - 1 && bounds[child] <= index) {
            child++;
        }
        return child;
    }

    private int getChildStart(int child) {
        return child == 0 ? 0 : (int) bounds[child - 1];
    }

    private int countRuns(int start, int end) {
        if (end - start == 1) {
            return 1;
        } else if (start <= 0 && end >= length) {
            return runCount;
        }
        int count = 0;
        if (!isLeaf()) {
            for (int child = findChild(start); child < children.length && getChildStart(child) < end; child++) {
                count += children[child].countRuns(start - getChildStart(child), end - getChildStart(child));
            }
        } else {
            long index = 0;
            for (int offset = 0; offset < bounds.length && index < end; offset += 2) {
                index += bounds[offset + 1] - bounds[offset];
                count += index > start ? 1 : 0;
            }
        }
        return count;
    }

    private void appendRuns(int start, int end, IdList.Builder result) {
        if (isLeaf()) {
            result.addSlice(bounds, start, end);
            return;
        }
        for (int child = findChild(start); child < children.length && getChildStart(child) < end; child++) {
            children[child].appendRuns(start - getChildStart(child), end - getChildStart(child), result);
        }
    }

    /** Inserts the run of {@code count} IDs, or else deletes a range that leaves a character. The result may be {@link #isOverfull}. */
    private IdRope replaceRange(int start, int end, long startId, int count) {
        if (isLeaf()) {
            IdList ids = new IdList.Builder(bounds.length / 2 + 1)
                    .addSlice(bounds, 0, start)
                    .addRun(startId, startId + count)
                    .addSlice(bounds, end, length)
                    .build();
            return new IdRope(NO_CHILDREN, ids.getBounds(), ids.getLength(), ids.getRunCount());
        }
        int child = findChild(start);
        int childStart = getChildStart(child);
        if (start < 0 || end > bounds[child] || end - start == children[child].length) {
            return deleteInChildren(start, end);
        }
        IdRope changed = children[child].replaceRange(start - childStart, end - childStart, startId, count);
        if (changed.isOverfull()) {
            IdRope[] newChildren = Arrays.copyOf(children, children.length + 1);
            System.arraycopy(children, child + 1, newChildren, child + 2, children.length - child - 1);
            System.arraycopy(changed.splitNode(), 0, newChildren, child, 2);
            return createBranch(newChildren);
        }
        IdRope[] newChildren = children.clone();
        newChildren[child] = changed;
        long[] ends = bounds.clone();
        int lengthChange = count - (end - start);
        for (int later = child; later < ends.length; later++) {
            ends[later] += lengthChange;
        }
        return new IdRope(
                newChildren, ends, length + lengthChange, runCount + changed.runCount - children[child].runCount);
    }

    /** Each child loses a prefix or a suffix, so none gains a run. */
    private IdRope deleteInChildren(int start, int end) {
        var kept = new IdRope[children.length];
        int count = 0;
        for (int child = 0; child < children.length; child++) {
            int childStart = getChildStart(child);
            if (bounds[child] <= start || childStart >= end) {
                kept[count++] = children[child];
            } else if (childStart < start || bounds[child] > end) {
                kept[count++] = children[child].replaceRange(start - childStart, end - childStart, 0, 0);
            }
        }
        return count == 1 ? kept[0] : createBranch(Arrays.copyOf(kept, count));
    }

    private IdRope splitRoot() {
        return isOverfull() ? createBranch(splitNode()) : this;
    }

    private IdRope[] splitNode() {
        if (isLeaf()) {
            return new IdRope[] {
                createLeaf(Arrays.copyOf(bounds, MAX_WIDTH)),
                createLeaf(Arrays.copyOfRange(bounds, MAX_WIDTH, bounds.length))
            };
        }
        return new IdRope[] {
            createBranch(Arrays.copyOf(children, MAX_WIDTH / 2)),
            createBranch(Arrays.copyOfRange(children, MAX_WIDTH / 2, children.length))
        };
    }
}
