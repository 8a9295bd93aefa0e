package dev.lattice.log.shard;

import dev.lattice.log.LogSettings;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.transfer.TransferOutcome;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.log.witness.Witness;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of an epoch: fences the members, and makes the local log the highest one among sufficient answers.
 * If the fetched log does not end at the reported position, it starts again with new answers.
 *
 * <p>If the coordinators have lost the record, the shard may since have moved away under lower epochs, which no promise
 * shows. So unless the record directly follows one that has served, they must still hold it after the fences.
 */
final class Takeover {
    private final ShardServices services;
    private final Replica replica;
    private final ShardRecord record;
    private final PeerRequest.Fence fence;
    private final Runnable onLogAdopted;
    private final ReplicaAnswers answers = new ReplicaAnswers();
    private final Map<Peer, PeerResponse.FenceReply> replies = new LinkedHashMap<>();
    private final DelegationFence delegationFence;
    private final long startNanos;
    private final boolean followsServedRecord;
    private long nextFenceNanos;
    private boolean promiseSynced;
    private boolean witnessesRead;
    private @Nullable Peer fetchSource;

    /** A replica with a damaged store from which a fetch has failed. It then counts like an empty disk. */
    private String unreadableNodeId = "";

    private boolean finished;
    private boolean cancelled;

    Takeover(ShardServices services, Replica replica, ShardRecord previous, Runnable onLogAdopted) {
        this.services = services;
        this.replica = replica;
        this.fence = new PeerRequest.Fence(services.directory().getVersionedRecord(replica.getShard()));
        this.record = fence.record().value();
        this.onLogAdopted = onLogAdopted;
        this.delegationFence = new DelegationFence(services, record);
        this.startNanos = services.getNanos();
        // Any other successor of such a record needs the promises of the same replicas, for this epoch or a higher one.
        this.followsServedRecord = previous.epoch() == record.epoch() - 1
                && previous.epoch() == replica.getTail().getLastPosition().epoch()
                && previous.nextReplicas().isEmpty()
                && previous.replicas().equals(record.replicas());
    }

    void start() {
        services.transfers().cancelTransfer(record.shard());
        sendFences();
        readWitnesses();
        services.storage().getGroupCommit().runAfterSync(() -> {
            promiseSynced = true;
            adoptLogIfSufficient();
        });
    }

    void cancel() {
        cancelled = true;
        finished = true;
        services.transfers().cancelTransfer(record.shard());
    }

    /** Returns whether the takeover should be given up, so that another node can try. */
    boolean hasTimedOut() {
        LogSettings settings = services.context().settings();
        long timeoutNanos = fetchSource == null ? 2 * settings.leaseTimeoutNanos() : 2 * settings.getLinkTimeoutNanos();
        return services.getNanos() - startNanos > timeoutNanos;
    }

    void review() {
        if (finished) {
            return;
        }
        if (fetchSource != null && !fetchSource.isReachable()) {
            services.transfers().cancelTransfer(record.shard());
            restart();
        }
        if (fetchSource == null && services.getNanos() >= nextFenceNanos) {
            sendFences();
            delegationFence.sendFences();
        }
    }

    /** Returns the replies that arrived on the current links. Each can serve the owner as the answer to a probe. */
    Map<Peer, PeerResponse.FenceReply> getReplies() {
        return replies;
    }

    void handleLinkReset(Peer peer) {
        replies.remove(peer);
    }

    void handleFenceReply(Peer peer, PeerResponse.FenceReply reply) {
        String nodeId = peer.getNodeId();
        ReplicaSummary summary = reply.summary();
        replies.put(peer, reply);
        answers.addAnswer(nodeId, nodeId.equals(unreadableNodeId) ? summary.withoutLog() : summary);
        adoptLogIfSufficient();
    }

    void handleDelegateReply(Peer peer, PeerResponse.FenceDelegationsReply reply) {
        delegationFence.handleReply(peer.getNodeId(), reply);
        adoptLogIfSufficient();
    }

    /** The read follows the change of the record, after which no earlier owner publishes a commit or a delegation that it uses. */
    private void readWitnesses() {
        Witness witness = services.network().getWitness();
        witness.refreshObservations(() -> {
            if (finished) {
                return;
            }
            if (witness.hasRefreshFailed()) {
                services.context().scheduleRetry(this::readWitnesses);
            } else {
                witnessesRead = true;
                delegationFence.start();
                adoptLogIfSufficient();
            }
        });
    }

    private void finishTakeover() {
        finished = true;
        if (followsServedRecord) {
            onLogAdopted.run();
        } else {
            confirmRecord();
        }
    }

    /** If the record differs, the takeover times out. */
    private void confirmRecord() {
        String key = Integer.toString(record.shard());
        services.context().environment().metadata().readRecord(MetadataTable.SHARDS, key, result -> {
            if (cancelled) {
                return;
            }
            if (result.isEmpty()) {
                services.context().scheduleRetry(this::confirmRecord);
            } else if (result.get().values().stream()
                    .anyMatch(stored -> stored.value().equals(record))) {
                onLogAdopted.run();
            }
        });
    }

    private void sendFences() {
        nextFenceNanos = services.getNanos() + services.context().settings().getRetryDelayNanos();
        for (Peer peer : services.listPeers(Quorum.listMembers(record))) {
            if (!answers.hasAnswer(peer.getNodeId())) {
                peer.sendRequest(fence);
            }
        }
    }

    private void adoptLogIfSufficient() {
        if (finished || !promiseSynced || fetchSource != null) {
            return;
        }
        answers.addAnswer(services.context().getNodeId(), ReplicaSummary.createAnswer(replica));
        boolean forced = record.permitsForcedTakeover() && answers.hasAnswers(Quorum.listMembers(record));
        LogPrefix witnessedCommit = services.network().getWitness().getWitnessedCommit(record);
        boolean sufficient = (witnessesRead || !answers.needsWitnessedCommit(record))
                && answers.isSufficient(record, witnessedCommit)
                && delegationFence.isSufficient(answers, witnessedCommit);
        if (!forced && !sufficient) {
            return;
        }
        ReplicaAnswers.HighestLog highest =
                sufficient ? answers.selectLog(record, witnessedCommit) : answers.findHighestLog();
        if (isAdopted(highest)) {
            finishTakeover();
            return;
        }
        fetchSource = services.network().getPeer(highest.nodeId());
        boolean sourceDamaged = answers.needsCopy(highest.nodeId());
        services.transfers()
                .startLogFetch(replica, highest.nodeId(), highest.prefix().position(), outcome -> {
                    if (isAdopted(highest)) {
                        finishTakeover();
                        return;
                    }
                    restart();
                    if (sourceDamaged && !forced) {
                        unreadableNodeId = highest.nodeId();
                    } else if (outcome == TransferOutcome.COPY_REQUIRED || outcome == TransferOutcome.DIVERGED) {
                        handOverShard(highest.nodeId());
                    }
                });
    }

    /** A copy would keep the shard waiting, and this node would win the next claim again, so the source takes over. */
    private void handOverShard(String successor) {
        if (record.replicas().contains(successor) && !services.directory().isChanging(record.shard())) {
            long epoch = record.epoch() + 1;
            long recoveryEpoch = record.permitsForcedTakeover() ? epoch : record.recoveryEpoch();
            services.directory()
                    .changeRecord(new ShardRecord(
                            record.shard(), epoch, successor, record.replicas(), record.nextReplicas(), recoveryEpoch));
        }
    }

    private boolean isAdopted(ReplicaAnswers.HighestLog highest) {
        return replica.getTail().getLastPosition().equals(highest.prefix().position())
                && replica.getTail().containsPrefix(highest.prefix());
    }

    private void restart() {
        fetchSource = null;
        answers.clear();
        replies.clear();
    }
}
