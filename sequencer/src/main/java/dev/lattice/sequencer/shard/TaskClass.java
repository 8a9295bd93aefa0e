package dev.lattice.sequencer.shard;

/**
 * How long a background task takes. Each class has its own limit on submitted tasks, so a backlog of slow ones never
 * stands in front of a fast one.
 */
public enum TaskClass {
    /** A point read, one page of history, or work on a small document. */
    LOOKUP(64, 65_536),
    /** The head of a document that no client waits for. Thousands arrive after an owner change. */
    IDLE_LOOKUP(32, 65_536),
    /** Work in proportion to the size of a document or an edit. */
    CONTENT(4, 65_536),
    /** Work in proportion to a span of history. */
    HISTORY(1, 1024),
    /** A past version, a list of versions or a comparison. No edit waits for these. */
    VERSIONS(1, 256);

    /** The size of the read executor at which the slow classes together leave one thread for {@link #LOOKUP}. */
    public static final int READ_THREAD_COUNT =
            CONTENT.maxRunningCount + HISTORY.maxRunningCount + VERSIONS.maxRunningCount + 1;

    /** About a millisecond of work. */
    private static final int MAX_SMALL_CONTENT_BYTES = 128 << 10;

    final int maxRunningCount;
    final int maxQueuedCount;

    TaskClass(int maxRunningCount, int maxQueuedCount) {
        this.maxRunningCount = maxRunningCount;
        this.maxQueuedCount = maxQueuedCount;
    }

    /** Returns the class of work in proportion to {@code byteCount}. */
    public static TaskClass selectForContent(long byteCount) {
        return byteCount <= MAX_SMALL_CONTENT_BYTES ? LOOKUP : CONTENT;
    }
}
