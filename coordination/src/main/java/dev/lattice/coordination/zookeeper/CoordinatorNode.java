package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.placement.Placement;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.LevelMigration;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** A coordinator: a ZooKeeper member, its control endpoint, and placement while it is ZooKeeper's leader. */
public final class CoordinatorNode implements AutoCloseable {
    private final MemberDisk disk;
    private final MemberSupervisor supervisor;
    private final ControlServer controlServer;
    private final ZooKeeperMetadataStore store;
    private volatile boolean isLevelChecked;

    private CoordinatorNode(CoordinatorSettings settings, MemberDisk disk, EventLoop loop) throws IOException {
        MemberAddress self = settings.ensemble().getMember(settings.address());
        this.disk = disk;
        supervisor = new MemberSupervisor(settings.ensemble(), self, disk, loop);
        controlServer = new ControlServer(settings.ensemble(), self, supervisor);
        store = new ZooKeeperMetadataStore(settings.ensemble(), loop);
    }

    /** Returns without waiting for a quorum. Close the node before {@code loop}. */
    public static CoordinatorNode start(CoordinatorSettings settings, EventLoop loop, MeterRegistry metrics) {
        CoordinatorNode node;
        try {
            node = openNode(settings, loop);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "Cannot start coordinator address=%s with dataDirectory=%s: %s"
                            .formatted(settings.address(), settings.dataDirectory(), exception.getMessage()),
                    exception);
        }
        node.supervisor.start();
        Gauge.builder("lattice.coordination.zookeeper.leader", () -> node.isLeader() ? 1 : 0)
                .description("1 on the coordinator that leads and runs placement")
                .register(metrics);
        Gauge.builder(
                        "lattice.coordination.zookeeper.serving",
                        () -> node.supervisor.getReport().state().isServing() ? 1 : 0)
                .description("1 while this coordinator is synchronized with a quorum")
                .register(metrics);
        Gauge.builder(
                        "lattice.coordination.disk.healthy",
                        () -> node.supervisor.getReport().diskFailing() ? 0 : 1)
                .description("0 while this coordinator's disk stalls or fails")
                .register(metrics);
        loop.execute(() -> new Placement(loop, node.store, settings.placement(), metrics, node::isLeader).start());
        loop.execute(() -> new LevelMigration(loop, node.store).checkLevel(() -> node.isLevelChecked = true));
        return node;
    }

    /** Returns whether this member is synchronized with a quorum and has a working disk, so that another one may be stopped. */
    public boolean isReady() {
        return findUnreadyReason().isEmpty();
    }

    public Optional<String> findUnreadyReason() {
        MemberReport report = supervisor.getReport();
        if (report.diskFailing()) {
            return Optional.of("its disk is stalled or failing");
        }
        if (!report.state().isServing()) {
            return Optional.of("it is in no quorum");
        }
        // A failed check halts this member, and a rolling upgrade must not have stopped the next one by then.
        return isLevelChecked ? Optional.empty() : Optional.of("it is checking the cluster's feature level");
    }

    public boolean isLeader() {
        return supervisor.getReport().state() == State.LEADING;
    }

    @Override
    public void close() {
        controlServer.close();
        store.close();
        try (disk) {
            supervisor.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static CoordinatorNode openNode(CoordinatorSettings settings, EventLoop loop) throws IOException {
        var disk = new MemberDisk(settings.dataDirectory());
        try {
            return new CoordinatorNode(settings, disk, loop);
        } catch (IOException | RuntimeException exception) {
            disk.close();
            throw exception;
        }
    }
}
