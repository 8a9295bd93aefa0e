package dev.lattice.client;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one connection's slow edits are due to its gateway, as docs/protocol.md describes. It pings that
 * gateway, and only if the answer is late does it connect to a second one and ping both at once. A slow owner or a slow
 * client link therefore moves nobody.
 */
final class GatewayProbe implements GatewayConnection.Handler {
    /** The owner of the connections. */
    interface Handler {
        /** Returns whether the client's own transfer could delay a ping on the active connection. */
        boolean isTransferring();

        GatewayConnection connectAlternative(GatewayConnection.Handler connectionHandler);

        /** {@code connection} is upgraded, has sent no {@code OPEN}, and now belongs to the handler. */
        void onFasterGateway(GatewayConnection connection);
    }

    private static final long MIN_PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_ADVANTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Several rounds, so that one pause of a healthy gateway moves nobody. */
    private static final int ROUND_COUNT = 3;

    private static final long NO_PING = 0;

    private final EventLoop loop;
    private final GatewayConnection active;
    private final Handler handler;
    private EventLoop.@Nullable Timer timer;
    private @Nullable GatewayConnection alternative;
    private long pingTimeoutNanos = MIN_PING_TIMEOUT_NANOS;
    private long nextProbeNanos = Long.MIN_VALUE;
    private long pingCount;
    private long awaitedPingId = NO_PING;
    private long pingSentNanos;
    private int lostRoundCount;

    GatewayProbe(EventLoop loop, GatewayConnection active, Handler handler) {
        this.loop = loop;
        this.active = active;
        this.handler = handler;
    }

    void handleSlowEdit() {
        if (loop.getNanoTime() >= nextProbeNanos && !handler.isTransferring()) {
            nextProbeNanos = Long.MAX_VALUE;
            sendPings();
            scheduleStep(pingSentNanos + pingTimeoutNanos, () -> {
                awaitedPingId = NO_PING;
                alternative = handler.connectAlternative(this);
            });
        }
    }

    /** A timely answer of the active gateway ends the probe. Its round trip is then what this client can expect. */
    void handleActivePong(ServerMessage.Pong pong) {
        if (pong.id() == awaitedPingId) {
            long timeoutNanos = Math.max(MIN_PING_TIMEOUT_NANOS, 2 * (loop.getNanoTime() - pingSentNanos));
            pingTimeoutNanos = alternative == null ? Math.min(pingTimeoutNanos, timeoutNanos) : timeoutNanos;
            finishProbe();
        }
    }

    void finishProbe() {
        if (timer != null) {
            timer.cancel();
        }
        if (alternative != null) {
            alternative.close();
        }
        alternative = null;
        awaitedPingId = NO_PING;
        lostRoundCount = 0;
        nextProbeNanos = loop.getNanoTime() + PROBE_INTERVAL_NANOS;
    }

    @Override
    public void onUpgraded(GatewayConnection connection) {
        sendPings();
    }

    @Override
    public void onMessage(GatewayConnection connection, ServerMessage message) {
        if (message instanceof ServerMessage.Pong pong && pong.id() == awaitedPingId) {
            long roundTripNanos = loop.getNanoTime() - pingSentNanos;
            scheduleStep(pingSentNanos + roundTripNanos * 3 / 2 + MIN_ADVANTAGE_NANOS, () -> loseRound(connection));
        }
    }

    @Override
    public void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries) {
        finishProbe();
    }

    @Override
    public void onFailure(GatewayConnection connection, String cause, boolean isLinkFailure) {
        finishProbe();
    }

    @Override
    public void onError(ClientException error) {
        finishProbe();
    }

    private void loseRound(GatewayConnection winner) {
        awaitedPingId = NO_PING;
        if (++lostRoundCount < ROUND_COUNT) {
            scheduleStep(pingSentNanos + ROUND_INTERVAL_NANOS, this::sendPings);
        } else {
            alternative = null;
            finishProbe();
            handler.onFasterGateway(winner);
        }
    }

    private void sendPings() {
        awaitedPingId = ++pingCount;
        pingSentNanos = loop.getNanoTime();
        active.send(new ClientMessage.Ping(awaitedPingId));
        if (alternative != null) {
            alternative.send(new ClientMessage.Ping(awaitedPingId));
        }
    }

    private void scheduleStep(long dueNanos, Runnable step) {
        if (timer != null) {
            timer.cancel();
        }
        timer = loop.schedule(Math.max(0, dueNanos - loop.getNanoTime()), () -> {
            if (handler.isTransferring()) {
                finishProbe();
            } else {
                step.run();
            }
        });
    }
}
