package dev.lattice.log.harness;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.LogNode;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.log.storage.DiskContents;
import dev.lattice.log.storage.DiskRecovery;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.storage.CrashMarker;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.testkit.SimulatedCrashMarker;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.SimulatedProcess;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A simulated machine that runs a {@link LogNode}. Its disk and crash marker outlive the process. */
public final class TestNode {
    private record RunningNode(SimulatedProcess process, LogEnvironment environment, LogNode log, LogUser user) {}

    private final LogCluster cluster;
    private final String nodeId;
    private final SimulatedDisk disk;
    private Journal journal;
    private KeyValueStore store;
    private MeterRegistry metrics = new SimpleMeterRegistry();
    private SimulatedCrashMarker crashMarker = new SimulatedCrashMarker();
    private @Nullable RunningNode running;
    private boolean stopping;
    private boolean supervised;
    private String zone;
    private String cell = "";
    private int restartCount;

    TestNode(LogCluster cluster, String nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.zone = nodeId;
        this.disk = new SimulatedDisk(cluster.getSimulation());
        this.journal = disk.getJournal();
        this.store = disk.getStore();
    }

    /** Makes later starts use these instead of the simulated disk's contents. */
    public void replaceStorage(Journal newJournal, KeyValueStore newStore) {
        journal = newJournal;
        store = newStore;
    }

    /** Takes effect at the next start. */
    public void setCell(String newCell) {
        cell = newCell;
    }

    /** Takes effect at the next start. */
    public void setZone(String newZone) {
        zone = newZone;
    }

    public String getNodeId() {
        return nodeId;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedProcess getProcess() {
        return Objects.requireNonNull(running).process();
    }

    public LogEnvironment getEnvironment() {
        return Objects.requireNonNull(running).environment();
    }

    public ReplicatedLog getLog() {
        return Objects.requireNonNull(running).log();
    }

    public LogUser getUser() {
        return Objects.requireNonNull(running).user();
    }

    /** Returns a counter of the current or last start. */
    public long getCount(String counterName) {
        return (long) metrics.counter("lattice.log." + counterName).count();
    }

    public boolean isRunning() {
        return running != null;
    }

    /** Returns whether the node has joined the cluster and is not paused. */
    public boolean isActive() {
        return running != null
                && running.user().hasJoined()
                && !running.process().isPaused();
    }

    public boolean isServing(int shard) {
        return isActive() && getUser().isServing(shard);
    }

    public boolean isVerified() {
        return isActive() && getLog().getHealth().unverifiedShards().isEmpty();
    }

    /** Starts the node unless it is running. */
    public void start() {
        if (running != null) {
            return;
        }
        var process = new SimulatedProcess(cluster.getSimulation(), nodeId);
        process.setSupervisor(exception -> {
            if (!supervised) {
                throw exception;
            }
            restartCount++;
            kill();
            start();
        });
        metrics = new SimpleMeterRegistry();
        var environment = new LogEnvironment(
                nodeId,
                nodeId,
                zone,
                cell,
                process,
                cluster.getNetwork().attachProcess(process),
                cluster.getCoordinator().attachProcess(process),
                journal,
                store,
                crashMarker,
                disk.createSerialExecutor(process),
                disk.createSerialExecutor(process),
                disk.createParallelExecutor(process),
                metrics);
        var log = new LogNode(environment, cluster.getSettings(), new RecordingApplier());
        running = new RunningNode(process, environment, log, new LogUser(cluster, log, store));
        log.start(running.user());
    }

    /** Begins a graceful shutdown, at the end of which the process exits. */
    public void stop() {
        if (running != null && !stopping && !running.process().isPaused()) {
            stopping = true;
            running.log().stop(this::kill);
        }
    }

    /** Completes a graceful shutdown, which proves the disk current at the next start. */
    public void stopAndWait() {
        stop();
        cluster.waitUntil("the shutdown of " + nodeId, () -> !isRunning());
    }

    public void kill() {
        if (running != null) {
            running.process().kill();
            running = null;
            stopping = false;
        }
    }

    public CrashMarker getCrashMarker() {
        return crashMarker;
    }

    public void cutPower() {
        kill();
        disk.dropUnsyncedWrites();
        crashMarker = new SimulatedCrashMarker();
    }

    public SimulatedDisk createBackup() {
        var backup = new SimulatedDisk(cluster.getSimulation());
        disk.copyTo(backup);
        return backup;
    }

    /** Kills the process and replaces the disk's contents. */
    public void restoreDisk(SimulatedDisk backup) {
        kill();
        backup.copyTo(disk);
    }

    /** Returns an action that kills the process, and returns the disk and the crash marker to their present state. */
    public Runnable saveDiskAndMarker() {
        SimulatedDisk backup = createBackup();
        var savedMarker = new SimulatedCrashMarker();
        crashMarker.copyTo(savedMarker);
        return () -> {
            restoreDisk(backup);
            savedMarker.copyTo(crashMarker);
        };
    }

    /** Like {@link #saveDiskAndMarker}, but the action also resumes the present process from its present state. */
    public Runnable saveMachine() {
        RunningNode savedNode = Objects.requireNonNull(running);
        Runnable restoreDiskAndMarker = saveDiskAndMarker();
        Runnable resumeProcess = savedNode.process().takeSnapshot(type -> type.getNestHost() == LogUser.class);
        return () -> {
            restoreDiskAndMarker.run();
            running = savedNode;
            resumeProcess.run();
        };
    }

    /** Makes a process that finds itself rolled back start again, instead of failing the test. */
    public void enableSupervisor() {
        supervised = true;
    }

    /** Returns how often the supervisor has started the node again. */
    public int getRestartCount() {
        return restartCount;
    }

    public void eraseDisk() {
        restoreDisk(new SimulatedDisk(cluster.getSimulation()));
    }

    /** Returns what a restart would find on the disk now. */
    public DiskContents readDisk() {
        return DiskRecovery.readDisk(
                Objects.requireNonNull(running).environment(),
                cluster.readRecord(MetadataTable.CLUSTER, ClusterConfig.KEY));
    }

    public List<RecordedEntry> readStoredEntries(int shard) {
        return RecordingApplier.readEntries(store, shard);
    }

    /** Reads every stored value of {@code shard}, reports damage to the log, and returns whether there was none. */
    public boolean scrubShard(int shard) {
        try {
            for (byte tag : "spec".getBytes(StandardCharsets.US_ASCII)) {
                byte[] startKey = EntryApplier.createKeyPrefix(shard);
                byte[] endKey = EntryApplier.createKeyPrefix(shard + 1);
                startKey[0] = tag;
                endKey[0] = tag;
                store.scanRange(startKey, endKey, item -> true);
            }
            return true;
        } catch (StorageException exception) {
            if (isActive()) {
                getLog().reportCorruption(shard);
            }
            return false;
        }
    }
}
