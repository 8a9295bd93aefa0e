package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.document.ActiveDocuments;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.store.ConflictState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps a {@link ConflictWorker} for each document whose conflicts are in use. */
public final class ConflictWorkers {
    private static final int CACHE_SHARE_DIVISOR = 4;

    final EventLoop loop;
    final ClusterLevel clusterLevel;
    final ActiveDocuments activeDocuments;
    final SequencerMetrics metrics;

    private final long maxHeapBytes;
    private final Map<DocumentLog, ConflictWorker> workers = new HashMap<>();

    /** Has a document once for each stopped worker whose last records may still commit. */
    private final List<DocumentLog> stoppingDocuments = new ArrayList<>();

    private long heapBytes;

    public ConflictWorkers(
            EventLoop loop,
            ClusterLevel clusterLevel,
            SequencerSettings settings,
            ActiveDocuments activeDocuments,
            SequencerMetrics metrics) {
        this.loop = loop;
        this.clusterLevel = clusterLevel;
        this.activeDocuments = activeDocuments;
        this.metrics = metrics;
        this.maxHeapBytes = settings.cacheBytes() / CACHE_SHARE_DIVISOR;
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

    void addHeapBytes(long byteCount) {
        heapBytes += byteCount;
    }

    /** Returns whether idle workers must stop at once. */
    boolean isOverBudget() {
        return heapBytes > maxHeapBytes;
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
