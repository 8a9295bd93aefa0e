package dev.lattice.ot;

/** Builds a balanced rope from consecutive inserts, in linear time. */
final class RopeBuilder {
    /** Leaves spare capacity, so that the first keystroke in a leaf does not split it. */
    private static final int INITIAL_LEAF_LENGTH = RopeLeaf.MAX_LENGTH * 7 / 8;

    private final Delta delta;
    private final char[] leafText = new char[INITIAL_LEAF_LENGTH];
    private int componentIndex;
    private int componentOffset;

    private RopeBuilder(Delta delta, int componentIndex) {
        this.delta = delta;
        this.componentIndex = componentIndex;
    }

    /** Returns the rope of the components from {@code startIndex} to before {@code endIndex}, all of them inserts. */
    static RopeNode buildRope(Delta delta, int startIndex, int endIndex) {
        Component first = delta.getComponent(startIndex);
        if (endIndex - startIndex == 1 && first.length() <= RopeLeaf.MAX_LENGTH) {
            return RopeLeaf.createUniform(first.text(), first.attributes());
        }
        int length = 0;
        for (int index = startIndex; index < endIndex; index++) {
            length += delta.getComponent(index).length();
        }
        int leafCount = (length + INITIAL_LEAF_LENGTH - 1) / INITIAL_LEAF_LENGTH;
        return new RopeBuilder(delta, startIndex).readTree(length, leafCount);
    }

    private RopeNode readTree(int length, int leafCount) {
        if (leafCount == 1) {
            return readLeaf(length);
        }
        int leftLeafCount = leafCount / 2;
        int leftLength = (int) ((long) length * leftLeafCount / leafCount);
        RopeNode left = readTree(leftLength, leftLeafCount);
        return RopeBranch.concatenate(left, readTree(length - leftLength, leafCount - leftLeafCount));
    }

    private RopeLeaf readLeaf(int length) {
        var runs = new RopeLeaf.Builder(countLeafRuns(length));
        int filledLength = 0;
        while (filledLength < length) {
            Component insert = delta.getComponent(componentIndex);
            int runLength = Math.min(insert.length() - componentOffset, length - filledLength);
            insert.text().getChars(componentOffset, componentOffset + runLength, leafText, filledLength);
            filledLength += runLength;
            runs.addRun(runLength, insert.attributes());
            componentOffset += runLength;
            if (componentOffset == insert.length()) {
                componentIndex++;
                componentOffset = 0;
            }
        }
        return runs.build(new String(leafText, 0, length));
    }

    private int countLeafRuns(int length) {
        int runCount = 0;
        for (int coveredLength = -componentOffset; coveredLength < length; runCount++) {
            coveredLength += delta.getComponent(componentIndex + runCount).length();
        }
        return runCount;
    }
}
