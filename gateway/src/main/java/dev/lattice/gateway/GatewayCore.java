package dev.lattice.gateway;

import dev.lattice.gateway.auth.Authenticator;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.auth.RevocationList;
import dev.lattice.gateway.auth.UserQuotas;
import dev.lattice.gateway.catalog.Catalog;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.latency.LatencyMonitor;
import dev.lattice.gateway.routing.ClientRoutes;
import dev.lattice.gateway.routing.ClusterClock;
import dev.lattice.gateway.routing.GatewayHealth;
import dev.lattice.gateway.routing.OperatorMessages;
import dev.lattice.gateway.routing.RequestClient;
import dev.lattice.gateway.routing.RevocationClient;
import dev.lattice.gateway.routing.ShardRouter;
import dev.lattice.gateway.routing.Subscriptions;
import dev.lattice.gateway.stream.ClientConnection;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.gateway.stream.StreamContext;
import dev.lattice.gateway.stream.StreamHub;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The I/O-free gateway of one event loop. Every method must be called on that loop. */
public final class GatewayCore {

    private static final long REVOCATION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final TimerWheel wheel;
    private final ShardRouter router;
    private final RequestClient requests;
    private final RevocationClient revocationClient;
    private final Catalog catalog;
    private final ClusterClock clock;
    private final ClusterLevel clusterLevel;
    private final Authenticator authenticator;
    private final UserQuotas quotas;
    private final RevocationList revocations = new RevocationList();
    private final UploadStore uploads;
    private final ResumeTokens resumeTokens;
    private final StreamHub hub;
    private final GatewayHealth health;
    private final LatencyMonitor latency;
    private final OperatorMessages operatorMessages;

    public GatewayCore(GatewayEnvironment environment, GatewaySettings settings) {
        loop = environment.loop();
        wheel = new TimerWheel(loop);
        GatewayIdentity identity = settings.identity();
        router = new ShardRouter(loop, environment.network(), identity, settings.sequencerAddresses());
        requests = new RequestClient(loop, environment.network(), router);
        revocationClient = new RevocationClient(loop, router, requests);
        catalog = new Catalog(loop, environment.network(), requests);
        clusterLevel = environment.network().getClusterLevel();
        clock = new ClusterClock(loop, router, environment.metrics().clockSkewMillis::set);
        authenticator = new Authenticator(loop, clock, environment.tokenExecutor(), settings.tokenVerifier());
        quotas = new UserQuotas(loop, wheel, settings.userLimits());
        uploads = environment.uploads();
        health = new GatewayHealth(loop, router, identity, this::setDegraded);
        resumeTokens = new ResumeTokens(
                settings.resumeSecret(), environment.network().getClusterLevel(), revocations, clock::getTimeMillis);
        latency = new LatencyMonitor(loop, environment.metrics().latency);
        hub = new StreamHub(new StreamContext(
                loop,
                wheel,
                new Subscriptions(loop, router, health),
                requests,
                authenticator,
                revocations,
                quotas,
                resumeTokens,
                environment.metrics(),
                clusterLevel,
                new ClientRoutes(router, health, identity, loop::getRandom),
                health.getBatchDelay(),
                environment.budget(),
                environment.maskQueue(),
                uploads,
                latency));
        operatorMessages = new OperatorMessages(
                router,
                inspect -> hub.inspectDocument(identity.gatewayId(), inspect.documentId(), inspect.maxAgeMillis()));
    }

    public void start() {
        wheel.start();
        latency.start();
        router.setRevocationListener(this::applyRevocations);
        router.setResumeKeyListener(key -> {
            if (resumeTokens.setClusterKey(key)) {
                hub.renewResumeTokens();
            }
        });
        // A cell's gateways can appear after its clients have opened, as in a conversion to cells.
        health.setArrivalListener(hub::sendMissingRoutes);
        router.start();
        health.start();
        removeExpiredUploads();
    }

    /** Serves a connection whose WebSocket handshake has completed. {@code documentId} must be valid. */
    public ConnectionListener acceptConnection(String documentId, ClientConnection connection) {
        return hub.acceptConnection(documentId, connection);
    }

    /** Returns whether a load balancer should send clients here. */
    public boolean isReady() {
        return !hub.isDraining() && !health.isDegraded() && router.isReady() && revocations.isLoaded();
    }

    /** Asks every client to move, spread over at most {@code spreadNanos}, and runs {@code onDone} once all have left. */
    public void drain(long spreadNanos, Runnable onDone) {
        operatorMessages.announceStop();
        hub.drain(spreadNanos, onDone);
    }

    public boolean isDraining() {
        return hub.isDraining();
    }

    public long getWallClockMillis() {
        return clock.getTimeMillis();
    }

    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    public GatewayHealth getHealth() {
        return health;
    }

    public TimerWheel getWheel() {
        return wheel;
    }

    public RequestClient getRequests() {
        return requests;
    }

    public RevocationClient getRevocationClient() {
        return revocationClient;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public ClusterLevel getClusterLevel() {
        return clusterLevel;
    }

    public ResumeTokens getResumeTokens() {
        return resumeTokens;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    public RevocationList getRevocations() {
        return revocations;
    }

    public UserQuotas getQuotas() {
        return quotas;
    }

    private void applyRevocations(List<Revocation> update) {
        List<Revocation> added = revocations.addRevocations(update);
        long nowMillis = clock.getTimeMillis();
        // A revocation that an earlier extension covers is not among the added ones, but may need an extension of its
        // own.
        List<Revocation> extended = revocations.addRevocations(update.stream()
                .flatMap(revocation -> authenticator.getFutureTokens().extendRevocation(revocation, nowMillis).stream())
                .toList());
        if (!added.isEmpty() || !extended.isEmpty()) {
            hub.closeRevokedSessions();
        }
        extended.forEach(this::publishRevocation);
    }

    /** Repeats the request until it is confirmed, because no other gateway may know the token. */
    private void publishRevocation(Revocation revocation) {
        revocationClient.revokeTokens(
                Job.createUnmetered(Job.NO_USER),
                new DocumentRequest.Revoke(revocation, StoredRevocation.OPERATOR, List.of()),
                response -> {
                    if (response instanceof DocumentResponse.Failure) {
                        loop.schedule(REVOCATION_RETRY_NANOS, () -> publishRevocation(revocation));
                    }
                });
    }

    private void setDegraded(boolean degraded) {
        hub.setDegraded(degraded);
    }

    private void removeExpiredUploads() {
        uploads.removeExpiredUploads(loop.getNanoTime());
        loop.schedule(UploadStore.LIFETIME_NANOS / 4, this::removeExpiredUploads);
    }
}
