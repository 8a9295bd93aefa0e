package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogPage;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks each sequencer once per round for the new entries of all its shards. One that does not answer delays no other's. */
final class LogPoller {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogPoller.class);
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ROUND_BYTES = 64 << 20;
    private static final int MAX_ANSWER_BYTES = 8 << 20;

    /** {@code page} continues {@code cursor}, unless the entries between them cannot be read. */
    record Answer(ShardCursor cursor, long requestMillis, LogPage page) {}

    private record Poll(Future<List<Answer>> answers, long deadlineNanos) {}

    private final ClusterSource cluster;
    private final InstantSource clock;
    private final Executor executor;
    private final Map<String, Poll> pollsByNode = new TreeMap<>();

    LogPoller(ClusterSource cluster, InstantSource clock, Executor executor) {
        this.cluster = cluster;
        this.clock = clock;
        this.executor = executor;
    }

    /** Asks each owner that has no request in progress. */
    void startPolls(List<ShardCursor> cursors) {
        // An answer's size is limited, so the shards that are furthest behind come first.
        Map<String, List<Integer>> shardsByOwner = IntStream.range(0, cursors.size())
                .boxed()
                .sorted(Comparator.comparingLong(shard -> cursors.get(shard).completeMillis()))
                .collect(Collectors.groupingBy(cluster::getOwner));
        shardsByOwner.keySet().removeIf(nodeId -> nodeId.isEmpty() || pollsByNode.containsKey(nodeId));
        shardsByOwner.forEach((nodeId, shards) -> {
            int maxBytes = Math.min(MAX_ANSWER_BYTES, MAX_ROUND_BYTES / shardsByOwner.size());
            var answers = CompletableFuture.supplyAsync(() -> pollOwner(nodeId, shards, cursors, maxBytes), executor);
            pollsByNode.put(nodeId, new Poll(answers, System.nanoTime() + ANSWER_TIMEOUT_NANOS));
        });
    }

    /** Returns the answers that arrive in time. A late one is returned by a later call, when its cursors may be outdated. */
    List<Answer> collectAnswers() throws InterruptedException {
        List<Answer> answers = new ArrayList<>();
        for (var polls = pollsByNode.values().iterator(); polls.hasNext(); ) {
            Poll poll = polls.next();
            try {
                answers.addAll(poll.answers().get(poll.deadlineNanos() - System.nanoTime(), TimeUnit.NANOSECONDS));
                polls.remove();
            } catch (TimeoutException late) {
                LOGGER.debug("Continuing without the answer of an owner", late);
            } catch (ExecutionException exception) {
                throw new IllegalStateException("A poll has failed unexpectedly", exception);
            }
        }
        return answers;
    }

    private List<Answer> pollOwner(String nodeId, List<Integer> shards, List<ShardCursor> cursors, int maxBytes) {
        long requestMillis = clock.millis();
        List<AdminRequest.LogCursor> positions = shards.stream()
                .map(shard -> new AdminRequest.LogCursor(
                        shard,
                        cursors.get(shard).recoveryEpoch(),
                        cursors.get(shard).index()))
                .toList();
        try {
            return cluster.readLog(nodeId, new AdminRequest.FollowLog(positions, maxBytes)).stream()
                    .map(page -> new Answer(cursors.get(page.shard()), requestMillis, page))
                    .toList();
        } catch (IllegalStateException failure) {
            LOGGER.debug("Cannot read the log of nodeId={}", nodeId, failure);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        return List.of();
    }
}
