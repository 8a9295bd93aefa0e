package dev.lattice.ot;

import java.util.function.UnaryOperator;

/** A node of an immutable AVL tree of formatted text. Edits copy the path to the root and share the rest. */
abstract sealed class RopeNode permits RopeLeaf, PackedLeaf, RopeBranch {
    /** Receives a range of {@code text} that has one set of attributes. */
    interface RunVisitor {
        void visitRun(String text, int start, int end, Attributes attributes);
    }

    final int length;

    /** A byte, which leaves room for {@link #hasNewline} in the same word. */
    final byte height;

    final boolean hasNewline;

    /** Counts each maximal run once, so it does not depend on the shape of the tree. */
    final long formatBytes;

    final Attributes firstAttributes;
    final Attributes lastAttributes;

    // 0 until computed. Unsynchronized, like String.hash: every thread computes the same value.
    private int checksum;

    RopeNode(
            int length,
            int height,
            boolean hasNewline,
            long formatBytes,
            Attributes firstAttributes,
            Attributes lastAttributes) {
        this.length = length;
        this.height = (byte) height;
        this.hasNewline = hasNewline;
        this.formatBytes = formatBytes;
        this.firstAttributes = firstAttributes;
        this.lastAttributes = lastAttributes;
    }

    final int getChecksum() {
        int result = checksum;
        if (result == 0) {
            result = computeChecksum();
            checksum = result;
        }
        return result;
    }

    final void setChecksum(int knownChecksum) {
        checksum = knownChecksum;
    }

    /** Returns the {@link #formatBytes} of the leaves that have a part of the non-empty range. */
    long sumLeafFormatBytes(int start, int end) {
        return formatBytes;
    }

    abstract int computeChecksum();

    abstract char getCharAt(int index);

    /** Returns the index of the first newline from {@code start}, or -1. */
    abstract int findNewline(int start);

    /** Visits the non-empty range in order. A run that spans leaves is visited once for each leaf. */
    abstract void visitRuns(int start, int end, RunVisitor visitor);

    abstract void appendTo(Utf8RunMerger merger);

    abstract RopeNode replaceRange(int start, int end, RopeNode replacement);

    /** Passes the attributes of each run of the non-empty range through {@code change}, in order. */
    abstract RopeNode formatRange(int start, int end, UnaryOperator<Attributes> change);
}
