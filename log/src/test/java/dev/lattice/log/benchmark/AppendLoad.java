package dev.lattice.log.benchmark;

import dev.lattice.log.LogEntry;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Appends to one node's shards at a fixed rate, and times each entry from its scheduled arrival to its commit. */
final class AppendLoad implements OwnershipListener {
    private static final int PAYLOAD_BYTES = 50;
    private static final long SUBMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record PendingEntry(long index, long scheduledNanos) {}

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final List<Integer> servedShards = new ArrayList<>();
    private final Map<Integer, ArrayDeque<PendingEntry>> pendingEntries = new HashMap<>();
    private LongStream.Builder latenciesNanos = LongStream.builder();

    AppendLoad(EventLoop loop, ReplicatedLog log) {
        this.loop = loop;
        this.log = log;
    }

    void startLoad(long appendsPerSecond) {
        submitEntries(loop.getNanoTime(), TimeUnit.SECONDS.toNanos(1) / appendsPerSecond);
    }

    /** Returns the latencies since the previous call. */
    LongStream takeLatencies() {
        LongStream latencies = latenciesNanos.build();
        latenciesNanos = LongStream.builder();
        return latencies;
    }

    @Override
    public void onClusterJoined(ClusterConfig config) {}

    @Override
    public void onServingStarted(int shard, long epoch, List<LogEntry> unappliedEntries) {
        servedShards.add(shard);
        pendingEntries.put(shard, new ArrayDeque<>());
    }

    @Override
    public void onCommitted(int shard, long commitIndex) {
        ArrayDeque<PendingEntry> entries = Objects.requireNonNull(pendingEntries.get(shard));
        long nowNanos = loop.getNanoTime();
        while (!entries.isEmpty() && entries.getFirst().index() <= commitIndex) {
            latenciesNanos.add(nowNanos - entries.removeFirst().scheduledNanos());
        }
    }

    @Override
    public void onApplied(int shard, long appliedIndex) {}

    @Override
    public void onServingStopped(int shard) {
        throw new IllegalStateException("shard=" + shard + " changed its owner without a fault");
    }

    private void submitEntries(long firstNanos, long intervalNanos) {
        long scheduledNanos = firstNanos;
        for (long nowNanos = loop.getNanoTime(); scheduledNanos <= nowNanos; scheduledNanos += intervalNanos) {
            int shard = servedShards.get(loop.getRandom().nextInt(servedShards.size()));
            var payload = new byte[PAYLOAD_BYTES];
            loop.getRandom().nextBytes(payload);
            Objects.requireNonNull(pendingEntries.get(shard))
                    .add(new PendingEntry(log.append(shard, payload), scheduledNanos));
        }
        long nextNanos = scheduledNanos;
        loop.schedule(SUBMIT_INTERVAL_NANOS, () -> submitEntries(nextNanos, intervalNanos));
    }
}
