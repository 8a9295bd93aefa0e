package dev.lattice.ot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds a {@link Document} from content in UTF-8, which it validates and hashes in one pass and does not decode. Its
 * methods throw {@link InvalidDeltaException}.
 */
public final class DocumentBuilder implements Utf8RunVisitor {
    /** The first edit in a leaf decodes all of it. At three bytes per unit, it still exceeds {@link RopeLeaf#MIN_LENGTH}. */
    private static final int LEAF_BYTES = 2048;

    private static final int MAX_CONTINUATION_BYTES = 3;
    private static final int MAX_LEAF_RUN_COUNT = RopeLeaf.MIN_LENGTH;

    private final ContentScanner scanner = new ContentScanner();
    private final List<RopeNode> leaves = new ArrayList<>();
    private final byte[] leafBytes = new byte[LEAF_BYTES + MAX_CONTINUATION_BYTES];
    private final int[] runEnds = new int[MAX_LEAF_RUN_COUNT];
    private final Attributes[] runAttributes = new Attributes[MAX_LEAF_RUN_COUNT];
    private int byteCount;
    private int runCount;
    private long leafStartIndex;

    @Override
    public void visitRun(byte[] utf8, int start, int end, Attributes attributes) {
        scanner.continueRun(attributes);
        for (int partStart = start; partStart < end; ) {
            int partEnd = partStart + Math.min(end - partStart, LEAF_BYTES - byteCount);
            int maxPartEnd = Math.min(end, partEnd + MAX_CONTINUATION_BYTES);
            while (partEnd < maxPartEnd && PackedLeaf.isContinuationByte(utf8[partEnd])) {
                partEnd++;
            }
            scanner.scanText(utf8, partStart, partEnd, attributes);
            System.arraycopy(utf8, partStart, leafBytes, byteCount, partEnd - partStart);
            byteCount += partEnd - partStart;
            if (runCount > 0 && runAttributes[runCount - 1].equals(attributes)) {
                runCount--;
            }
            runEnds[runCount] = PackedLeaf.packOffsets((int) (scanner.getLength() - leafStartIndex), byteCount);
            runAttributes[runCount++] = attributes;
            if (byteCount >= LEAF_BYTES || runCount == MAX_LEAF_RUN_COUNT) {
                finishLeaf();
            }
            partStart = partEnd;
        }
    }

    /** Returns the document, with its checksum computed. */
    public Document build() {
        if (runCount > 0) {
            finishLeaf();
        }
        scanner.finishContent();
        RopeNode root = concatenateLeaves(0, leaves.size());
        root.getChecksum();
        return new Document(root);
    }

    private void finishLeaf() {
        var leaf = new PackedLeaf(
                Arrays.copyOf(leafBytes, byteCount),
                Arrays.copyOf(runEnds, runCount),
                Arrays.copyOf(runAttributes, runCount),
                scanner.takeChecksum());
        // A short last leaf must be a RopeLeaf to merge into its neighbour. Caches count two bytes per unit, and CJK
        // text has three.
        leaves.add(leaf.length < RopeLeaf.MIN_LENGTH || byteCount > 2 * leaf.length ? leaf.unpack() : leaf);
        leafStartIndex = scanner.getLength();
        byteCount = 0;
        runCount = 0;
    }

    private RopeNode concatenateLeaves(int start, int end) {
        int middle = (start + end) >>> 1;
        return end - start == 1
                ? leaves.get(start)
                : RopeBranch.concatenate(concatenateLeaves(start, middle), concatenateLeaves(middle, end));
    }
}
