package dev.lattice.sequencer.shard;

import dev.lattice.runtime.budget.FairQueue;

/**
 * What a background task does. Each class has its own threads, so a backlog of slow tasks never stands in front of a fast
 * one, and within a class users take turns. The lookups are declared in the order of their urgency.
 */
public enum TaskClass {
    /** A point read, one page of history, or work on a small document. */
    LOOKUP(64, 8),
    /** The head of a document for a subscription that expects no edit. Thousands arrive when gateways fail. */
    SUBSCRIPTION_LOOKUP(128, 128),
    /** The head of a document that no client waits for. Thousands arrive after an owner change. */
    IDLE_LOOKUP(32, 32),
    /** A round of conflict checks for which no request waits. The limit leaves the other cores to keystrokes. */
    CONFLICT_CHECK(2, 2),
    /** One for which a request waits. */
    CONFLICT_QUERY(2, 2),
    /** The check of one user's large or old edits. */
    COSTLY_CHECK(2, 1),
    /** The load of a small document for its edits. Thousands arrive after an owner change, and no lookup may wait for them. */
    SMALL_LOAD(32, 8),
    /** Work for which a document's keystrokes wait: loading a large one, or preparing a large edit. */
    SEQUENCING(4, 1),
    /** Other work in proportion to the size of a document. */
    CONTENT(4, 1),
    /** Work in proportion to a span of history: a rebase, a past version or a comparison. */
    HISTORY(3, 1);

    /** The size of the read executor at which the slow classes together leave one thread for {@link #LOOKUP}. */
    public static final int READ_THREAD_COUNT = CONFLICT_QUERY.maxRunningCount
            + COSTLY_CHECK.maxRunningCount
            + SEQUENCING.maxRunningCount
            + CONTENT.maxRunningCount
            + HISTORY.maxRunningCount
            + 1;

    /** About a millisecond of work. */
    private static final int MAX_SMALL_CONTENT_BYTES = 128 << 10;

    private final int maxRunningCount;
    private final int maxUserCount;

    TaskClass(int maxRunningCount, int maxUserCount) {
        this.maxRunningCount = maxRunningCount;
        this.maxUserCount = maxUserCount;
    }

    /** Returns the class of work in proportion to {@code byteCount}. */
    public static TaskClass selectForContent(long byteCount) {
        return byteCount <= MAX_SMALL_CONTENT_BYTES ? LOOKUP : CONTENT;
    }

    boolean isConflictWork() {
        return this == CONFLICT_CHECK || this == CONFLICT_QUERY || this == COSTLY_CHECK;
    }

    /** Returns whether a user may be waiting for such a task. The others run at a low priority. */
    boolean isAwaited() {
        return this != CONFLICT_CHECK && this != IDLE_LOOKUP;
    }

    FairQueue createPermits() {
        return new FairQueue(maxRunningCount, maxUserCount);
    }
}
