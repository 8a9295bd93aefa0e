package dev.lattice.client;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.runtime.EventLoop;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one connection's slow edits are due to its gateway, as journal/comparing-gateways.md describes. It pings that
 * gateway, and asks for a second one only if the answer is missing, or later than distance and the gateway's load explain.
 * It then pings both at once. A slow owner, a slow client link or an overloaded cluster therefore moves nobody.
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

    /** How much longer than the connection's own round trip a ping may take. */
    private static final long PING_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A longer round trip at the connection's start may already be the gateway's fault. */
    private static final long MAX_DISTANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A gateway reports its median queueing delay, and a ping may meet several times that. */
    private static final int QUEUEING_MULTIPLE = 4;

    private static final long MIN_ADVANTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MIN_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After a comparison without a move, an overloaded cluster gets no further handshakes from this client. */
    private static final long MIN_COOLDOWN_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_COOLDOWN_EXPONENT = 3;

    /** A gateway is silent after this much more than a ping may take at first, and more if it has reported an overload. */
    private static final long SILENCE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long MAX_SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Several rounds, so that one pause of a healthy gateway moves nobody. A silent one has had that time. */
    private static final int ROUND_COUNT = 3;

    private static final long NO_PING = 0;

    private final EventLoop loop;
    private final GatewayConnection active;
    private final Handler handler;

    /** Null between probes. */
    private EventLoop.@Nullable Timer timer;

    private @Nullable GatewayConnection alternative;
    private final long minPingTimeoutNanos;
    private long pingTimeoutNanos;
    private long loadNanos;
    private long probeStartNanos;
    private int cooldownExponent;
    private boolean isLate;
    private long nextProbeNanos;
    private long cooldownEndNanos;
    private long pingCount;
    private long awaitedPingId = NO_PING;
    private long firstPingId = NO_PING;
    private long pingSentNanos;
    private int lostRoundCount;
    private boolean comparing;
    private boolean hasAnswer;

    GatewayProbe(EventLoop loop, GatewayConnection active, Handler handler) {
        this.loop = loop;
        this.active = active;
        this.handler = handler;
        minPingTimeoutNanos = PING_MARGIN_NANOS + Math.min(active.getRoundTripNanos(), MAX_DISTANCE_NANOS);
        pingTimeoutNanos = minPingTimeoutNanos;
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
        if (connection == active && !hasAnswer && pong.id() == firstPingId && handleFirstAnswer(pong)) {
            return;
        }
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
        long timeoutNanos = Math.max(minPingTimeoutNanos, 2 * roundTripNanos);
        pingTimeoutNanos = comparing ? timeoutNanos : Math.min(pingTimeoutNanos, timeoutNanos);
        finishProbe();
    }

    /** Returns whether the answer to the probe's first ping has ended the probe or started a comparison. */
    private boolean handleFirstAnswer(ServerMessage.Pong pong) {
        hasAnswer = true;
        long nowNanos = loop.getNanoTime();
        loadNanos = QUEUEING_MULTIPLE * TimeUnit.MILLISECONDS.toNanos(pong.queueingMillis());
        if (!isLate) {
            return false;
        }
        // The servers compare loaded gateways themselves, and a handshake would add to the load.
        boolean isDueToLoad = loadNanos > 0 && nowNanos - probeStartNanos <= pingTimeoutNanos + loadNanos;
        if (isDueToLoad || (!comparing && nowNanos < cooldownEndNanos)) {
            finishProbe();
        } else if (!comparing) {
            startComparison();
        }
        return true;
    }

    void finishProbe() {
        cancelProbe();
        nextProbeNanos = drawDeadlineNanos(MIN_PROBE_INTERVAL_NANOS);
        if (comparing) {
            comparing = false;
            cooldownEndNanos = drawDeadlineNanos(MIN_COOLDOWN_NANOS << cooldownExponent);
            cooldownExponent = Math.min(cooldownExponent + 1, MAX_COOLDOWN_EXPONENT);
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
        firstPingId = NO_PING;
        lostRoundCount = 0;
    }

    private void startProbe() {
        hasAnswer = false;
        isLate = false;
        sendPings();
        firstPingId = awaitedPingId;
        probeStartNanos = pingSentNanos;
        scheduleTimeout(probeStartNanos + pingTimeoutNanos, () -> {
            isLate = true;
            long silenceTimeoutNanos =
                    Math.min(minPingTimeoutNanos + SILENCE_MARGIN_NANOS + loadNanos, MAX_SILENCE_TIMEOUT_NANOS);
            scheduleTimeout(Math.max(loop.getNanoTime(), probeStartNanos + silenceTimeoutNanos), this::startComparison);
        });
    }

    /**
     * A timer that runs late shows that this process is behind, and may not have read the answer. It waits that long again,
     * because a handshake would add to the load of both sides (journal/cold-start.md).
     */
    private void scheduleTimeout(long deadlineNanos, Runnable step) {
        scheduleStep(deadlineNanos, () -> {
            long lagNanos = loop.getNanoTime() - deadlineNanos;
            if (TimeUnit.NANOSECONDS.toMillis(lagNanos) == 0) {
                step.run();
            } else {
                scheduleStep(loop.getNanoTime() + lagNanos, step);
            }
        });
    }

    private void startComparison() {
        Objects.requireNonNull(timer).cancel();
        awaitedPingId = NO_PING;
        comparing = true;
        handler.onComparisonStart();
    }

    private void loseRound() {
        awaitedPingId = NO_PING;
        if (hasAnswer && ++lostRoundCount < ROUND_COUNT) {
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
