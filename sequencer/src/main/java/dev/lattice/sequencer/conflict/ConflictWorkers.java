package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.store.ConflictState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps a {@link ConflictWorker} for each document whose conflicts are in use. */
public final class ConflictWorkers {
    private final EventLoop loop;
    private final ClusterLevel clusterLevel;
    private final CheckPacer pacer;
    private final SequencerMetrics metrics;
    private final Map<DocumentLog, ConflictWorker> workers = new HashMap<>();

    /** Has a document once for each stopped worker whose last marks may still commit. */
    private final List<DocumentLog> stoppingDocuments = new ArrayList<>();

    public ConflictWorkers(EventLoop loop, ClusterLevel clusterLevel, SequencerMetrics metrics) {
        this.metrics = metrics;
        this.loop = loop;
        this.pacer = new CheckPacer(loop);
        this.clusterLevel = clusterLevel;
    }

    /** Returns whether {@code document} has never had a conflict, and has neither a check nor a request that could add one. */
    public boolean isFreeOfConflicts(DocumentLog document) {
        return !document.getCommittedHead().conflicts().hasHadConflicts()
                && !document.hasPendingCheck()
                && !workers.containsKey(document)
                && !stoppingDocuments.contains(document);
    }

    /** The caller must give the worker a query at once. */
    public ConflictWorker getWorker(DocumentLog document) {
        return workers.computeIfAbsent(
                document,
                key -> new ConflictWorker(document, loop, clusterLevel, pacer, metrics, () -> removeWorker(document)));
    }

    /** Runs the pending checks of {@code document} and follows its marks, if it has any. */
    public void watchDocument(DocumentLog document) {
        ConflictState state = document.getCommittedHead().conflicts();
        if ((state.hasHadConflicts() || state.hasPendingCheck()) && !workers.containsKey(document)) {
            getWorker(document).onCommitted();
        }
    }

    private void removeWorker(DocumentLog document) {
        workers.remove(document);
        stoppingDocuments.add(document);
        document.awaitCommit(() -> stoppingDocuments.remove(document), failure -> stoppingDocuments.remove(document));
    }
}
