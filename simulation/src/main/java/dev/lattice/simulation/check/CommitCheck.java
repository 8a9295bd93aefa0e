package dev.lattice.simulation.check;

import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.store.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks each commit against the fsyncs that really happened, and passes it on to its {@link DocumentHistory}. */
public final class CommitCheck {
    /** The clients of documents with this prefix are in another process, which checks their histories. */
    public static final String EXTERNAL_DOCUMENT_PREFIX = "external";

    /** A majority of the three replicas that every simulated shard has. */
    private static final int MIN_COPY_COUNT = 2;

    private record ShardEpoch(int shard, long epoch) {}

    private record EntryKey(int shard, long epoch, long index) {}

    private record SyncedEntry(byte[] payload, Set<String> nodeIds) {}

    private final ScheduleContext context;
    private final Duration uploadTimeout;
    private final Map<String, DocumentHistory> histories = new LinkedHashMap<>();
    private final Map<ShardEpoch, ShardRecord> records = new HashMap<>();

    /** The records that the coordinators have lost. Sequencers may still act on them, and their epochs are used again. */
    private final Map<ShardEpoch, List<ShardRecord>> lostRecords = new HashMap<>();

    /** By shard that has had a forced recovery, which can continue it on one replica. */
    private final Map<Integer, Integer> minCopyCounts = new HashMap<>();

    private final Map<ShardEpoch, LogEntry> epochStarts = new HashMap<>();
    private final Set<ShardEpoch> servedEpochs = new HashSet<>();
    private final Map<Integer, Long> highestServedEpochs = new HashMap<>();
    private final Map<Integer, LogPosition> delegatedCommits = new HashMap<>();
    private final Map<EntryKey, SyncedEntry> syncedEntries = new HashMap<>();
    private final Map<String, List<ReplicaCheck>> replicaChecks = new HashMap<>();

    public CommitCheck(ScheduleContext context, Duration uploadTimeout) {
        this.context = context;
        this.uploadTimeout = uploadTimeout;
    }

    public DocumentHistory getHistory(String documentId) {
        return histories.computeIfAbsent(documentId, key -> new DocumentHistory(key, context::getNanoTime));
    }

    /** Returns the histories of the documents that exist. */
    public List<DocumentHistory> listHistories() {
        return histories.values().stream()
                .filter(history -> history.getCommittedSeq() > 0)
                .toList();
    }

    /** Returns the histories of the IDs that a user has tried to create and that have no document. */
    public List<DocumentHistory> listAbsentHistories() {
        return histories.values().stream()
                .filter(history -> history.getCommittedSeq() == 0)
                .toList();
    }

    /** Returns the checks of a new node's replicas, indexed by shard. */
    public List<ReplicaCheck> createReplicaChecks(String nodeId, int shardCount) {
        List<ReplicaCheck> checks = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ReplicaCheck(nodeId, shard))
                .toList();
        replicaChecks.put(nodeId, checks);
        return checks;
    }

    /** Records that a started node begins to answer its peers. */
    public void recordJoin(String nodeId) {
        context.recordTransition(nodeId, "has joined");
        getReplicaChecks(nodeId).forEach(ReplicaCheck::checkPromise);
    }

    public int getServedEpochCount() {
        return servedEpochs.size();
    }

    /** Records a write of the coordinators. */
    public void recordShardRecord(ShardRecord record) {
        context.recordTransition(record.owner(), "is named by " + record);
        if (records.put(new ShardEpoch(record.shard(), record.epoch()), record) != null) {
            throw new AssertionError("A second record has the epoch of " + record);
        }
        if (record.permitsForcedTakeover() && record.epoch() > 0) {
            minCopyCounts.merge(record.shard(), record.replicas().size() / 2 + 1, Math::min);
        }
        ShardRecord previous = records.get(new ShardEpoch(record.shard(), record.epoch() - 1));
        if (previous != null && !previous.nextReplicas().isEmpty()) {
            boolean aborted = record.replicas().equals(previous.replicas());
            context.countPath(aborted ? "log.move.aborted" : "log.move.finalized");
            if (!aborted && !servedEpochs.contains(new ShardEpoch(previous.shard(), previous.epoch()))) {
                throw new AssertionError("A move was finalized although nobody served " + previous);
            }
        }
    }

    /** Records that the coordinators have lost every record after {@code current}. */
    public void recordRollback(ShardRecord current) {
        for (ShardEpoch shardEpoch : List.copyOf(records.keySet())) {
            if (shardEpoch.shard() == current.shard() && shardEpoch.epoch() > current.epoch()) {
                lostRecords
                        .computeIfAbsent(shardEpoch, key -> new ArrayList<>())
                        .add(records.remove(shardEpoch));
            }
        }
    }

    public boolean wasRecovered(int shard) {
        return minCopyCounts.containsKey(shard);
    }

    public boolean hasRecoveredShard() {
        return !minCopyCounts.isEmpty();
    }

    /** Returns whether the highest epoch that was served is that of {@code record}, and of no other record. */
    public boolean isLatestServed(ShardRecord record) {
        return highestServedEpochs.getOrDefault(record.shard(), 0L) == record.epoch()
                && listRecords(new ShardEpoch(record.shard(), record.epoch())).stream()
                        .allMatch(record::equals);
    }

    /** Checks that each epoch is served once, by the node that was granted it, after its first entry has committed. */
    public void recordServingStart(String nodeId, int shard, long epoch) {
        context.recordTransition(nodeId, "serves shard=" + shard + " at epoch=" + epoch);
        var shardEpoch = new ShardEpoch(shard, epoch);
        List<ShardRecord> candidates = listRecords(shardEpoch);
        if (candidates.stream().noneMatch(record -> record.owner().equals(nodeId)) || !servedEpochs.add(shardEpoch)) {
            throw new AssertionError(
                    "nodeId=%s may not start serving %s: %s".formatted(nodeId, shardEpoch, candidates));
        }
        LogEntry epochStart = epochStarts.get(shardEpoch);
        if (epochStart == null) {
            throw new AssertionError("nodeId=%s serves %s, of which no entry is fsynced".formatted(nodeId, shardEpoch));
        }
        checkCommitQuorum(shard, epochStart);
        highestServedEpochs.merge(shard, epoch, Math::max);
    }

    /** Returns whether an owner has served {@code shard} at a higher epoch than {@code epoch}. */
    public boolean isSuperseded(int shard, long epoch) {
        return highestServedEpochs.getOrDefault(shard, 0L) > epoch;
    }

    /** Records that {@code nodeId} has fsynced {@code entry}. */
    public void recordSync(String nodeId, int shard, LogEntry entry) {
        var key = new EntryKey(shard, entry.epoch(), entry.index());
        SyncedEntry synced =
                syncedEntries.computeIfAbsent(key, unused -> new SyncedEntry(entry.payload(), new TreeSet<>()));
        if (!Arrays.equals(synced.payload(), entry.payload())) {
            throw new AssertionError("Two different payloads were written at " + key);
        }
        synced.nodeIds().add(nodeId);
        if (epochStarts.putIfAbsent(new ShardEpoch(shard, entry.epoch()), entry) == null) {
            checkFenceQuorum(shard, entry.epoch());
        }
    }

    /** Records that a delegate has fsynced {@code position}, and checks that a quorum had fsynced its entry before. */
    public void recordDelegatedCommit(int shard, LogPosition position) {
        if (position.isAfter(delegatedCommits.getOrDefault(shard, LogPosition.START))) {
            SyncedEntry synced = syncedEntries.get(new EntryKey(shard, position.epoch(), position.index()));
            if (synced == null || synced.nodeIds().size() < MIN_COPY_COUNT) {
                throw new AssertionError(
                        "A delegate of shard=%d stores %s, which no quorum has".formatted(shard, position));
            }
            delegatedCommits.put(shard, position);
            context.countPath("log.delegate.commit-stored");
        }
    }

    /** Records that the machine of {@code nodeId} has returned to a snapshot, with its crash marker. */
    public void recordMachineRollback(String nodeId) {
        delegatedCommits.forEach(
                (shard, position) -> getReplicaChecks(nodeId).get(shard).recordRollback(position));
    }

    /** Records that an owner has committed an entry of its own epoch, which needs that epoch's quorum. */
    public void recordOwnCommit(int shard, LogEntry entry) {
        checkCommitQuorum(shard, entry);
        recordCommit(shard, entry);
    }

    /** Records that a node treats {@code entry}, of any epoch, as committed. */
    public void recordCommit(int shard, LogEntry entry) {
        Set<String> nodeIds = findSyncedNodes(shard, entry);
        if (nodeIds.size() < minCopyCounts.getOrDefault(shard, MIN_COPY_COUNT)) {
            throw new AssertionError("index=%d of shard=%d was committed with fsyncs only on %s"
                    .formatted(entry.index(), shard, nodeIds));
        }
        LogRecord record = LogRecord.decode(entry.payload());
        if (record.documentId().startsWith(EXTERNAL_DOCUMENT_PREFIX)) {
            return;
        }
        DocumentHistory history = getHistory(record.documentId());
        history.getUploads().recordCommit(entry.index(), record, uploadTimeout);
        history.recordCommit(entry.index(), record);
    }

    private void checkFenceQuorum(int shard, long epoch) {
        requireQuorum(
                new ShardEpoch(shard, epoch),
                (record, nodeId) -> getReplicaChecks(nodeId).get(shard).hasPromised(epoch),
                "The epoch began without fsynced promises");
    }

    private void checkCommitQuorum(int shard, LogEntry entry) {
        var shardEpoch = new ShardEpoch(shard, entry.epoch());
        var position = new LogPosition(entry.epoch(), entry.index());
        Set<String> nodeIds = findSyncedNodes(shard, entry);
        nodeIds.forEach(nodeId -> getReplicaChecks(nodeId).get(shard).recordCommit(position));
        // An owner holds the adopted log, even before its journal says that it is verified.
        requireQuorum(
                shardEpoch,
                (record, nodeId) -> nodeIds.contains(nodeId)
                        && (nodeId.equals(record.owner())
                                || getReplicaChecks(nodeId).get(shard).wasVerifiedAt(position)),
                "index=" + entry.index() + " was committed without verified fsyncs");
    }

    private void requireQuorum(ShardEpoch shardEpoch, BiPredicate<ShardRecord, String> isIncluded, String problem) {
        List<ShardRecord> candidates = listRecords(shardEpoch);
        boolean hasQuorum = candidates.stream()
                .anyMatch(record -> Stream.of(record.replicas(), record.nextReplicas())
                        .allMatch(members -> members.isEmpty()
                                || 2
                                                * members.stream()
                                                        .filter(nodeId -> isIncluded.test(record, nodeId))
                                                        .count()
                                        > members.size()));
        if (!hasQuorum) {
            throw new AssertionError("%s from a quorum of %s".formatted(problem, candidates));
        }
    }

    private List<ShardRecord> listRecords(ShardEpoch shardEpoch) {
        return Stream.concat(
                        Stream.ofNullable(records.get(shardEpoch)),
                        lostRecords.getOrDefault(shardEpoch, List.of()).stream())
                .toList();
    }

    private List<ReplicaCheck> getReplicaChecks(String nodeId) {
        return Objects.requireNonNull(replicaChecks.get(nodeId));
    }

    private Set<String> findSyncedNodes(int shard, LogEntry entry) {
        SyncedEntry synced = syncedEntries.get(new EntryKey(shard, entry.epoch(), entry.index()));
        return synced == null ? Set.of() : synced.nodeIds();
    }
}
