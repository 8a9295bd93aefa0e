package dev.lattice.client;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one connection's slow edits are due to its gateway, as docs/protocol.md describes. It pings that
 * gateway, and only if the answer is late does it ask for a second one and ping both at once. A slow owner or a slow
 * client link therefore moves nobody.
 */
final class GatewayProbe {
    /** The owner of the connections. */
    interface Handler {
        /** Returns whether the client's own transfer could delay a ping on the active connection. */
        boolean isTransferring();

        /** Asks for a second connection, to be passed to {@link #compareWith}. */
        void onComparisonStart();

        /** The second connection is no longer needed. */
        void onComparisonEnd();

        void onFasterGateway();
    }

    private static final long MIN_PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_ADVANTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MIN_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After a comparison without a move, an overloaded cluster gets no further handshakes from this client. */
    private static final long MIN_COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A gateway that vanishes during the cooldown must still be left within 3 s. */
    private static final long COOLDOWN_PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** Several rounds, so that one pause of a healthy gateway moves nobody. */
    private static final int ROUND_COUNT = 3;

    private static final long NO_PING = 0;

    private final EventLoop loop;
    private final GatewayConnection active;
    private final Handler handler;

    /** Null between probes. */
    private EventLoop.@Nullable Timer timer;

    private @Nullable GatewayConnection alternative;
    private long pingTimeoutNanos = MIN_PING_TIMEOUT_NANOS;
    private long nextProbeNanos;
    private long cooldownEndNanos;
    private long pingCount;
    private long awaitedPingId = NO_PING;
    private long pingSentNanos;
    private int lostRoundCount;
    private boolean comparing;
    private boolean hasAnswer;

    GatewayProbe(EventLoop loop, GatewayConnection active, Handler handler) {
        this.loop = loop;
        this.active = active;
        this.handler = handler;
        nextProbeNanos = loop.getNanoTime();
        cooldownEndNanos = nextProbeNanos;
    }

    /** Returns whether the active gateway has answered during this probe, however late. */
    boolean hasAnswer() {
        return hasAnswer;
    }

    void handleSlowEdit() {
        if (timer != null || handler.isTransferring()) {
            return;
        }
        if (loop.getNanoTime() >= nextProbeNanos) {
            startProbe();
        } else {
            scheduleStep(nextProbeNanos, () -> {
                if (active.hasSlowEdit()) {
                    startProbe();
                } else {
                    cancelProbe();
                }
            });
        }
    }

    void compareWith(GatewayConnection connection) {
        alternative = connection;
        sendPings();
    }

    void handlePong(GatewayConnection connection, ServerMessage.Pong pong) {
        hasAnswer |= connection == active;
        if (pong.id() != awaitedPingId) {
            return;
        }
        long roundTripNanos = loop.getNanoTime() - pingSentNanos;
        if (connection != active) {
            scheduleStep(pingSentNanos + roundTripNanos * 3 / 2 + MIN_ADVANTAGE_NANOS, this::loseRound);
            return;
        }
        // A timely answer of the active gateway ends the probe. Its round trip is then what this client can expect.
        long timeoutNanos = Math.max(MIN_PING_TIMEOUT_NANOS, 2 * roundTripNanos);
        pingTimeoutNanos = comparing ? timeoutNanos : Math.min(pingTimeoutNanos, timeoutNanos);
        finishProbe();
    }

    void finishProbe() {
        cancelProbe();
        nextProbeNanos = drawDeadlineNanos(MIN_PROBE_INTERVAL_NANOS);
        if (comparing) {
            comparing = false;
            cooldownEndNanos = drawDeadlineNanos(MIN_COOLDOWN_NANOS);
            handler.onComparisonEnd();
        }
    }

    /** Stops without calling the handler. */
    void cancelProbe() {
        if (timer != null) {
            timer.cancel();
        }
        timer = null;
        alternative = null;
        awaitedPingId = NO_PING;
        lostRoundCount = 0;
    }

    private void startProbe() {
        hasAnswer = false;
        sendPings();
        long timeoutNanos =
                Math.max(pingTimeoutNanos, pingSentNanos < cooldownEndNanos ? COOLDOWN_PING_TIMEOUT_NANOS : 0);
        long deadlineNanos = pingSentNanos + timeoutNanos;
        // A timer that runs late shows that this process is behind, and may not have read the answer. It waits that
        // long again, because a handshake would add to the load of both sides (journal/cold-start.md).
        scheduleStep(deadlineNanos, () -> {
            long lagNanos = loop.getNanoTime() - deadlineNanos;
            if (TimeUnit.NANOSECONDS.toMillis(lagNanos) == 0) {
                startComparison();
            } else {
                scheduleStep(loop.getNanoTime() + lagNanos, this::startComparison);
            }
        });
    }

    private void startComparison() {
        awaitedPingId = NO_PING;
        comparing = true;
        handler.onComparisonStart();
    }

    private void loseRound() {
        awaitedPingId = NO_PING;
        if (++lostRoundCount < ROUND_COUNT) {
            scheduleStep(pingSentNanos + ROUND_INTERVAL_NANOS, this::sendPings);
        } else {
            handler.onFasterGateway();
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

    private long drawDeadlineNanos(long minDelayNanos) {
        return loop.getNanoTime() + minDelayNanos + loop.getRandom().nextLong(minDelayNanos / 2);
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
