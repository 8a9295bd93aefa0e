package dev.lattice.conflict;

/**
 * The limits of a {@link ConflictDetector}. Results depend on them, so every owner uses {@link #DEFAULT}, whatever its heap.
 *
 * @param maxReplayCount an edit that names an older version is marked without a check
 * @param replayMarginCount the most entries before the oldest named version, from which the screens of concurrent edits are rebuilt
 * @param maxReplayBytes a replay fails once {@link EditChecker#estimateHeapBytes} exceeds this
 * @param minSegmentLength in entries. Only their size or their work ends a shorter segment
 */
record DetectorLimits(
        int maxReplayCount, int replayMarginCount, long maxReplayBytes, int minSegmentLength, int maxSegmentLength) {
    /** {@code maxReplayBytes} has room for {@code maxReplayCount} keystrokes. */
    static final DetectorLimits DEFAULT = new DetectorLimits(100_000, 128, 192 << 20, 1024, 32_768);

    /** The limit for a version that only a concurrent entry or an undeclared move needs. */
    static final int MAX_INDIRECT_REPLAY_COUNT = 20_000;

    /** The limit of one replay, and of the entries of a segment apart from its most expensive one. See {@link WorkCounter}. */
    static final long MAX_WORK_UNITS = 60_000_000;
}
