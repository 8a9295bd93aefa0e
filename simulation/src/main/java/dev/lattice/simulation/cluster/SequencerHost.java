package dev.lattice.simulation.cluster;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.LogNode;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.sequencer.SequencerNode;
import dev.lattice.store.DocumentApplier;
import dev.lattice.testkit.SimulatedCrashMarker;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.SimulatedProcess;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A sequencer's machine. Its disk and its crash marker outlive the process. */
public final class SequencerHost extends Host {
    private record Program(SequencerNode node, ReplicatedLog log) {}

    private final SimulatedDisk disk;
    private final ObservedJournal journal;
    private SimulatedDisk backup;
    private SimulatedCrashMarker crashMarker = new SimulatedCrashMarker();
    private @Nullable Program program;
    private boolean restartAllowed;

    SequencerHost(SimulatedCluster cluster, String name, String cell) {
        super(cluster, name, cell);
        disk = createDisk();
        disk.setMaxDelay(cluster.getSettings().maxDiskDelay());
        backup = createDisk();
        journal = new ObservedJournal(cluster, name, disk.getJournal());
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public StoredReplicas getStoredReplicas() {
        return new StoredReplicas(disk.getStore(), cluster.getSettings().shardCount());
    }

    public long getSyncCount() {
        return journal.getSyncCount();
    }

    /** Returns the answer of {@code /readyz}: whether the node has joined and all its replicas count. */
    public boolean isReady() {
        return isRunning() && getProgram().node().isReady();
    }

    /** Returns whether the node believes that it serves {@code shard} with a quorum. */
    public boolean isServing(int shard) {
        return isRunning() && getProgram().log().hasQuorum(shard);
    }

    /** Reports the damaged values that nothing has read yet, as a read of them would. The node must be ready. */
    public void reportDamagedShards() {
        getStoredReplicas().listDamagedShards().forEach(getProgram().log()::reportCorruption);
    }

    /** Ends the process, and loses the shared memory. */
    public void cutPower() {
        kill();
        crashMarker = new SimulatedCrashMarker();
    }

    public void takeBackup() {
        disk.copyTo(backup);
    }

    /** Ends the process, and replaces the disk's contents with the latest backup. */
    public void restoreBackup() {
        kill();
        backup.copyTo(disk);
    }

    /**
     * Returns an action that rolls the disk and the crash marker back to their present state. It then resumes the present
     * process if {@code withProcess}, and otherwise starts a new one. A new one may exit once too, if the journal has lost
     * writes: a witness that it could not reach at its start can report them later.
     */
    public Runnable takeSnapshot(boolean withProcess) {
        SimulatedDisk savedDisk = createDisk();
        disk.copyTo(savedDisk);
        var savedMarker = new SimulatedCrashMarker();
        crashMarker.copyTo(savedMarker);
        Program savedProgram = program;
        long savedSyncCount = getSyncCount();
        Runnable startProcess =
                withProcess ? takeProcessSnapshot(type -> type.getNestHost() == ObservedLog.class) : this::start;
        return () -> {
            kill();
            savedDisk.copyTo(disk);
            savedMarker.copyTo(crashMarker);
            program = savedProgram;
            cluster.getCommitCheck().recordMachineRollback(getName());
            journal.setRolledBack(withProcess);
            restartAllowed = withProcess || getSyncCount() > savedSyncCount;
            startProcess.run();
        };
    }

    /** Ends the process, and empties the disk. */
    public void eraseDisk() {
        kill();
        createDisk().copyTo(disk);
    }

    @Override
    void startProgram(SimulatedProcess process) {
        // The store keeps its unsynced writes in the memory of the process.
        process.addExitListener(disk::dropUnsyncedWrites);
        process.setSupervisor(exception -> {
            if (!restartAllowed) {
                throw exception;
            }
            restartAllowed = false;
            cluster.getContext().countPath("log.rollback-exit");
            cluster.getContext().traceEvent(exception.toString());
            kill();
            journal.setRolledBack(false);
            start();
        });
        var environment = new LogEnvironment(
                getName(),
                getName(),
                getName(),
                cluster.usesCells() ? getCell() : "",
                process,
                cluster.getNetwork().attachProcess(process),
                cluster.getCoordinator().attachProcess(process),
                journal,
                disk.getStore(),
                crashMarker,
                disk.createSerialExecutor(process),
                disk.createSerialExecutor(process),
                disk.createParallelExecutor(process),
                cluster.getContext().getMetrics());
        var observedApplier = new ObservedApplier(new DocumentApplier(), cluster.getCommitCheck()::recordCommit);
        var log = new ObservedLog(
                cluster.getContext(),
                cluster.getCommitCheck(),
                getName(),
                new LogNode(environment, cluster.getSettings().log(), observedApplier));
        program = new Program(
                new SequencerNode(
                        environment,
                        log,
                        disk.getBlobStore(),
                        cluster.getSettings().sequencer()),
                log);
        program.node().start();
    }

    @Override
    void stopProgram(Runnable onStopped) {
        getProgram().node().stop(onStopped);
    }

    private Program getProgram() {
        return Objects.requireNonNull(program);
    }

    private SimulatedDisk createDisk() {
        return new SimulatedDisk(cluster.getContext().getSimulation());
    }
}
