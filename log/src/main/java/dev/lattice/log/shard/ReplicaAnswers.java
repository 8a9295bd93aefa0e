package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.storage.Verification;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The answers to a pre-vote or a fence, and whether the highest log among them holds every committed entry. */
final class ReplicaAnswers {
    /** The highest log, and a node that has it. */
    record HighestLog(String nodeId, LogPosition last) {}

    private final Map<String, ReplicaSummary> answers = new LinkedHashMap<>();

    void addAnswer(String nodeId, ReplicaSummary summary) {
        answers.put(nodeId, summary);
    }

    void removeAnswer(String nodeId) {
        answers.remove(nodeId);
    }

    boolean hasAnswer(String nodeId) {
        return answers.containsKey(nodeId);
    }

    boolean hasAnswers(List<String> nodeIds) {
        return answers.keySet().containsAll(nodeIds);
    }

    boolean needsCopy(String nodeId) {
        ReplicaSummary summary = answers.get(nodeId);
        return summary != null && summary.state().needsCopy();
    }

    void clear() {
        answers.clear();
    }

    /** Returns the highest log. An unverified one qualifies too: a log that is higher than a quorum's contains it. */
    HighestLog findHighestLog() {
        var highest = new HighestLog("", LogPosition.START);
        for (Map.Entry<String, ReplicaSummary> answer : answers.entrySet()) {
            if (answer.getValue().last().isAfter(highest.last())) {
                highest = new HighestLog(answer.getKey(), answer.getValue().last());
            }
        }
        return highest;
    }

    long getHighestPromisedEpoch() {
        return answers.values().stream()
                .mapToLong(summary -> summary.state().promisedEpoch())
                .max()
                .orElse(0);
    }

    /** Returns the replicas of {@code record} that have promised the highest epoch, or none until all have answered. */
    List<String> listCurrentReplicas(ShardRecord record) {
        if (!hasAnswers(record.replicas())) {
            return List.of();
        }
        long epoch = getHighestPromisedEpoch();
        return record.replicas().stream()
                .filter(nodeId ->
                        Objects.requireNonNull(answers.get(nodeId)).state().promisedEpoch() == epoch)
                .toList();
    }

    /** Returns whether a verified quorum has answered, or every member with at most one disk known to be stale. */
    boolean isSufficient(ShardRecord record) {
        LogPosition highest = findHighestLog().last();
        if (Quorum.isReached(record, nodeId -> getVerification(nodeId, highest) == Verification.VERIFIED)) {
            return true;
        }
        List<String> members = Quorum.listMembers(record);
        long staleCount = members.stream()
                .filter(nodeId -> getVerification(nodeId, highest) == Verification.STALE)
                .count();
        // A committed entry is on two disks, unless the shard has only one replica.
        return hasAnswers(members)
                && staleCount <= Math.min(1, record.replicas().size() / 2);
    }

    private Verification getVerification(String nodeId, LogPosition highest) {
        ReplicaSummary summary = answers.get(nodeId);
        return summary == null || summary.state().discardedPosition().isAfter(highest)
                ? Verification.STALE
                : summary.state().verification();
    }
}
