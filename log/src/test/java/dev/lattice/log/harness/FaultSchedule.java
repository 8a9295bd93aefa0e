package dev.lattice.log.harness;

import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Random faults for one seed. Any number of nodes may crash, pause or lose power at once, but a disk loses data only
 * while every other replica is intact, which is the failure model that the log promises to survive.
 */
public final class FaultSchedule {
    private final LogCluster cluster;
    private final SplittableRandom random;
    private final Map<String, SimulatedDisk> backups = new HashMap<>();
    private final List<Consumer<TestNode>> faults = List.of(
            TestNode::kill,
            TestNode::cutPower,
            TestNode::stop,
            this::pauseNode,
            this::isolateNode,
            this::blockRoute,
            this::blockCoordinator,
            this::resetConnections,
            this::stallDisk,
            this::fillDisk,
            this::changePlan,
            this::changePlan,
            this::loseData,
            this::loseData,
            this::takeBackup,
            this::failWholeCluster);

    public FaultSchedule(LogCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
    }

    public void injectFaults(int faultCount) {
        cluster.getNetwork().setDelayRange(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(6)));
        cluster.getNetwork().setSendBufferBytes(1024 << random.nextInt(8));
        for (TestNode node : cluster.getNodes()) {
            node.getDisk().setMaxDelay(Duration.ofMillis(1L << random.nextInt(6)));
        }
        for (int count = 0; count < faultCount; count++) {
            pickElement(faults).accept(pickElement(cluster.getNodes()));
            // Short gaps land inside the takeovers and restarts that the previous fault caused.
            cluster.runFor(Duration.ofMillis(random.nextInt(4 << random.nextInt(11))));
            if (random.nextInt(4) == 0) {
                endFaults();
                cluster.runFor(Duration.ofMillis(random.nextInt(3000)));
            } else if (random.nextBoolean()) {
                cluster.getNodes().forEach(TestNode::start);
            }
        }
    }

    public void endFaults() {
        cluster.getNetwork().healPartitions();
        cluster.getCoordinator().setAvailable(true);
        for (TestNode node : cluster.getNodes()) {
            node.getDisk().setStalled(false);
            node.getDisk().setFull(false);
            node.start();
            node.getProcess().resume();
        }
    }

    /** Reports damaged values on the members, and returns whether every member is verified and undamaged. */
    public boolean scrubReplicas() {
        boolean intact = true;
        for (TestNode node : cluster.getNodes()) {
            intact &= node.isVerified();
            for (int shard : cluster.streamShards().toArray()) {
                intact &= node.scrubShard(shard);
            }
        }
        return intact;
    }

    private void loseData(TestNode node) {
        if (!scrubReplicas()) {
            return;
        }
        switch (random.nextInt(4)) {
            case 0 -> node.eraseDisk();
            case 1 -> node.restoreDisk(backups.getOrDefault(node.getNodeId(), node.createBackup()));
            case 2 -> {
                node.kill();
                node.getDisk().corruptJournal();
            }
            default -> node.getDisk().corruptStore();
        }
        if (random.nextBoolean()) {
            node.cutPower();
        }
    }

    private void takeBackup(TestNode node) {
        backups.put(node.getNodeId(), node.createBackup());
    }

    private void failWholeCluster(TestNode unused) {
        switch (random.nextInt(3)) {
            case 0 -> cluster.getNodes().forEach(TestNode::kill);
            case 1 -> cluster.getNodes().forEach(TestNode::cutPower);
            default -> cluster.getCoordinator().setAvailable(false);
        }
    }

    private void pauseNode(TestNode node) {
        if (node.isRunning()) {
            node.getProcess().pause();
        }
    }

    private void isolateNode(TestNode node) {
        cluster.isolateNode(node);
    }

    private void blockRoute(TestNode node) {
        cluster.getNetwork()
                .blockRoute(node.getNodeId(), pickElement(cluster.getNodes()).getNodeId());
    }

    private void blockCoordinator(TestNode node) {
        if (random.nextBoolean()) {
            cluster.getNetwork().blockRoute(node.getNodeId(), SimulatedCoordinator.HOST);
        }
        cluster.getNetwork().blockRoute(SimulatedCoordinator.HOST, node.getNodeId());
    }

    private void resetConnections(TestNode node) {
        cluster.getNetwork().resetConnections(node.getNodeId(), 0.7);
    }

    private void stallDisk(TestNode node) {
        node.getDisk().setStalled(true);
    }

    private void fillDisk(TestNode node) {
        node.getDisk().setFull(true);
    }

    private void changePlan(TestNode preferredOwner) {
        var replicas = new ArrayList<>(cluster.getNodes());
        while (replicas.size() > 3) {
            TestNode candidate = pickElement(replicas);
            if (candidate != preferredOwner) {
                replicas.remove(candidate);
            }
        }
        cluster.setPlan(random.nextInt((int) cluster.streamShards().count()), preferredOwner, replicas);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
