package dev.lattice.cli.warmup;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.EnsembleAdmin;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.admin.AdminRequest;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds out whether users are waiting for a node that has not joined its cluster yet. Its methods block. */
public abstract class OutageDetector implements AutoCloseable {
    private static final long RESPONSE_TIMEOUT_SECONDS = 3;

    private final NettyEventLoop loop = new NettyEventLoop("outage-detector");
    private final Network network;

    OutageDetector(@Nullable ClusterCredentials credentials) {
        network = new NettyNetwork(loop, credentials);
    }

    /** A gateway is awaited if the sequencers are up and no other gateway is. */
    public static OutageDetector createForGateway(
            List<String> sequencerAddresses, @Nullable ClusterCredentials credentials) {
        return new OutageDetector(credentials) {
            @Override
            boolean isNodeAwaited() {
                return countGateways(sequencerAddresses).stream()
                        .flatMapToInt(OptionalInt::stream)
                        .max()
                        .equals(OptionalInt.of(0));
            }
        };
    }

    /**
     * A sequencer is awaited if another replica of one of its shards is down too or unverified, which leaves no majority.
     *
     * @param hasReplicas whether it has run before; if not, coordinators that are down belong to a new cluster
     */
    public static OutageDetector createForSequencer(String nodeId, boolean hasReplicas, Ensemble ensemble) {
        return new OutageDetector(ensemble.credentials()) {
            private final ClusterAdmin admin = new ClusterAdmin(ensemble);

            @Override
            boolean isNodeAwaited() {
                try (var coordinators = new EnsembleAdmin(ensemble)) {
                    if (coordinators.fetchReports().values().stream()
                            .noneMatch(report -> report.state().isServing())) {
                        return hasReplicas;
                    }
                    List<ShardRecord> shards = admin.readTable(MetadataTable.SHARDS).values().stream()
                            .map(Versioned::value)
                            .filter(shard -> shard.replicas().contains(nodeId))
                            .toList();
                    List<String> peerAddresses = admin.readTable(MetadataTable.NODES).values().stream()
                            .map(Versioned::value)
                            .filter(node -> !node.nodeId().equals(nodeId))
                            .filter(node -> shards.stream()
                                    .anyMatch(shard -> shard.replicas().contains(node.nodeId())))
                            .map(node -> node.address())
                            .toList();
                    return shards.stream().anyMatch(shard -> shard.replicas().size() < ClusterView.REPLICATION_FACTOR)
                            || hasUnverifiedPeer(shards)
                            || countGateways(peerAddresses).contains(OptionalInt.empty());
                } catch (AdminException exception) {
                    return hasReplicas;
                }
            }

            private boolean hasUnverifiedPeer(List<ShardRecord> shards) {
                return admin.readTable(MetadataTable.STATUSES).values().stream()
                        .map(Versioned::value)
                        .filter(status -> !status.nodeId().equals(nodeId))
                        .anyMatch(status -> shards.stream()
                                .anyMatch(shard -> shard.replicas().contains(status.nodeId())
                                        && status.unverifiedShards().contains(shard.shard())));
            }

            @Override
            public void close() {
                admin.close();
                super.close();
            }
        };
    }

    abstract boolean isNodeAwaited();

    @Override
    public void close() {
        loop.close();
    }

    /** Returns the connected gateways of each sequencer, or an empty value if it does not answer. */
    final List<OptionalInt> countGateways(Collection<String> sequencerAddresses) {
        var responses =
                sequencerAddresses.stream().map(this::requestGatewayCount).toList();
        return responses.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<OptionalInt> requestGatewayCount(String address) {
        var response = new CompletableFuture<OptionalInt>();
        loop.execute(() -> {
            Link link = network.connect(address, Network.Service.ADMIN, new LinkListener() {
                @Override
                public void onFrame(Link source, ByteReader frame) {
                    response.complete(frame.readBoolean() ? OptionalInt.of(frame.readVarint32()) : OptionalInt.empty());
                }

                @Override
                public void onClose(Link source) {
                    response.complete(OptionalInt.empty());
                }
            });
            link.send(writer -> writer.writeRaw(new AdminRequest.CountGateways().toBytes()));
            loop.schedule(TimeUnit.SECONDS.toNanos(RESPONSE_TIMEOUT_SECONDS), link::close);
        });
        return response.completeOnTimeout(OptionalInt.empty(), RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
