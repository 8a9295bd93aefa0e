package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.sequencer.store.ConflictState;
import java.util.HashMap;
import java.util.Map;

/** Keeps a {@link ConflictWorker} for each document whose conflicts are in use. */
public final class ConflictWorkers {
    private final EventLoop loop;
    private final ClusterLevel clusterLevel;
    private final CheckPacer pacer;
    private final SequencerMetrics metrics;
    private final Map<DocumentLog, ConflictWorker> workers = new HashMap<>();

    public ConflictWorkers(EventLoop loop, ClusterLevel clusterLevel, SequencerMetrics metrics) {
        this.metrics = metrics;
        this.loop = loop;
        this.pacer = new CheckPacer(loop);
        this.clusterLevel = clusterLevel;
    }

    /** Returns whether {@code document} has never had a conflict, and has no check that could find one. */
    public static boolean isFreeOfConflicts(DocumentLog document) {
        return !document.getCommittedHead().conflicts().hasHadConflicts() && !document.hasPendingCheck();
    }

    /** The caller must give the worker a query at once. */
    public ConflictWorker getWorker(DocumentLog document) {
        return workers.computeIfAbsent(
                document,
                key -> new ConflictWorker(
                        document, loop, clusterLevel, pacer, metrics, () -> workers.remove(document)));
    }

    /** Runs the pending checks of {@code document} and follows its marks, if it has any. */
    public void watchDocument(DocumentLog document) {
        ConflictState state = document.getCommittedHead().conflicts();
        if ((state.hasHadConflicts() || state.hasPendingCheck()) && !workers.containsKey(document)) {
            getWorker(document).onCommitted();
        }
    }
}
