package dev.lattice.log.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.LogEntry;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Plays the sequencer for one start of a node, and checks the listener contract. */
public final class LogUser implements OwnershipListener {
    private static final class ServedShard {
        final long epoch;
        final ArrayDeque<RecordedEntry> uncommittedEntries = new ArrayDeque<>();
        int committedCount;
        long commitIndex;

        ServedShard(long epoch) {
            this.epoch = epoch;
        }
    }

    private final LogCluster cluster;
    private final ReplicatedLog log;
    private final KeyValueReader store;
    private final Map<Integer, ServedShard> servedShards = new TreeMap<>();
    private final Set<Integer> damagedShards = new HashSet<>();
    private boolean joined;

    LogUser(LogCluster cluster, ReplicatedLog log, KeyValueReader store) {
        this.cluster = cluster;
        this.log = log;
        this.store = store;
    }

    public boolean hasJoined() {
        return joined;
    }

    public boolean isServing(int shard) {
        return servedShards.containsKey(shard);
    }

    /** Appends an entry if the shard admits one, and returns it. */
    public Optional<RecordedEntry> tryAppend(int shard, int payloadBytes) {
        ServedShard served = servedShards.get(shard);
        if (served == null || !log.canAppend(shard)) {
            return Optional.empty();
        }
        byte[] payload = ByteBuffer.allocate(Math.max(Long.BYTES, payloadBytes))
                .putLong(cluster.createPayloadId())
                .array();
        var entry = RecordedEntry.fromPayload(log.append(shard, payload), payload);
        served.uncommittedEntries.add(entry);
        return Optional.of(entry);
    }

    /** Confirms the epoch of a served shard, and fails if that succeeds although a later epoch was already served. */
    public void confirmEpoch(int shard, Consumer<Boolean> callback) {
        long epoch = Objects.requireNonNull(servedShards.get(shard)).epoch;
        long latestEpoch = cluster.getHistory(shard).getServedEpoch();
        log.confirmEpoch(shard, confirmed -> {
            if (confirmed && latestEpoch > epoch) {
                throw new AssertionError(
                        "Confirmed epoch=%d of shard=%d after latestEpoch=%d".formatted(epoch, shard, latestEpoch));
            }
            callback.accept(confirmed);
        });
    }

    @Override
    public void onClusterJoined(ClusterConfig config) {
        joined = true;
    }

    @Override
    public void onServingStarted(int shard, long epoch, List<LogEntry> unappliedEntries) {
        assertThat(joined && !isServing(shard) && !damagedShards.contains(shard))
                .isTrue();
        List<RecordedEntry> entries;
        try {
            entries = RecordingApplier.readEntries(store, shard);
        } catch (StorageException exception) {
            damagedShards.add(shard);
            log.reportCorruption(shard);
            return;
        }
        long storedIndex =
                entries.isEmpty() ? 0 : entries.get(entries.size() - 1).index();
        unappliedEntries.stream()
                .filter(entry -> entry.index() > storedIndex)
                .forEach(entry -> entries.add(RecordedEntry.fromPayload(entry.index(), entry.payload())));
        cluster.getHistory(shard).recordServingStart(epoch, entries);
        var served = new ServedShard(epoch);
        served.committedCount = entries.size();
        servedShards.put(shard, served);
    }

    @Override
    public void onCommitted(int shard, long commitIndex) {
        if (damagedShards.contains(shard)) {
            return;
        }
        ServedShard served = Objects.requireNonNull(servedShards.get(shard));
        if (commitIndex <= served.commitIndex) {
            throw new AssertionError("commitIndex=%d follows %d".formatted(commitIndex, served.commitIndex));
        }
        served.commitIndex = commitIndex;
        while (!served.uncommittedEntries.isEmpty()
                && served.uncommittedEntries.getFirst().index() <= commitIndex) {
            cluster.getHistory(shard)
                    .recordCommit(served.epoch, served.committedCount++, served.uncommittedEntries.removeFirst());
        }
    }

    @Override
    public void onApplied(int shard, long appliedIndex) {
        if (damagedShards.contains(shard)) {
            return;
        }
        RecordedEntry uncommitted = Objects.requireNonNull(servedShards.get(shard))
                .uncommittedEntries
                .peekFirst();
        assertThat(uncommitted == null || uncommitted.index() > appliedIndex).isTrue();
    }

    @Override
    public void onServingStopped(int shard) {
        assertThat(servedShards.remove(shard) != null || damagedShards.remove(shard))
                .isTrue();
    }
}
