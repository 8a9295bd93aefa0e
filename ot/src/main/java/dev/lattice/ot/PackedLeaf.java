package dev.lattice.ot;

import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;

/**
 * A leaf of stored content that is still in UTF-8. Most of a loaded document is never edited, and in this form it needs
 * no decoding, no encoding for the next snapshot, and half the memory. An edit replaces it by {@link RopeLeaf}s. See
 * journal/cold-loads.md.
 */
final class PackedLeaf extends RopeNode {
    private static final int OFFSET_BITS = 16;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    /** Well-formed, so the leaf's boundaries split no surrogate pair. */
    private final byte[] utf8;

    /** The end of each run, from {@link #packOffsets}. */
    private final int[] runEnds;

    private final Attributes[] runAttributes;

    PackedLeaf(byte[] utf8, int[] runEnds, Attributes[] runAttributes, int checksum) {
        super(
                runEnds[runEnds.length - 1] >>> OFFSET_BITS,
                0,
                containsNewline(utf8),
                sumFormatBytes(runAttributes),
                runAttributes[0],
                runAttributes[runAttributes.length - 1]);
        this.utf8 = utf8;
        this.runEnds = runEnds;
        this.runAttributes = runAttributes;
        setChecksum(checksum);
    }

    static int packOffsets(int unitOffset, int byteOffset) {
        return unitOffset << OFFSET_BITS | byteOffset;
    }

    static boolean isContinuationByte(byte value) {
        return (value & 0xC0) == 0x80;
    }

    RopeNode unpack() {
        var content = new DeltaBuilder();
        for (int run = 0; run < runEnds.length; run++) {
            content.insert(decodeRun(run), runAttributes[run]);
        }
        return RopeBuilder.buildRope(content.build(), 0, runEnds.length);
    }

    @Override
    int computeChecksum() {
        return unpack().getChecksum();
    }

    @Override
    char getCharAt(int index) {
        int run = findRun(index);
        return decodeRun(run).charAt(index - getUnitStart(run));
    }

    @Override
    int findNewline(int start) {
        return new String(utf8, StandardCharsets.UTF_8).indexOf('\n', start);
    }

    @Override
    void visitRuns(int start, int end, RunVisitor visitor) {
        for (int run = findRun(start); getUnitStart(run) < end; run++) {
            String text = decodeRun(run);
            int runStart = getUnitStart(run);
            visitor.visitRun(
                    text, Math.max(0, start - runStart), Math.min(text.length(), end - runStart), runAttributes[run]);
        }
    }

    @Override
    void appendTo(Utf8RunMerger merger) {
        for (int run = 0; run < runEnds.length; run++) {
            merger.addBytes(utf8, getByteStart(run), getByteStart(run + 1), runAttributes[run]);
        }
    }

    @Override
    RopeNode replaceRange(int start, int end, RopeNode replacement) {
        return start == 0 && end == length ? replacement : unpack().replaceRange(start, end, replacement);
    }

    @Override
    RopeNode formatRange(int start, int end, UnaryOperator<Attributes> change) {
        return unpack().formatRange(start, end, change);
    }

    private String decodeRun(int run) {
        int start = getByteStart(run);
        return new String(utf8, start, getByteStart(run + 1) - start, StandardCharsets.UTF_8);
    }

    private int findRun(int index) {
        int run = 0;
        while (getUnitStart(run + 1) <= index) {
            run++;
        }
        return run;
    }

    private int getUnitStart(int run) {
        return run == 0 ? 0 : runEnds[run - 1] >>> OFFSET_BITS;
    }

    private int getByteStart(int run) {
        return run == 0 ? 0 : runEnds[run - 1] & OFFSET_MASK;
    }

    private static boolean containsNewline(byte[] utf8) {
        for (byte value : utf8) {
            if (value == '\n') {
                return true;
            }
        }
        return false;
    }

    private static long sumFormatBytes(Attributes[] runAttributes) {
        long formatBytes = 0;
        for (Attributes attributes : runAttributes) {
            formatBytes += attributes.getFormatBytes();
        }
        return formatBytes;
    }
}
