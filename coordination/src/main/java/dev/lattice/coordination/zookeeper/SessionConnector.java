package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one working session. After any failure it opens a new session instead of resuming the old one: no record is
 * ephemeral, and ZooKeeper's own reconnection sleeps for up to 2 s (journal/coordinator-client.md). Attempts overlap, so
 * an unresponsive member delays nothing. Every method runs on {@code executor}.
 *
 * <p>Once the process knows its cluster, a member that serves another cluster, or none, counts as unreachable.
 */
final class SessionConnector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionConnector.class);
    private static final long MIN_ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** The interval between attempts is the length of the outage so far, divided by this. */
    private static final int BACKOFF_DIVISOR = 20;

    private final List<MemberAddress> members;
    private final ClusterIdentity clusterIdentity;
    private final ZKClientConfig config = new ZKClientConfig();
    private final ScheduledExecutorService executor;
    private final Consumer<ZooKeeperSession> sessionListener;
    private final Map<MemberAddress, ZooKeeperSession> attempts = new HashMap<>();
    private final Map<MemberAddress, AttemptBackoff> backoffs = new HashMap<>();
    private @Nullable ZooKeeperSession session;
    private @Nullable ScheduledFuture<?> attemptTimer;
    private int memberIndex;
    private long outageStartNanos;
    private boolean hasLoggedOtherCluster;

    SessionConnector(
            Ensemble ensemble,
            ClusterIdentity clusterIdentity,
            ScheduledExecutorService executor,
            Consumer<ZooKeeperSession> sessionListener) {
        this.members = ensemble.members();
        this.clusterIdentity = clusterIdentity;
        this.executor = executor;
        this.sessionListener = sessionListener;
        memberIndex = ThreadLocalRandom.current().nextInt(members.size());
        config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(ZooKeeperSession.MAX_RESPONSE_BYTES));
        if (ensemble.credentials() != null) {
            ZooKeeperTls.configureClient(ensemble.credentials(), config);
        }
    }

    void startConnecting() {
        outageStartNanos = System.nanoTime();
        hasLoggedOtherCluster = false;
        backoffs.clear();
        startAttempt();
    }

    @Nullable
    ZooKeeperSession getSession() {
        return session;
    }

    /** Replaces {@code failedSession}, unless that has already happened. */
    void replaceSession(ZooKeeperSession failedSession, String reason) {
        if (failedSession == session) {
            LOGGER.warn("Lost the session with coordinator={}: {}", failedSession.getMember(), reason);
            session = null;
            failedSession.closeInBackground();
            startConnecting();
        }
    }

    /** Binds the process to the cluster of {@code clusterRecords}, or throws if it is already bound to another. */
    void requireOwnCluster(Map<String, Versioned<byte[]>> clusterRecords) {
        Versioned<byte[]> record = clusterRecords.get(ClusterConfig.KEY);
        long clusterId = record == null
                ? ClusterIdentity.UNKNOWN_ID
                : Json.decodeValue(record.value(), ClusterConfig.class).clusterId();
        if (!clusterIdentity.tryBind(clusterId)) {
            String message = "The coordinators have clusterId=%d, but this process belongs to clusterId=%d"
                    .formatted(clusterId, clusterIdentity.getClusterId());
            if (!hasLoggedOtherCluster) {
                hasLoggedOtherCluster = true;
                LOGGER.error(message);
            }
            throw new IllegalStateException(message);
        }
    }

    void close() {
        cancelAttempts();
        if (session != null) {
            session.closeInBackground();
            session = null;
        }
    }

    private void startAttempt() {
        long intervalNanos = (System.nanoTime() - outageStartNanos) / BACKOFF_DIVISOR;
        attemptTimer = executor.schedule(
                this::startAttempt,
                Math.max(MIN_ATTEMPT_INTERVAL_NANOS, Math.min(MAX_ATTEMPT_INTERVAL_NANOS, intervalNanos)),
                TimeUnit.NANOSECONDS);
        memberIndex = (memberIndex + 1) % members.size();
        MemberAddress member = members.get(memberIndex);
        long startNanos = System.nanoTime();
        if (attempts.containsKey(member) || !getBackoff(member).isAttemptAllowed(startNanos)) {
            return;
        }
        try {
            var attempt = new ZooKeeperSession(member, config);
            attempts.put(member, attempt);
            attempt.writeBarrier()
                    .thenCompose(unused -> attempt.readRecord(MetadataTable.CLUSTER.name(), ClusterConfig.KEY))
                    .thenAcceptAsync(this::requireOwnCluster, executor)
                    .whenCompleteAsync(
                            (unused, failure) -> finishAttempt(attempt, startNanos, failure == null), executor);
        } catch (IOException exception) {
            LOGGER.warn("Cannot create a socket for coordinator={}", member, exception);
        }
    }

    private void finishAttempt(ZooKeeperSession attempt, long startNanos, boolean succeeded) {
        if (!attempts.remove(attempt.getMember(), attempt)) {
            return;
        }
        if (!succeeded) {
            getBackoff(attempt.getMember()).recordFailure(startNanos, System.nanoTime());
            attempt.closeInBackground();
            return;
        }
        cancelAttempts();
        LOGGER.info(
                "Connected to coordinator={} after {} ms",
                attempt.getMember(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - outageStartNanos));
        session = attempt;
        memberIndex = members.indexOf(attempt.getMember());
        attempt.getDisconnection().thenRunAsync(() -> replaceSession(attempt, "disconnected"), executor);
        sessionListener.accept(attempt);
    }

    private AttemptBackoff getBackoff(MemberAddress member) {
        return backoffs.computeIfAbsent(member, unused -> new AttemptBackoff(ThreadLocalRandom.current()));
    }

    private void cancelAttempts() {
        if (attemptTimer != null) {
            attemptTimer.cancel(false);
        }
        attempts.values().forEach(ZooKeeperSession::closeInBackground);
        attempts.clear();
    }
}
