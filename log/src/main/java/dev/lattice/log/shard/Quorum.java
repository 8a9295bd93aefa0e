package dev.lattice.log.shard;

import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A majority of a record's {@code replicas} and, during a membership change, also of its {@code nextReplicas}. */
final class Quorum {
    private Quorum() {}

    /** Returns {@code replicas} followed by the other {@code nextReplicas}. */
    static List<String> listMembers(ShardRecord record) {
        return Stream.concat(record.replicas().stream(), record.nextReplicas().stream())
                .distinct()
                .toList();
    }

    static boolean isMember(ShardRecord record, String nodeId) {
        return record.replicas().contains(nodeId) || record.nextReplicas().contains(nodeId);
    }

    static boolean isReached(ShardRecord record, Predicate<String> isIncluded) {
        return isMajority(record.replicas(), isIncluded)
                && (record.nextReplicas().isEmpty() || isMajority(record.nextReplicas(), isIncluded));
    }

    static boolean isMajority(List<String> nodeIds, Predicate<String> isIncluded) {
        return 2 * nodeIds.stream().filter(isIncluded).count() > nodeIds.size();
    }

    /** Returns {@link Long#MAX_VALUE} if there are no {@code voters}. Called for every acknowledgement. */
    static long getLowestValue(List<? extends Voter> voters, ToLongFunction<Voter> getValue) {
        long value = Long.MAX_VALUE;
        for (int index = 0; index < voters.size(); index++) {
            value = Math.min(value, getValue.applyAsLong(voters.get(index)));
        }
        return value;
    }

    /** Returns the highest value that a majority of {@code voters} has reached. Called for every acknowledgement. */
    static <T> long getMajorityValue(List<T> voters, ToLongFunction<T> getValue) {
        long majorityValue = 0;
        for (int candidateIndex = 0; candidateIndex < voters.size(); candidateIndex++) {
            long candidate = getValue.applyAsLong(voters.get(candidateIndex));
            int voterCount = 0;
            for (int voterIndex = 0; candidate > majorityValue && voterIndex < voters.size(); voterIndex++) {
                voterCount += getValue.applyAsLong(voters.get(voterIndex)) >= candidate ? 1 : 0;
            }
            if (2 * voterCount > voters.size()) {
                majorityValue = candidate;
            }
        }
        return majorityValue;
    }
}
