package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicaLog;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides which shards a forced recovery continues, and from which replicas. It reads the statuses themselves, because
 * coordinators that have lost writes may have no other record of the sequencers that hold a shard.
 */
public final class ShardRecoveryPlanner {
    /** The replacement of {@code expectedRecord}. */
    public record Recovery(ShardRecord expectedRecord, ShardRecord record) {}

    private final Map<String, NodeStatus> liveStatuses = new TreeMap<>();
    private final Map<String, NodeStatus> earlierStatuses = new TreeMap<>();
    private final List<Versioned<ShardRecord>> unservedRecords;

    /** A sequencer counts as running if its status differs between the {@code earlier} and the {@code later} read. */
    public ShardRecoveryPlanner(
            Collection<Versioned<ShardRecord>> records,
            Map<String, Versioned<NodeStatus>> earlier,
            Map<String, Versioned<NodeStatus>> later) {
        var servedShards = new HashSet<Integer>();
        later.forEach((nodeId, status) -> {
            Versioned<NodeStatus> earlierStatus = earlier.get(nodeId);
            if (!status.equals(earlierStatus)) {
                liveStatuses.put(nodeId, status.value());
                servedShards.addAll(status.value().servingShards());
                if (earlierStatus != null) {
                    earlierStatuses.put(nodeId, earlierStatus.value());
                }
            }
        });
        unservedRecords = records.stream()
                .filter(record -> !servedShards.contains(record.value().shard()))
                .sorted(Comparator.comparingInt(record -> record.value().shard()))
                .toList();
    }

    public List<Integer> listUnservedShards() {
        return unservedRecords.stream().map(record -> record.value().shard()).toList();
    }

    /**
     * Forces the ownerless shards that wait only for {@code lostNodes}, or whose highest log the record does not name.
     * Releases the others that await a recovery to an ordinary takeover.
     *
     * @param hasLostWrites whether the coordinators have lost records, which can stop a shard although all its members run
     */
    public List<Recovery> planRecoveries(List<String> lostNodes, boolean hasLostWrites) {
        var recoveries = new ArrayList<Recovery>();
        for (Versioned<ShardRecord> stored : unservedRecords) {
            requireLogReports();
            requireOwnerStatuses();
            ShardRecord record = stored.value();
            Map<String, ReplicaLog> logs = collectLogs(liveStatuses, record.shard());
            // Sequencers report the end of a lease at different times, so the highest log might still be missing.
            if (!logs.keySet()
                    .equals(collectLogs(earlierStatuses, record.shard()).keySet())) {
                continue;
            }
            if (hasUnreportedLog(record.shard(), lostNodes)) {
                continue;
            }
            var survivingLogs = new TreeMap<>(logs);
            lostNodes.forEach(survivingLogs::remove);
            logs.forEach((nodeId, log) -> {
                if (lostNodes.contains(nodeId)) {
                    requireLostReplica(record, nodeId, log, survivingLogs.values());
                }
            });
            ShardRecord newRecord = planRecord(record, survivingLogs, lostNodes, hasLostWrites);
            if (!newRecord.equals(record)) {
                recoveries.add(new Recovery(record, newRecord));
            }
        }
        return recoveries;
    }

    /** Returns {@code record} itself if the shard must wait. */
    private ShardRecord planRecord(
            ShardRecord record, Map<String, ReplicaLog> survivingLogs, List<String> lostNodes, boolean hasLostWrites) {
        if (!survivingLogs.isEmpty()) {
            ShardRecord forced = record.createForcedRecovery(survivingLogs);
            // A takeover needs the next replicas of a move too, and they may hold entries that the survivors lack.
            List<String> members = Stream.concat(record.replicas().stream(), record.nextReplicas().stream())
                    .toList();
            if (hasLostWrites
                    || !Collections.disjoint(members, lostNodes)
                    || !record.replicas().containsAll(forced.replicas())
                    || record.permitsForcedTakeover()) {
                boolean hasAllReports = members.stream()
                        .allMatch(nodeId -> lostNodes.contains(nodeId) || liveStatuses.containsKey(nodeId));
                return hasAllReports ? forced : record;
            }
        }
        return record.awaitsRecovery() ? record.withNewGeneration(record.recoveryEpoch()) : record;
    }

    /** A lease makes a running sequencer omit its log of {@code shard}, which may be higher than every reported one. */
    private boolean hasUnreportedLog(int shard, List<String> lostNodes) {
        return Stream.concat(earlierStatuses.values().stream(), liveStatuses.values().stream())
                .filter(status -> !lostNodes.contains(status.nodeId()))
                .map(NodeStatus::replication)
                .anyMatch(replication ->
                        replication != null && replication.pendingShards().contains(shard));
    }

    private void requireLogReports() {
        liveStatuses.forEach((nodeId, status) -> {
            if (status.replication() == null) {
                throw new AdminException(
                        "Sequencer %s runs version=%s, which does not report its logs; upgrade it first"
                                .formatted(nodeId, status.release().version()));
            }
        });
    }

    /** Such an owner may be serving any unserved shard, whose replicas then omit their logs. */
    private void requireOwnerStatuses() {
        liveStatuses.forEach((nodeId, status) -> {
            for (String ownerId : Objects.requireNonNull(status.replication()).leaseOwnerIds()) {
                if (!liveStatuses.containsKey(ownerId)) {
                    throw new AdminException(("Sequencer %s publishes no status, but still renews leases at %s."
                                    + " Reconnect it to the coordinators or stop it, and repeat this command")
                            .formatted(ownerId, nodeId));
                }
            }
        });
    }

    private void requireLostReplica(
            ShardRecord record, String nodeId, ReplicaLog log, Collection<ReplicaLog> survivingLogs) {
        NodeStatus status = liveStatuses.get(nodeId);
        if (status != null
                && status.diskHealthy()
                && (record.replicas().contains(nodeId) || record.nextReplicas().contains(nodeId))
                && !status.unverifiedShards().contains(record.shard())) {
            throw new AdminException("Sequencer " + nodeId + " is running with verified replicas, so it is not lost");
        }
        if (!log.damaged()
                && survivingLogs.stream().allMatch(other -> ReplicaLog.POSITION_ORDER.compare(log, other) > 0)) {
            throw new AdminException("Sequencer %s is running with the newest log of shard=%d, so it is not lost"
                    .formatted(nodeId, record.shard()));
        }
    }

    private static Map<String, ReplicaLog> collectLogs(Map<String, NodeStatus> statuses, int shard) {
        var logs = new TreeMap<String, ReplicaLog>();
        statuses.forEach((nodeId, status) -> {
            ReplicationStatus replication = status.replication();
            ReplicaLog log =
                    replication == null ? null : replication.ownerlessLogs().get(shard);
            if (log != null) {
                logs.put(nodeId, log);
            }
        });
        return logs;
    }
}
