package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.storage.Verification;
import dev.lattice.log.witness.Delegation;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The answers to a pre-vote or a fence, and whether the highest log among them holds every committed entry. */
final class ReplicaAnswers {
    /** The highest log, and a node that has it. */
    record HighestLog(String nodeId, LogPrefix prefix) {}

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

    /** Returns the highest log, whatever it lacks. For a forced recovery. */
    HighestLog findHighestLog() {
        return findHighestLog(answers.keySet());
    }

    /** Returns the log to adopt. An unverified one qualifies too: a log that is higher than a quorum's contains it. */
    HighestLog selectLog(ShardRecord record, LogPrefix witnessedCommit) {
        return findHighestLog(listCandidates(record, witnessedCommit));
    }

    /** Returns whether the answers alone cannot show which entries are committed. */
    boolean needsWitnessedCommit(ShardRecord record) {
        return !hasAnswers(Quorum.listMembers(record)) || hasFork(answers.keySet());
    }

    /**
     * Returns whether only a delegate can show what {@code delegation} has committed. It cannot matter once a later epoch
     * has begun, whose takeover has settled that, or if its whole in-sync set has answered without a fork.
     */
    boolean needsDelegate(ShardRecord record, LogPrefix witnessedCommit, Delegation delegation) {
        return delegation.epoch()
                        >= selectLog(record, witnessedCommit)
                                .prefix()
                                .position()
                                .epoch()
                && (!hasAnswers(delegation.inSyncIds()) || hasFork(answers.keySet()));
    }

    /**
     * Returns whether {@link #selectLog} reaches every known commit, and a verified quorum has answered, or every member
     * with at most one disk known to be stale.
     */
    boolean isSufficient(ShardRecord record, LogPrefix witnessedCommit) {
        List<String> members = Quorum.listMembers(record);
        List<String> candidates = listCandidates(record, witnessedCommit);
        LogPosition highest = findHighestLog(candidates).prefix().position();
        if (candidates.isEmpty()
                || listCommits(witnessedCommit).stream()
                        .anyMatch(commit -> commit.position().isAfter(highest))
                || (!hasAnswers(members) && hasFork(candidates))) {
            return false;
        }
        if (Quorum.isReached(record, nodeId -> getVerification(nodeId, highest) == Verification.VERIFIED)) {
            return true;
        }
        long staleCount = members.stream()
                .filter(nodeId -> getVerification(nodeId, highest) == Verification.STALE)
                .count();
        // A committed entry is on two disks, unless the shard has only one replica.
        return hasAnswers(members)
                && staleCount <= Math.min(1, record.replicas().size() / 2);
    }

    /**
     * Returns the nodes whose logs are not on the wrong side of a fork. A commit is either witnessed or on every member,
     * so a log that differs from it contradicts {@code witnessedCommit} or all other members.
     */
    private List<String> listCandidates(ShardRecord record, LogPrefix witnessedCommit) {
        List<LogPrefix> commits = listCommits(witnessedCommit);
        List<String> nodeIds = answers.keySet().stream()
                .filter(nodeId -> commits.stream().noneMatch(getAnswer(nodeId)::contradictsPrefix))
                .toList();
        int otherMemberCount = Math.max(1, Quorum.listMembers(record).size() - 1);
        return nodeIds.stream()
                .filter(nodeId -> countForks(nodeId, nodeIds) < otherMemberCount)
                .toList();
    }

    private List<LogPrefix> listCommits(LogPrefix witnessedCommit) {
        return Stream.concat(
                        Stream.of(witnessedCommit),
                        answers.values().stream().map(answer -> answer.getPrefix(answer.committed())))
                .toList();
    }

    private boolean hasFork(Collection<String> nodeIds) {
        return nodeIds.stream().anyMatch(nodeId -> countForks(nodeId, nodeIds) > 0);
    }

    private long countForks(String nodeId, Collection<String> otherNodeIds) {
        ReplicaSummary answer = getAnswer(nodeId);
        return otherNodeIds.stream()
                .map(this::getAnswer)
                .filter(other -> answer.contradictsPrefix(other.getPrefix(other.last()))
                        || other.contradictsPrefix(answer.getPrefix(answer.last())))
                .count();
    }

    private HighestLog findHighestLog(Collection<String> nodeIds) {
        var highest = new HighestLog("", LogPrefix.EMPTY);
        for (String nodeId : nodeIds) {
            ReplicaSummary answer = getAnswer(nodeId);
            if (answer.last().isAfter(highest.prefix().position())) {
                highest = new HighestLog(nodeId, answer.getPrefix(answer.last()));
            }
        }
        return highest;
    }

    private ReplicaSummary getAnswer(String nodeId) {
        return Objects.requireNonNull(answers.get(nodeId));
    }

    private Verification getVerification(String nodeId, LogPosition highest) {
        ReplicaSummary summary = answers.get(nodeId);
        return summary == null || summary.state().discardedPosition().isAfter(highest)
                ? Verification.STALE
                : summary.state().verification();
    }
}
