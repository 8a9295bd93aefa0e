package dev.lattice.ot;

import java.util.Arrays;
import java.util.function.UnaryOperator;

/** A short text with its runs of attributes. A leaf boundary may fall inside a surrogate pair. */
final class RopeLeaf extends RopeNode {
    static final int MAX_LENGTH = 1024;

    /** Only a root is shorter. */
    static final int MIN_LENGTH = MAX_LENGTH / 4;

    private static final char[] NO_RUN_STARTS = {};
    private static final Attributes[] PLAIN_RUN = {Attributes.NONE};

    static final RopeLeaf EMPTY = createUniform("", Attributes.NONE);

    private final String text;

    /** The start offset of each run after the first. */
    private final char[] runStarts;

    private final Attributes[] runAttributes;

    private RopeLeaf(String text, char[] runStarts, Attributes[] runAttributes, long formatBytes) {
        super(
                text.length(),
                0,
                text.indexOf('\n') >= 0,
                formatBytes,
                runAttributes[0],
                runAttributes[runAttributes.length - 1]);
        this.text = text;
        this.runStarts = runStarts;
        this.runAttributes = runAttributes;
    }

    /** {@code text} must not be longer than {@link #MAX_LENGTH}. */
    static RopeLeaf createUniform(String text, Attributes attributes) {
        Attributes[] runAttributes = attributes.isEmpty() ? PLAIN_RUN : new Attributes[] {attributes};
        return new RopeLeaf(text, NO_RUN_STARTS, runAttributes, attributes.getFormatBytes());
    }

    @Override
    int computeChecksum() {
        char[] units = text.toCharArray();
        int checksum = 0;
        for (int run = 0; run < runAttributes.length; run++) {
            checksum = Checksums.appendRun(checksum, units, getRunStart(run), getRunEnd(run), runAttributes[run]);
        }
        return checksum;
    }

    @Override
    char getCharAt(int index) {
        return text.charAt(index);
    }

    @Override
    int findNewline(int start) {
        return text.indexOf('\n', start);
    }

    @Override
    void visitRuns(int start, int end, RunVisitor visitor) {
        int runStart = start;
        for (int run = findRun(start); runStart < end; run++) {
            int runEnd = Math.min(getRunEnd(run), end);
            visitor.visitRun(text, runStart, runEnd, runAttributes[run]);
            runStart = runEnd;
        }
    }

    @Override
    void appendTo(Utf8RunMerger merger) {
        visitRuns(0, length, merger);
    }

    @Override
    RopeNode replaceRange(int start, int end, RopeNode replacement) {
        if (!(replacement instanceof RopeLeaf inserted)) {
            return RopeBranch.concatenate(
                    RopeBranch.concatenate(getSlice(0, start), replacement), getSlice(end, length));
        }
        String newText = text.substring(0, start) + inserted.text + text.substring(end);
        RopeLeaf result;
        if (runStarts.length == 0
                && inserted.runStarts.length == 0
                && (inserted.length == 0 || inserted.firstAttributes.equals(firstAttributes))) {
            result = new RopeLeaf(newText, runStarts, runAttributes, formatBytes);
        } else {
            var runs = new Builder(runAttributes.length + inserted.runAttributes.length + 1);
            visitRuns(0, start, runs);
            inserted.visitRuns(0, inserted.length, runs);
            visitRuns(end, length, runs);
            result = runs.build(newText);
        }
        if (result.length <= MAX_LENGTH) {
            return result;
        }
        int middle = result.length / 2;
        return RopeBranch.concatenate(result.getSlice(0, middle), result.getSlice(middle, result.length));
    }

    @Override
    RopeNode formatRange(int start, int end, UnaryOperator<Attributes> change) {
        var runs = new Builder(runAttributes.length + 2);
        visitRuns(0, start, runs);
        visitRuns(
                start,
                end,
                (source, runStart, runEnd, attributes) -> runs.addRun(runEnd - runStart, change.apply(attributes)));
        visitRuns(end, length, runs);
        return runs.build(text);
    }

    private RopeLeaf getSlice(int start, int end) {
        var runs = new Builder(runAttributes.length);
        visitRuns(start, end, runs);
        return runs.build(text.substring(start, end));
    }

    private int findRun(int index) {
        int match = Arrays.binarySearch(runStarts, (char) index);
        return match >= 0 ? match + 1 : -match - 1;
    }

    private int getRunStart(int run) {
        return run == 0 ? 0 : runStarts[run - 1];
    }

    private int getRunEnd(int run) {
        return run == runStarts.length ? length : runStarts[run];
    }

    /** Collects the runs of one leaf, and merges neighbours with equal attributes. */
    static final class Builder implements RunVisitor {
        private final char[] runStarts;
        private final Attributes[] runAttributes;
        private int runCount;
        private int length;
        private long formatBytes;

        Builder(int maxRunCount) {
            runStarts = new char[maxRunCount];
            runAttributes = new Attributes[maxRunCount];
        }

        @Override
        public void visitRun(String text, int start, int end, Attributes attributes) {
            addRun(end - start, attributes);
        }

        void addRun(int runLength, Attributes attributes) {
            if (runCount == 0 || !runAttributes[runCount - 1].equals(attributes)) {
                runStarts[runCount] = (char) length;
                runAttributes[runCount++] = attributes;
                formatBytes += attributes.getFormatBytes();
            }
            length += runLength;
        }

        RopeLeaf build(String text) {
            if (runCount <= 1) {
                return runCount == 0 ? EMPTY : createUniform(text, runAttributes[0]);
            }
            return new RopeLeaf(
                    text,
                    Arrays.copyOfRange(runStarts, 1, runCount),
                    Arrays.copyOf(runAttributes, runCount),
                    formatBytes);
        }
    }
}
