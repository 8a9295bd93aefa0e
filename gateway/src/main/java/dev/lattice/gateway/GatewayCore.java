package dev.lattice.gateway;

import dev.lattice.gateway.auth.Authenticator;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.auth.UserQuotas;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.routing.RequestClient;
import dev.lattice.gateway.routing.ShardRouter;
import dev.lattice.gateway.routing.Subscriptions;
import dev.lattice.gateway.stream.ClientConnection;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.gateway.stream.StreamContext;
import dev.lattice.gateway.stream.StreamHub;
import dev.lattice.runtime.EventLoop;

/** The I/O-free gateway of one event loop. Every method must be called on that loop. */
public final class GatewayCore {
    private final TimerWheel wheel;
    private final ShardRouter router;
    private final RequestClient requests;
    private final Authenticator authenticator;
    private final UserQuotas quotas;
    private final StreamHub hub;

    public GatewayCore(GatewayEnvironment environment, GatewaySettings settings) {
        EventLoop loop = environment.loop();
        wheel = new TimerWheel(loop);
        router = new ShardRouter(loop, environment.network(), settings.gatewayId(), settings.sequencerAddresses());
        requests = new RequestClient(loop, environment.network(), router);
        authenticator = new Authenticator(loop, environment.tokenExecutor(), settings.tokenVerifier());
        quotas = new UserQuotas(loop, wheel, settings.userLimits());
        hub = new StreamHub(new StreamContext(
                loop,
                wheel,
                new Subscriptions(router),
                requests,
                authenticator,
                quotas,
                new ResumeTokens(settings.resumeSecret()),
                environment.metrics()));
    }

    public void start() {
        wheel.start();
        router.start();
    }

    /** Serves a connection whose WebSocket handshake has completed. {@code documentId} must be valid. */
    public ConnectionListener acceptConnection(String documentId, ClientConnection connection) {
        return hub.acceptConnection(documentId, connection);
    }

    /** Returns whether a load balancer should send clients here. */
    public boolean isReady() {
        return !hub.isDraining() && router.isReady();
    }

    /** Asks every client to move, spread over at most {@code spreadNanos}, and runs {@code onDone} once all have left. */
    public void drain(long spreadNanos, Runnable onDone) {
        hub.drain(spreadNanos, onDone);
    }

    public boolean isDraining() {
        return hub.isDraining();
    }

    public TimerWheel getWheel() {
        return wheel;
    }

    public RequestClient getRequests() {
        return requests;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    public UserQuotas getQuotas() {
        return quotas;
    }
}
