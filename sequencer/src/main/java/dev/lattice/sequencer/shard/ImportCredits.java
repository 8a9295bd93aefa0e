package dev.lattice.sequencer.shard;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Flow control between a node's creations and the archivers that follow its log. Each read by an archiver grants the bytes
 * that creations may append until its next one, so an import runs at the archiver's rate. No other record needs credit. See
 * journal/archive-faults.md.
 */
public final class ImportCredits {
    /** Outside an import, creations of up to this size in all do not wait for the archiver's next round. */
    static final long IDLE_CREDIT_BYTES = 8 << 20;

    static final long MIN_CREDIT_BYTES = 2 << 20;

    /** An archiver that has stopped, or whose destination fails, delays creations for no longer than this. */
    static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** Creations get {@link #EXTRA_CREDIT_BYTES} after this time without credit, which is before the import queue refuses them. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long EXTRA_CREDIT_BYTES = 1 << 20;

    /** An import lasts until the creations between any two reads have been smaller than this for the timeout. */
    private static final long MIN_IMPORT_BYTES = 1 << 20;

    private static final long IMPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** An archiver that is current may fall behind by what it has stored within this time. */
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Answer(long timeNanos, long byteCount) {}

    private static final class Follower {
        final ArrayDeque<Answer> recentAnswers = new ArrayDeque<>();
        long creditBytes;
        long consumedBytes;
        long progressNanos;
        long importEndNanos = Long.MIN_VALUE;

        /** The last time at which a creation was appended with credit. */
        long creditedNanos;

        boolean isExtraCreditDue(long nowNanos) {
            return consumedBytes > creditBytes && nowNanos - creditedNanos >= MAX_WAIT_NANOS;
        }
    }

    private final EventLoop loop;
    private final Map<Object, Follower> followersByLink = new HashMap<>();

    public ImportCredits(EventLoop loop) {
        this.loop = loop;
    }

    /**
     * Records an answer to an archiver that has accepted the previous one.
     *
     * @param hasBacklog whether the answer lacks committed entries
     */
    public void grantCredit(Object link, long answerBytes, boolean hasBacklog) {
        long nowNanos = loop.getNanoTime();
        Follower follower = followersByLink.computeIfAbsent(link, unused -> new Follower());
        if (hasBacklog || follower.consumedBytes >= MIN_IMPORT_BYTES) {
            follower.importEndNanos = nowNanos + IMPORT_TIMEOUT_NANOS;
        }
        follower.recentAnswers.removeIf(answer -> nowNanos - answer.timeNanos() > RATE_WINDOW_NANOS);
        long storedBytes =
                follower.recentAnswers.stream().mapToLong(Answer::byteCount).sum();
        if (hasBacklog) {
            // The backlog shrinks, and users can still create documents.
            follower.creditBytes = answerBytes * 3 / 4;
        } else {
            follower.creditBytes = Math.max(storedBytes, isImporting(link) ? MIN_CREDIT_BYTES : IDLE_CREDIT_BYTES);
        }
        follower.recentAnswers.add(new Answer(nowNanos, answerBytes));
        follower.consumedBytes = 0;
        follower.progressNanos = nowNanos;
    }

    /** Returns whether creations may soon wait for the next read on {@code link}. */
    public boolean isImporting(Object link) {
        Follower follower = followersByLink.get(link);
        return follower != null && loop.getNanoTime() < follower.importEndNanos;
    }

    public void removeFollower(Object link) {
        followersByLink.remove(link);
    }

    /** Returns whether a creation may start. */
    public boolean hasCredit() {
        long nowNanos = loop.getNanoTime();
        return followersByLink.values().stream()
                .allMatch(follower -> follower.consumedBytes <= follower.creditBytes
                        || follower.isExtraCreditDue(nowNanos)
                        || nowNanos - follower.progressNanos > PROGRESS_TIMEOUT_NANOS);
    }

    void consumeBytes(long byteCount) {
        long nowNanos = loop.getNanoTime();
        for (Follower follower : followersByLink.values()) {
            if (follower.isExtraCreditDue(nowNanos)) {
                follower.creditBytes = follower.consumedBytes + EXTRA_CREDIT_BYTES;
            }
            if (follower.consumedBytes <= follower.creditBytes) {
                follower.creditedNanos = nowNanos;
            }
            follower.consumedBytes += byteCount;
        }
    }
}
