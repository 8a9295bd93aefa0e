package dev.lattice.simulation;

import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Returns a sequencer's machine to a snapshot, after it has committed edits with one peer while the other was out. The
 * steps are scripted, because a resumed process is only promised to be noticed on a new link.
 */
final class RollbackSchedule {
    private static final Duration MAX_GAP = Duration.ofSeconds(4);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterRun run;
    private final ScheduleContext context;
    private final RandomGenerator random;

    RollbackSchedule(ClusterRun run) {
        this.run = run;
        this.context = run.context;
        this.random = context.getRandom();
    }

    void runSchedule() {
        run.start();
        runForGap();
        String documentId = Workload.getDocumentId(0);
        List<SequencerHost> replicas = new ArrayList<>(run.cluster.getRecord(documentId).replicas().stream()
                .map(nodeId -> run.cluster.findSequencer(nodeId).orElseThrow())
                .toList());
        SequencerHost restored = replicas.remove(random.nextInt(replicas.size()));
        SequencerHost lagging = replicas.remove(random.nextInt(replicas.size()));
        SequencerHost witness = replicas.remove(0);

        boolean resumed = random.nextBoolean();
        context.countPath(resumed ? "fault.rollback-and-resume" : "fault.rollback-and-restart");
        context.traceEvent("FAULT snapshot of %s, lagging=%s, resumed=%b"
                .formatted(restored.getName(), lagging.getName(), resumed));
        Runnable restoreSnapshot = restored.takeSnapshot(resumed);
        if (random.nextInt(8) == 0) {
            restored.kill();
            restored.start();
            run.waitUntil("the restart", STEP_TIMEOUT, restored::isReady);
        }
        Runnable returnLagging = takeOutReplica(lagging);
        DocumentHistory history = run.cluster.getCommitCheck().getHistory(documentId);
        // Commits that are under way may have reached the lagging replica, or the snapshot.
        run.runFor(Duration.ofMillis(50));
        long seq = history.getCommittedSeq();
        run.waitUntil("a commit without one replica", STEP_TIMEOUT, () -> history.getCommittedSeq() > seq);
        runForGap();

        restored.kill();
        if (random.nextInt(4) > 0) {
            witness.kill();
        }
        runForGap();
        List<Runnable> returns = new ArrayList<>(List.of(restoreSnapshot, returnLagging));
        // Any other sequencer may be a delegate.
        for (SequencerHost host : run.cluster.getSequencers()) {
            if (!List.of(restored, lagging, witness).contains(host) && random.nextInt(3) == 0) {
                returns.add(takeOutReplica(host));
            }
        }
        while (!returns.isEmpty()) {
            context.traceEvent("END of a rollback step");
            returns.remove(random.nextInt(returns.size())).run();
            runForGap();
        }
        run.runFor(MAX_GAP);
        witness.start();
        run.finish();
    }

    private Runnable takeOutReplica(Host host) {
        if (random.nextBoolean()) {
            host.pause();
            return host::resume;
        }
        host.kill();
        return host::start;
    }

    private void runForGap() {
        run.runFor(context.pickDuration(MAX_GAP, 8));
    }
}
