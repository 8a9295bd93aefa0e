package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogAnswer;
import dev.lattice.sequencer.admin.LogPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks each sequencer once per round for the new entries of all its shards. One that does not answer delays no other's. If an
 * owner does not retain the entries, as after its replica was copied, a separate poll asks the other replicas.
 */
final class LogPoller {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogPoller.class);
    private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ANSWER_BYTES = 8 << 20;

    /**
     * {@code page} continues {@code cursor}, unless the entries between them cannot be read.
     *
     * @param timeMillis if the page is complete, it has every entry that was committed before this time
     * @param isImporting whether the owner's creations may soon wait for the next poll
     */
    record Answer(ShardCursor cursor, long timeMillis, LogPage page, boolean isImporting) {
        boolean skipsEntries() {
            return cursor.isKnown()
                    && page.recoveryEpoch() == cursor.recoveryEpoch()
                    && page.afterIndex() > cursor.index();
        }
    }

    private record Poll(Future<List<Answer>> answers, long deadlineNanos) {}

    private final ClusterSource cluster;
    private final ArchiverEnvironment environment;
    private final ClusterTime time;
    private final Map<String, Poll> pollsByNode = new TreeMap<>();

    /** The polls of other replicas, by the owner whose shards they read. */
    private final Map<String, Poll> replicaPollsByOwner = new TreeMap<>();

    private int maxAnswerBytes = MAX_ANSWER_BYTES;

    LogPoller(ClusterSource cluster, ArchiverEnvironment environment, ClusterTime time) {
        this.cluster = cluster;
        this.environment = environment;
        this.time = time;
    }

    /** Asks each owner that has no request in progress. */
    void startPolls(List<ShardCursor> cursors, int maxRoundBytes) {
        // An answer's size is limited, so the shards that are furthest behind come first.
        Map<String, List<Integer>> shardsByOwner = IntStream.range(0, cursors.size())
                .boxed()
                .sorted(Comparator.comparingLong(shard -> cursors.get(shard).completeMillis()))
                .collect(Collectors.groupingBy(cluster::getOwner));
        int maxBytes = Math.min(MAX_ANSWER_BYTES, maxRoundBytes / shardsByOwner.size());
        maxAnswerBytes = maxBytes;
        shardsByOwner.keySet().removeIf(nodeId -> nodeId.isEmpty() || pollsByNode.containsKey(nodeId));
        shardsByOwner.forEach((nodeId, shards) ->
                pollsByNode.put(nodeId, startPoll(() -> pollOwner(nodeId, shards, cursors, maxBytes))));
    }

    /** Returns the answers that arrive in time. A late one is returned by a later call, when its cursors may be outdated. */
    List<Answer> collectAnswers() throws InterruptedException {
        List<Answer> answers = new ArrayList<>();
        int maxBytes = maxAnswerBytes;
        collectPolls(pollsByNode).forEach((nodeId, ownerAnswers) -> {
            Map<Boolean, List<Answer>> answersBySkip =
                    ownerAnswers.stream().collect(Collectors.partitioningBy(Answer::skipsEntries));
            answers.addAll(answersBySkip.getOrDefault(false, List.of()));
            List<Answer> skips = answersBySkip.getOrDefault(true, List.of());
            if (!skips.isEmpty()) {
                replicaPollsByOwner.computeIfAbsent(
                        nodeId, unused -> startPoll(() -> pollReplicas(nodeId, skips, maxBytes)));
            }
        });
        collectPolls(replicaPollsByOwner).values().forEach(answers::addAll);
        // Only now is the median based on all of these answers. It corrects an owner whose clock is ahead.
        long nowMillis = time.getTimeMillis();
        return answers.stream()
                .map(answer -> new Answer(
                        answer.cursor(), Math.min(answer.timeMillis(), nowMillis), answer.page(), answer.isImporting()))
                .toList();
    }

    /** Returns whether the answer of the shard's owner is late, but its bytes are arriving. */
    boolean isReceivingAnswer(int shard) {
        String nodeId = cluster.getOwner(shard);
        return pollsByNode.containsKey(nodeId) && cluster.isReceivingLog(nodeId);
    }

    private Poll startPoll(Callable<List<Answer>> readAnswers) {
        var answers = new FutureTask<>(readAnswers);
        environment.pollExecutor().execute(answers);
        return new Poll(answers, System.nanoTime() + ANSWER_TIMEOUT_NANOS);
    }

    private static Map<String, List<Answer>> collectPolls(Map<String, Poll> polls) throws InterruptedException {
        Map<String, List<Answer>> answersByNode = new TreeMap<>();
        for (Map.Entry<String, Poll> entry : polls.entrySet()) {
            Poll poll = entry.getValue();
            try {
                answersByNode.put(
                        entry.getKey(),
                        poll.answers().get(poll.deadlineNanos() - System.nanoTime(), TimeUnit.NANOSECONDS));
            } catch (TimeoutException late) {
                LOGGER.debug("Continuing without the answer of a sequencer", late);
            } catch (ExecutionException exception) {
                throw new IllegalStateException("A poll has failed unexpectedly", exception);
            }
        }
        polls.keySet().removeAll(answersByNode.keySet());
        return answersByNode;
    }

    private List<Answer> pollOwner(String nodeId, List<Integer> shards, List<ShardCursor> cursors, int maxBytes)
            throws InterruptedException {
        long requestNanos = environment.getNanoTime();
        long ownMillis = environment.wallClock().millis();
        List<AdminRequest.LogCursor> positions = shards.stream()
                .map(shard -> createPosition(shard, cursors.get(shard)))
                .toList();
        try {
            LogAnswer answer = cluster.readLog(nodeId, new AdminRequest.FollowLog(positions, maxBytes));
            long timeMillis = answer.timeMillis() == LogAnswer.NO_TIME ? ownMillis : answer.timeMillis();
            time.addSample(nodeId, timeMillis, requestNanos);
            return answer.pages().stream()
                    .map(page -> new Answer(cursors.get(page.shard()), timeMillis, page, answer.isImporting()))
                    .toList();
        } catch (IllegalStateException failure) {
            LOGGER.debug("Cannot read the log of nodeId={}", nodeId, failure);
            return List.of();
        }
    }

    /** Replaces each of the owner's {@code skips} for which another replica has the entries, until they reach {@code maxBytes}. */
    private List<Answer> pollReplicas(String ownerId, List<Answer> skips, int maxBytes) throws InterruptedException {
        List<Answer> answers = new ArrayList<>();
        Set<String> excludedNodeIds = new HashSet<>(Set.of(ownerId));
        int remainingBytes = maxBytes;
        for (Iterator<Answer> iterator = skips.iterator(); iterator.hasNext() && remainingBytes > 0; ) {
            Answer skip = iterator.next();
            LogPage page =
                    readFromReplica(skip, excludedNodeIds, remainingBytes).orElse(skip.page());
            remainingBytes -= page.entries().length;
            answers.add(new Answer(skip.cursor(), skip.timeMillis(), page, skip.isImporting()));
        }
        return answers;
    }

    /** Adds each node that does not answer to {@code excludedNodeIds}. */
    private Optional<LogPage> readFromReplica(Answer skip, Set<String> excludedNodeIds, int maxBytes)
            throws InterruptedException {
        int shard = skip.page().shard();
        for (String nodeId : cluster.listReplicas(shard)) {
            try {
                Optional<LogPage> page = excludedNodeIds.contains(nodeId)
                        ? Optional.empty()
                        : cluster.readRetainedLog(nodeId, createPosition(shard, skip.cursor()), maxBytes);
                if (page.isPresent()) {
                    return page;
                }
            } catch (IllegalStateException failure) {
                LOGGER.debug("Cannot read the retained log of nodeId={}", nodeId, failure);
                excludedNodeIds.add(nodeId);
            }
        }
        return Optional.empty();
    }

    private static AdminRequest.LogCursor createPosition(int shard, ShardCursor cursor) {
        return new AdminRequest.LogCursor(shard, cursor.recoveryEpoch(), cursor.index());
    }
}
