package dev.lattice.cli.admin;

import dev.lattice.archive.cluster.SequencerConnection;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.admin.AdminRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** What {@link RevokeCommand} asks of the sequencers. They are asked in parallel, so that a silent one delays no other. */
final class RevocationLinks implements AutoCloseable {
    private static final Duration CLOCK_TIMEOUT = Duration.ofSeconds(3);

    /** Covers the longest failover that the service promises. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);

    private static final long POLL_MILLIS = 200;

    private final ClusterAdmin admin;
    private final List<NodeRecord> nodes;
    private final NettyEventLoop loop;
    private final NettyNetwork network;
    private final ExecutorService executor = Executors.newCachedThreadPool();

    RevocationLinks(Ensemble ensemble, ClusterAdmin admin) {
        this.admin = admin;
        long clusterId = admin.readConfig().clusterId();
        nodes = listNodes(admin);
        loop = new NettyEventLoop("revocation");
        network = new NettyNetwork(loop, ensemble.credentials());
        network.getClusterIdentity().tryBind(clusterId);
    }

    /** Returns the median of the clocks of the sequencers that answer. This machine's clock only breaks a tie, or replaces them all. */
    long readClusterTimeMillis() throws InterruptedException {
        var answers = new ExecutorCompletionService<OptionalLong>(executor);
        nodes.forEach(node -> answers.submit(() -> readClockOffsetMillis(node)));
        List<Long> offsetsMillis = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + CLOCK_TIMEOUT.toNanos();
        for (int index = 0; index < nodes.size(); index++) {
            Future<OptionalLong> answer = answers.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (answer != null) {
                findResult(answer).ifPresent(offset -> offset.ifPresent(offsetsMillis::add));
            }
        }
        if (offsetsMillis.size() % 2 == 0) {
            offsetsMillis.add(0L);
        }
        Collections.sort(offsetsMillis);
        long medianMillis = offsetsMillis.get(offsetsMillis.size() / 2);
        return System.currentTimeMillis() + medianMillis;
    }

    /** Returns once a sequencer has {@code revocation} on its disk, so that it survives a rollback of the coordinators. */
    void storeOnSequencer(Revocation revocation) throws InterruptedException {
        for (NodeRecord node : nodes) {
            try {
                sendRequest(node, new AdminRequest.StoreRevocation(revocation, false));
                return;
            } catch (IllegalStateException failure) {
                System.err.println(failure.getMessage());
            }
        }
        throw new AdminException("The coordinators have the revocation, but no sequencer has confirmed its copy."
                + " Repeat the command once a sequencer is reachable.");
    }

    /** Returns once the owner of every shard enforces {@code revocation}. An owner can serve without the coordinators. */
    void notifyOwners(Revocation revocation) throws InterruptedException {
        Map<String, Future<ByteReader>> answersByNode = new HashMap<>();
        long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
        while (true) {
            Set<String> missingIds = admin.readTable(MetadataTable.SHARDS).values().stream()
                    .map(shard -> shard.value().owner())
                    .filter(owner -> !owner.isEmpty())
                    .collect(Collectors.toCollection(TreeSet::new));
            for (NodeRecord node : listNodes(admin)) {
                Future<ByteReader> answer = answersByNode.get(node.nodeId());
                if (answer != null && answer.isDone() && findResult(answer).isPresent()) {
                    missingIds.remove(node.nodeId());
                } else if (answer == null || answer.isDone()) {
                    answersByNode.put(
                            node.nodeId(),
                            executor.submit(
                                    () -> sendRequest(node, new AdminRequest.StoreRevocation(revocation, true))));
                }
            }
            if (missingIds.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new AdminException("The revocation is stored, but sequencers=" + missingIds
                        + " own shards and have not confirmed it, so they may still serve the tokens."
                        + " Repeat the command once they are reachable.");
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        loop.close();
    }

    private static List<NodeRecord> listNodes(ClusterAdmin admin) {
        return admin.readTable(MetadataTable.NODES).values().stream()
                .map(Versioned::value)
                .toList();
    }

    /** Returns how far the clock of {@code node} is ahead, or nothing for release 0.5.0, which does not report it. */
    private OptionalLong readClockOffsetMillis(NodeRecord node) throws InterruptedException {
        ByteReader result = sendRequest(node, new AdminRequest.CountGateways());
        result.readVarint();
        return result.hasRemaining()
                ? OptionalLong.of(result.readVarint() - System.currentTimeMillis())
                : OptionalLong.empty();
    }

    private ByteReader sendRequest(NodeRecord node, AdminRequest request) throws InterruptedException {
        try (var connection = new SequencerConnection(loop, network, node)) {
            return connection.sendRequest(request);
        }
    }

    /** Returns nothing if the sequencer has refused the request, or has not answered. */
    private static <T> Optional<T> findResult(Future<T> answer) throws InterruptedException {
        try {
            return Optional.of(answer.get());
        } catch (ExecutionException failure) {
            return Optional.empty();
        }
    }
}
