package dev.lattice.sequencer.document;

import dev.lattice.ot.Document;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.store.DocumentVersion;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A {@link DocumentSequencer} in the cache, with its timers: the checksum after a pause, trimming, and idle eviction. */
final class ActiveDocument implements DocumentLog.Listener {
    /** In time for the heartbeat that a gateway sends 500 ms after a busy document's last entry. */
    private static final long BUSY_CHECKSUM_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

    /** In time for any other heartbeat that is due within 4 s. Most pauses between keystrokes are shorter. */
    private static final long CHECKSUM_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_950);

    /** A gateway takes a document for busy after 50 writes without a pause of 500 ms. */
    private static final int BUSY_COMMIT_COUNT = 25;

    private static final long BUSY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    /** Deltas stay available for transformation for one to two intervals. */
    private static final long TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final int MIN_RECENT_ENTRY_COUNT = 16;

    final DocumentLog log;
    final DocumentSequencer sequencer;

    /** Set by each edit and cleared by the cache, which evicts only documents that were not edited since its last pass. */
    boolean recentlyUsed;

    private final ActiveDocuments cache;
    private final EventLoop loop;
    private final SequencerSettings settings;
    private EventLoop.Timer trimTimer;
    private EventLoop.@Nullable Timer checksumTimer;
    private long lastCommitAtNanos;
    private int commitCountSincePause;
    private long seqAtLastTrim;
    private long seqAtLastLoadSample;
    private long heapBytes;
    private boolean closed;

    ActiveDocument(ActiveDocuments cache, DocumentLog log, EventLoop loop, SequencerSettings settings) {
        this.cache = cache;
        this.log = log;
        this.loop = loop;
        this.settings = settings;
        sequencer = new DocumentSequencer(
                log,
                loop,
                settings,
                cache.clusterLevel,
                cache.getWaitingBytes(),
                cache.getLoopShares(),
                this::updateHeapBytes);
        lastCommitAtNanos = loop.getNanoTime();
        seqAtLastLoadSample = log.getAssignedSeq();
        trimTimer = cache.timers.schedule(TRIM_INTERVAL_NANOS, this::trimState);
    }

    void startLoading(@Nullable DocumentVersion base) {
        log.addListener(this);
        sequencer.loadContent(base, this::onClosed);
    }

    @Override
    public void onCommitted() {
        recentlyUsed = true;
        long nowNanos = loop.getNanoTime();
        commitCountSincePause = nowNanos - lastCommitAtNanos < BUSY_PAUSE_NANOS
                ? Math.min(commitCountSincePause, BUSY_COMMIT_COUNT) + 1
                : 1;
        lastCommitAtNanos = nowNanos;
        if (checksumTimer != null && commitCountSincePause == BUSY_COMMIT_COUNT) {
            checksumTimer.cancel();
            checksumTimer = null;
        }
        if (checksumTimer == null) {
            checksumTimer = cache.timers.schedule(getChecksumDelayNanos(), this::checkForPause);
        }
    }

    @Override
    public void onEditsReleased() {
        sequencer.drainQueue();
    }

    @Override
    public void onClosed(Failure failure) {
        leaveCache();
        sequencer.failQueuedSubmissions(failure);
    }

    /** Evicts this document unless an edit is waiting or uncommitted. */
    boolean tryEvict() {
        if (!sequencer.isIdle()) {
            return false;
        }
        if (checksumTimer != null) {
            announceChecksum();
        }
        leaveCache();
        return true;
    }

    /** Returns the number of edits since the last call. */
    long sampleEditCount() {
        long editCount = log.getAssignedSeq() - seqAtLastLoadSample;
        seqAtLastLoadSample += editCount;
        return editCount;
    }

    private long getChecksumDelayNanos() {
        return commitCountSincePause >= BUSY_COMMIT_COUNT ? BUSY_CHECKSUM_DELAY_NANOS : CHECKSUM_DELAY_NANOS;
    }

    private void checkForPause() {
        checksumTimer = null;
        long remainingNanos = lastCommitAtNanos + getChecksumDelayNanos() - loop.getNanoTime();
        if (remainingNanos > 0) {
            checksumTimer = cache.timers.schedule(remainingNanos, this::checkForPause);
        } else if (log.getUncommittedCount() == 0) {
            announceChecksum();
        }
    }

    private void announceChecksum() {
        // A record that is not an edit can commit while the content loads.
        Document content = sequencer.copyContent();
        if (content != null) {
            log.announceChecksum(content.getChecksum());
        }
    }

    private void trimState() {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - lastCommitAtNanos >= TimeUnit.MILLISECONDS.toNanos(settings.idleTimeoutMillis()) && tryEvict()) {
            return;
        }
        trimTimer = cache.timers.schedule(TRIM_INTERVAL_NANOS, this::trimState);
        sequencer.removeOldState(
                Math.min(seqAtLastTrim, log.getCommittedSeq() - MIN_RECENT_ENTRY_COUNT),
                nowNanos - 2 * TRIM_INTERVAL_NANOS);
        seqAtLastTrim = log.getCommittedSeq();
        updateHeapBytes();
    }

    private void updateHeapBytes() {
        if (!closed) {
            long previousBytes = heapBytes;
            heapBytes = sequencer.estimateHeapBytes();
            cache.addHeapBytes(heapBytes - previousBytes);
        }
    }

    private void leaveCache() {
        if (closed) {
            return;
        }
        closed = true;
        trimTimer.cancel();
        if (checksumTimer != null) {
            checksumTimer.cancel();
        }
        cache.removeDocument(this, heapBytes);
        log.removeListener(this);
    }
}
