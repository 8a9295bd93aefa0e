package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.document.ActiveDocuments;
import dev.lattice.sequencer.document.ByteBudget;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.store.ConflictState;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps a {@link ConflictWorker} for each document whose conflicts are in use, and has the node's budget for them. */
public final class ConflictWorkers {
    /** The queued entries have this part of the budget, and the detectors the rest. */
    private static final int QUEUE_SHARE_DIVISOR = 10;

    final EventLoop loop;
    final ClusterLevel clusterLevel;
    final ActiveDocuments activeDocuments;
    final SequencerMetrics metrics;
    final DetectorCache detectors = new DetectorCache();
    final ByteBudget queuedBytes;

    private final SequencerSettings settings;
    private final Map<DocumentLog, ConflictWorker> workers = new HashMap<>();

    /** Has a document once for each stopped worker whose last records may still commit. */
    private final List<DocumentLog> stoppingDocuments = new ArrayList<>();

    public ConflictWorkers(
            EventLoop loop,
            ClusterLevel clusterLevel,
            SequencerSettings settings,
            ActiveDocuments activeDocuments,
            SequencerMetrics metrics,
            MeterRegistry registry) {
        this.loop = loop;
        this.clusterLevel = clusterLevel;
        this.activeDocuments = activeDocuments;
        this.metrics = metrics;
        this.settings = settings;
        queuedBytes = new ByteBudget(settings.conflictBytes() / QUEUE_SHARE_DIVISOR);
        Gauge.builder(
                        "lattice.sequencer.conflict.bytes",
                        this,
                        workers -> workers.detectors.getByteCount() + workers.queuedBytes.getReservedBytes())
                .description("Estimated heap of the conflict detectors, their queues and their cached versions")
                .register(registry);
        FunctionCounter.builder("lattice.sequencer.conflict.releases", detectors, DetectorCache::getReleaseCount)
                .description("Windows of conflict detectors that were released to stay within their budget")
                .register(registry);
    }

    /** Returns whether {@code document} has never had a conflict, and has neither a check nor a request that could add one. */
    public boolean isFreeOfConflicts(DocumentLog document) {
        return !document.getCommittedHead().conflicts().hasHadConflicts()
                && !document.hasPendingCheck()
                && !workers.containsKey(document)
                && !stoppingDocuments.contains(document);
    }

    public void addQuery(DocumentLog document, ConflictQuery query) {
        getWorker(document).addQuery(query);
    }

    /** Runs the pending checks of {@code document} and follows its conflicts, if it has any. */
    public void watchDocument(DocumentLog document) {
        ConflictState state = document.getCommittedHead().conflicts();
        if ((state.hasHadConflicts() || state.hasPendingCheck()) && !workers.containsKey(document)) {
            getWorker(document).onCommitted();
        }
    }

    /** Starts the checks that an edit or an earlier owner has left, although {@code document} may have no subscriber. */
    public void resumeChecks(DocumentLog document) {
        if (document.hasPendingCheck()) {
            watchDocument(document);
        }
    }

    /** Half of the budget is lent by the cache of active documents, and only while that has room. */
    void updateBudget() {
        long halfBytes = settings.conflictBytes() / 2;
        long lentBytes = Math.max(0, Math.min(halfBytes, settings.cacheBytes() - activeDocuments.getHeapBytes()));
        detectors.setMaxBytes(halfBytes + lentBytes - settings.conflictBytes() / QUEUE_SHARE_DIVISOR);
    }

    void removeWorker(DocumentLog document) {
        workers.remove(document);
        stoppingDocuments.add(document);
        document.awaitCommit(() -> stoppingDocuments.remove(document), failure -> stoppingDocuments.remove(document));
    }

    private ConflictWorker getWorker(DocumentLog document) {
        return workers.computeIfAbsent(document, key -> new ConflictWorker(this, document));
    }
}
