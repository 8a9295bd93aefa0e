package dev.lattice.gateway.auth;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Applies {@link UserLimits}. A user's state is dropped once it equals that of a new user. */
public final class UserQuotas {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int BYTES_PER_EDIT = 4_096;
    /** Several times the rate of a fast typist, so that one user's reports have a bounded weight in a percentile. */
    private static final long NANOS_PER_REPORTED_KEYSTROKE = TimeUnit.SECONDS.toNanos(1) / 50;

    private final EventLoop loop;
    private final TimerWheel wheel;
    private final UserLimits limits;
    private final long nanosPerEdit;
    private final long nanosPerPing;
    private final Map<String, Quota> quotas = new HashMap<>();

    public UserQuotas(EventLoop loop, TimerWheel wheel, UserLimits limits) {
        this.loop = loop;
        this.wheel = wheel;
        this.limits = limits;
        this.nanosPerEdit = TimeUnit.SECONDS.toNanos(1) / limits.editsPerSecond();
        // A low edit rate must still leave every permitted connection its pings.
        this.nanosPerPing = TimeUnit.SECONDS.toNanos(1) / Math.max(limits.editsPerSecond(), limits.maxConnections());
    }

    /** Returns the user's quota, which stays valid only while it counts a connection. */
    public Quota getQuota(String user) {
        Quota quota = quotas.get(user);
        if (quota == null) {
            quota = new Quota(user);
            quotas.put(user, quota);
            wheel.schedule(quota, loop.getNanoTime() + BURST_NANOS);
        }
        return quota;
    }

    /** One user's connection count and rate limiter (the generic cell rate algorithm). */
    public final class Quota extends TimerWheel.Task {
        private final String user;
        private int connectionCount;
        /** When the edits so far would have ended at the permitted rate. */
        private long paidUntilNanos;
        /** Separate from the edits, so that excess presence or pings never delay an edit. */
        private long presencePaidUntilNanos;

        private long pingsPaidUntilNanos;
        private long reportsPaidUntilNanos;

        private Quota(String user) {
            this.user = user;
        }

        public void addConnection() {
            if (connectionCount >= limits.maxConnections()) {
                throw new RefusalException(
                        ErrorCode.RATE_LIMITED,
                        "The user has reached the limit of " + limits.maxConnections() + " connections",
                        5_000);
            }
            connectionCount++;
        }

        public void removeConnection() {
            if (--connectionCount == 0) {
                wheel.schedule(this, paidUntilNanos);
            }
        }

        /** Charges an edit or a request and returns 0, or refuses it and returns the milliseconds to wait. */
        public int chargeEdit(int byteCount) {
            long nowNanos = loop.getNanoTime();
            long excessNanos = paidUntilNanos - nowNanos - BURST_NANOS;
            if (excessNanos > 0) {
                return (int) TimeUnit.NANOSECONDS.toMillis(excessNanos) + 100;
            }
            paidUntilNanos = Math.max(paidUntilNanos, nowNanos) + nanosPerEdit * (1 + byteCount / BYTES_PER_EDIT);
            return 0;
        }

        /** Charges a presence update, or returns false if it exceeds the rate. */
        public boolean tryChargePresence() {
            long nowNanos = loop.getNanoTime();
            if (presencePaidUntilNanos - nowNanos > BURST_NANOS) {
                return false;
            }
            presencePaidUntilNanos = Math.max(presencePaidUntilNanos, nowNanos) + nanosPerEdit;
            return true;
        }

        /** Charges a latency report, or returns false if it exceeds the rate. */
        public boolean tryChargeReport(int keystrokeCount) {
            long nowNanos = loop.getNanoTime();
            if (reportsPaidUntilNanos - nowNanos > BURST_NANOS) {
                return false;
            }
            reportsPaidUntilNanos = Math.max(reportsPaidUntilNanos, nowNanos)
                    + NANOS_PER_REPORTED_KEYSTROKE * Math.max(1, keystrokeCount);
            return true;
        }

        /** Charges a ping, or throws if it exceeds the rate. A ping has no answer, so dropping it would save nothing. */
        public void chargePing() {
            long nowNanos = loop.getNanoTime();
            if (pingsPaidUntilNanos - nowNanos > BURST_NANOS) {
                throw new RefusalException(ErrorCode.RATE_LIMITED, "The user exceeds the rate of PING messages", 2_000);
            }
            pingsPaidUntilNanos = Math.max(pingsPaidUntilNanos, nowNanos) + nanosPerPing;
        }

        @Override
        protected void handleTimer(long nowNanos) {
            if (connectionCount > 0) {
                return;
            }
            long idleAtNanos = Math.max(
                    Math.max(paidUntilNanos, reportsPaidUntilNanos),
                    Math.max(presencePaidUntilNanos, pingsPaidUntilNanos));
            if (idleAtNanos > nowNanos) {
                wheel.schedule(this, idleAtNanos);
            } else {
                quotas.remove(user, this);
            }
        }
    }
}
