package dev.lattice.sequencer;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.sequencer.document.ActiveDocuments;
import dev.lattice.sequencer.link.GatewayRoster;
import dev.lattice.sequencer.link.SequencerHealth;
import dev.lattice.sequencer.shard.ServedShards;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes this node's {@link NodeStatus} every two seconds. A report is skipped while the previous one is in flight. */
final class StatusReporter {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHANGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int BUSIEST_DOCUMENT_COUNT = 10;

    private record DocumentLoad(String documentId, long editCount) {}

    private final LogEnvironment environment;
    private final ReplicatedLog log;
    private final ServedShards shards;
    private final ActiveDocuments activeDocuments;
    private final SequencerHealth sequencerHealth;
    private final GatewayRoster gateways;
    private Map<Integer, Integer> shardEditsPerSecond = Map.of();
    private Map<String, Integer> documentEditsPerSecond = Map.of();
    private long sampledAtNanos;
    private long incarnation;
    private boolean stopping;
    private boolean writing;
    private boolean changeScheduled;
    private @Nullable NodeStatus storedStatus;

    StatusReporter(
            LogEnvironment environment,
            ReplicatedLog log,
            ServedShards shards,
            ActiveDocuments activeDocuments,
            SequencerHealth sequencerHealth,
            GatewayRoster gateways) {
        this.gateways = gateways;
        this.sequencerHealth = sequencerHealth;
        this.environment = environment;
        this.log = log;
        this.shards = shards;
        this.activeDocuments = activeDocuments;
    }

    void start() {
        environment.metadata().watchTable(MetadataTable.NODES, (nodeId, node) -> {
            if (nodeId.equals(environment.nodeId())) {
                incarnation = Math.max(incarnation, node.value().incarnation());
            }
        });
        reportAndReschedule();
    }

    void reportStopping() {
        stopping = true;
        // The node may have exited by the time of the delayed report.
        writeStatus();
        reportChange();
    }

    /** Reports ahead of the interval. A failover changes many shards at once, and they share one write. */
    void reportChange() {
        if (!changeScheduled) {
            changeScheduled = true;
            environment.loop().schedule(CHANGE_DELAY_NANOS, () -> {
                changeScheduled = false;
                if (writing) {
                    reportChange();
                } else {
                    writeStatus();
                }
            });
        }
    }

    private void reportAndReschedule() {
        sampledAtNanos = environment.loop().getNanoTime();
        writeStatus();
        environment.loop().schedule(INTERVAL_NANOS, () -> {
            sampleLoad();
            reportAndReschedule();
        });
    }

    private void sampleLoad() {
        double elapsedSeconds = (environment.loop().getNanoTime() - sampledAtNanos) / 1e9;
        Map<Integer, Long> shardEditCounts = new TreeMap<>();
        var busiestDocuments = new PriorityQueue<>(Comparator.comparingLong(DocumentLoad::editCount));
        activeDocuments.sampleLoad((document, editCount) -> {
            shardEditCounts.merge(document.getShard(), editCount, Long::sum);
            busiestDocuments.add(new DocumentLoad(document.getDocumentId(), editCount));
            if (busiestDocuments.size() > BUSIEST_DOCUMENT_COUNT) {
                busiestDocuments.remove();
            }
        });
        shardEditsPerSecond = new TreeMap<>();
        shardEditCounts.forEach(
                (shard, editCount) -> shardEditsPerSecond.put(shard, computeRate(editCount, elapsedSeconds)));
        documentEditsPerSecond = new TreeMap<>();
        busiestDocuments.forEach(
                load -> documentEditsPerSecond.put(load.documentId(), computeRate(load.editCount(), elapsedSeconds)));
    }

    private static int computeRate(long count, double elapsedSeconds) {
        return (int) Math.ceil(count / elapsedSeconds);
    }

    private void writeStatus() {
        if (writing) {
            return;
        }
        writing = true;
        if (storedStatus != null) {
            replaceStatus(storedStatus);
            return;
        }
        environment.metadata().readTable(MetadataTable.STATUSES, table -> {
            if (table.isEmpty()) {
                writing = false;
                return;
            }
            var stored = table.get().get(environment.nodeId());
            replaceStatus(stored == null ? null : stored.value());
        });
    }

    private void replaceStatus(@Nullable NodeStatus expectedStatus) {
        ReplicatedLog.Health health = log.getHealth();
        var status = new NodeStatus(
                environment.nodeId(),
                incarnation,
                environment.loop().getWallClockMillis(),
                stopping,
                health.diskHealthy(),
                shards.listShards().stream().filter(log::hasQuorum).toList(),
                health.unverifiedShards(),
                shardEditsPerSecond,
                documentEditsPerSecond,
                sequencerHealth.listDegradedSequencers(),
                sequencerHealth.listDegradedGateways(),
                NodeRelease.CURRENT,
                sequencerHealth.getGatewayReleases(),
                sequencerHealth.getGatewayClockSkewsMillis(),
                gateways.listVanishedGateways(),
                health.replication());
        environment
                .metadata()
                .compareAndSet(MetadataTable.STATUSES, environment.nodeId(), expectedStatus, status, outcome -> {
                    writing = false;
                    storedStatus = outcome == Outcome.APPLIED ? status : null;
                });
    }
}
