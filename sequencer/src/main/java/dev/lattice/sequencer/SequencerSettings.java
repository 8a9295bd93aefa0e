package dev.lattice.sequencer;

import java.time.Duration;

/**
 * The memory and work limits of a sequencer node.
 *
 * @param cacheBytes the estimated heap of all active documents, above which the least recently edited are evicted
 * @param conflictBytes the estimated heap of all conflict detectors, their queues and their cached versions. It falls to half
 *     of this as the active documents fill {@code cacheBytes}
 * @param idleTimeoutMillis how long an active document stays in memory without an edit
 * @param maxTransformEntries how far an edit's {@code baseSeq} may be behind; also the most uncommitted entries of a document
 * @param maxInlineCost the work, in delta components, that one document may do on the event loop without yielding; a
 *     single edit that costs more is prepared on another thread
 * @param maxWaitingEdits the most edits that may wait for one document
 * @param maxWaitingBytes the most bytes of small edits that may wait on the node
 * @param maxLiveFrameBytes the most entry bytes in one frame of a live link; gateways read the rest with requests
 * @param uploadTimeoutMillis how long the staged parts of an unfinished creation are kept after the latest one, at least;
 *     under one owner they expire within twice this time
 * @param busyEntriesPerSecond from this rate of commits in its replicas, the node has no capacity to own all of them
 */
public record SequencerSettings(
        long cacheBytes,
        long conflictBytes,
        long idleTimeoutMillis,
        int maxTransformEntries,
        int maxInlineCost,
        int maxWaitingEdits,
        long maxWaitingBytes,
        int maxLiveFrameBytes,
        long uploadTimeoutMillis,
        int busyEntriesPerSecond) {

    /** Five times as long as a gateway waits for the answer to a part. */
    private static final long DEFAULT_UPLOAD_TIMEOUT_MILLIS = 300_000;

    /** About half of what saturates an owner. See journal/short-cells.md. */
    private static final int BUSY_ENTRIES_PER_CORE_SECOND = 2_000;

    /** Further cores add little capacity, since one event loop orders all edits. */
    private static final int MAX_USED_CORE_COUNT = 4;

    /** Suits a heap of 1 GiB or more. */
    public static final SequencerSettings DEFAULT =
            new SequencerSettings(384L << 20, 60_000, 16_384, 50_000, 8192, 128L << 20, 256 << 10);

    /** Takes the default share for conflicts and upload timeout, and the busy rate of a large machine. */
    public SequencerSettings(
            long cacheBytes,
            long idleTimeoutMillis,
            int maxTransformEntries,
            int maxInlineCost,
            int maxWaitingEdits,
            long maxWaitingBytes,
            int maxLiveFrameBytes) {
        this(
                cacheBytes,
                computeConflictBytes(cacheBytes),
                idleTimeoutMillis,
                maxTransformEntries,
                maxInlineCost,
                maxWaitingEdits,
                maxWaitingBytes,
                maxLiveFrameBytes,
                DEFAULT_UPLOAD_TIMEOUT_MILLIS,
                MAX_USED_CORE_COUNT * BUSY_ENTRIES_PER_CORE_SECOND);
    }

    /** Returns a quarter of the heap, where the cache has three eighths. */
    private static long computeConflictBytes(long cacheBytes) {
        return cacheBytes / 3 * 2;
    }

    /** Returns the memory for requests and large edits: a quarter of the heap, where the cache has three eighths. */
    public long getBudgetBytes() {
        return Math.max(cacheBytes, DEFAULT.cacheBytes) / 3 * 2;
    }

    public SequencerSettings withCacheBytes(long newCacheBytes) {
        return withTuning(
                newCacheBytes, computeConflictBytes(newCacheBytes), uploadTimeoutMillis, busyEntriesPerSecond);
    }

    public SequencerSettings withConflictBytes(long newConflictBytes) {
        return withTuning(cacheBytes, newConflictBytes, uploadTimeoutMillis, busyEntriesPerSecond);
    }

    public SequencerSettings withUploadTimeout(Duration uploadTimeout) {
        return withTuning(cacheBytes, conflictBytes, uploadTimeout.toMillis(), busyEntriesPerSecond);
    }

    public SequencerSettings withCoreCount(int coreCount) {
        return withBusyRate(Math.min(coreCount, MAX_USED_CORE_COUNT) * BUSY_ENTRIES_PER_CORE_SECOND);
    }

    public SequencerSettings withBusyRate(int entriesPerSecond) {
        return withTuning(cacheBytes, conflictBytes, uploadTimeoutMillis, entriesPerSecond);
    }

    private SequencerSettings withTuning(
            long newCacheBytes, long newConflictBytes, long newUploadTimeoutMillis, int newBusyEntriesPerSecond) {
        return new SequencerSettings(
                newCacheBytes,
                newConflictBytes,
                idleTimeoutMillis,
                maxTransformEntries,
                maxInlineCost,
                maxWaitingEdits,
                maxWaitingBytes,
                maxLiveFrameBytes,
                newUploadTimeoutMillis,
                newBusyEntriesPerSecond);
    }
}
