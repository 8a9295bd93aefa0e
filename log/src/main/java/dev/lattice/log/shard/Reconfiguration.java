package dev.lattice.log.shard;

import dev.lattice.log.NodeContext;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The record changes that an owner makes: handovers, and the steps of a membership change. The owner serves until its
 * compare-and-set has applied, so a change that the coordinators cannot store causes no pause.
 */
final class Reconfiguration {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reconfiguration.class);

    /** Placement writes plans once a second, and the changes of one round are spread over this many ticks. */
    private static final int SPREAD_TICKS = 10;

    /** A busy shard stalls on a node that has just restarted, and is still compiling and catching up. */
    private static final long BUSY_ENTRIES_PER_SECOND = 500;

    private static final int WARM_STABLE_PERIODS = 6;
    private static final long NOT_SCHEDULED = -1;

    private final ShardServices services;
    private final NodeContext context;
    private final Ownership ownership;
    private final ShardRecord record;
    private final long startNanos;
    private long changeDueNanos = NOT_SCHEDULED;

    /** The owner in the record that finishes the move, once its write was attempted. */
    private String finalOwner = "";

    private boolean mayHaveCancelledMove;
    private @Nullable ShardRecord startedMove;

    Reconfiguration(ShardServices services, Ownership ownership, ShardRecord record) {
        this.services = services;
        this.context = services.context();
        this.ownership = ownership;
        this.record = record;
        this.startNanos = services.getNanos();
    }

    /** Takes the next step if it is possible, and returns whether one remains. */
    boolean review() {
        if (services.directory().isChanging(record.shard())) {
            return true;
        }
        if (!record.nextReplicas().isEmpty()) {
            leaveJointQuorum();
            return true;
        }
        if (services.health().mustHandOver()) {
            handOverShard();
            return true;
        }
        if (ownership.needsNewEpoch() && tryAcquireChange()) {
            changeRecord(context.getNodeId(), record.replicas(), List.of());
            return true;
        }
        ShardPlan plan = services.directory().getPlan(record.shard());
        if (plan == null || plan.targetReplicas().isEmpty()) {
            return false;
        }
        ownership.setLearners(plan.targetReplicas());
        boolean replicasDiffer = differsFromReplicas(plan);
        boolean ownerDiffers =
                !context.isLocalNode(plan.preferredOwner()) && record.replicas().contains(plan.preferredOwner());
        if (ownership.hasQuorum() && !(replicasDiffer && enterJointQuorum(plan.targetReplicas())) && ownerDiffers) {
            moveToPreferredOwner(plan.preferredOwner());
        }
        return replicasDiffer || ownerDiffers;
    }

    /** Returns whether the write of the record that finishes the move was attempted. */
    boolean mayHaveFinishedMove() {
        return !finalOwner.isEmpty();
    }

    /** Returns the latest joint record whose write was attempted. */
    @Nullable
    ShardRecord getStartedMove() {
        return startedMove;
    }

    private void handOverShard() {
        String successor = chooseSuccessor(record.replicas());
        if (!successor.isEmpty() && services.scheduler().tryAcquireHandover(ownership.getEntriesPerSecond())) {
            changeRecord(successor, record.replicas(), List.of());
        }
    }

    private void moveToPreferredOwner(String preferredOwner) {
        // A node that has just handed this shard over may still look eligible until its next heartbeat reply.
        if (!context.isWithinLeaseTimeout(startNanos)
                && services.network().getPeer(preferredOwner).isEligibleFor(1)
                && ownership.isCaughtUp(preferredOwner)
                && tryAcquireChange()) {
            changeRecord(preferredOwner, record.replicas(), List.of());
        }
    }

    private boolean enterJointQuorum(List<String> targetReplicas) {
        List<String> nextReplicas = targetReplicas.stream()
                .filter(nodeId -> record.replicas().contains(nodeId) || ownership.isCaughtUp(nodeId))
                .toList();
        // A shard that is short of replicas takes the learners that are ready without waiting for the rest.
        boolean ready = nextReplicas.size() == targetReplicas.size()
                || nextReplicas.size() > record.replicas().size();
        if (!ready || !Quorum.isMajority(nextReplicas, ownership::canAcknowledge) || !tryAcquireChange()) {
            return false;
        }
        startedMove = changeRecord(context.getNodeId(), record.replicas(), nextReplicas);
        return true;
    }

    /** Finalizes the move, which only the owner that committed its epoch-start entry under this record may do. */
    private void leaveJointQuorum() {
        List<String> nextReplicas = record.nextReplicas();
        String owner = nextReplicas.contains(context.getNodeId()) ? context.getNodeId() : chooseSuccessor(nextReplicas);
        ShardPlan plan = services.directory().getPlan(record.shard());
        boolean cancelled = mayHaveCancelledMove || (plan != null && !differsFromReplicas(plan));
        if (finalOwner.isEmpty() && !cancelled && ownership.hasQuorum()) {
            finalOwner = owner;
        }
        // Either choice is final: an attempt without an outcome may have taken effect, and have been lost since.
        if (!finalOwner.isEmpty()) {
            changeRecord(finalOwner, nextReplicas, List.of());
        } else if (cancelled || !context.isWithinLeaseTimeout(startNanos)) {
            mayHaveCancelledMove = true;
            changeRecord(context.getNodeId(), record.replicas(), List.of());
        }
    }

    /** Returns whether a change that is possible may start. Many owners would otherwise load one successor at once. */
    private boolean tryAcquireChange() {
        if (changeDueNanos == NOT_SCHEDULED) {
            long spreadNanos = SPREAD_TICKS * context.settings().tickIntervalNanos();
            changeDueNanos = services.getNanos() + context.getLoop().getRandom().nextLong(spreadNanos);
        }
        return services.getNanos() >= changeDueNanos && services.scheduler().tryAcquirePlannedChange();
    }

    private boolean differsFromReplicas(ShardPlan plan) {
        return !new HashSet<>(plan.targetReplicas()).equals(new HashSet<>(record.replicas()));
    }

    private String chooseSuccessor(List<String> nodeIds) {
        List<String> candidates = nodeIds.stream()
                .filter(nodeId -> !context.isLocalNode(nodeId) && ownership.isCaughtUp(nodeId))
                .toList();
        List<String> warmCandidates = candidates.stream()
                .filter(nodeId -> services.network().getPeer(nodeId).isEligibleFor(WARM_STABLE_PERIODS))
                .toList();
        boolean needsWarmNode = ownership.getEntriesPerSecond() >= BUSY_ENTRIES_PER_SECOND && !warmCandidates.isEmpty();
        return ShardSpread.chooseNode(
                record.shard(),
                services.directory().getPreferredOwner(record.shard()),
                needsWarmNode ? warmCandidates : candidates);
    }

    private ShardRecord changeRecord(String owner, List<String> replicas, List<String> nextReplicas) {
        var newRecord = new ShardRecord(
                record.shard(), record.epoch() + 1, owner, replicas, nextReplicas, record.recoveryEpoch());
        LOGGER.debug("Changing record={} to newRecord={}", record, newRecord);
        services.directory().changeRecord(newRecord);
        return newRecord;
    }
}
