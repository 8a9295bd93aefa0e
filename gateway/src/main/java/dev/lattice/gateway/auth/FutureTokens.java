package dev.lattice.gateway.auth;

import dev.lattice.protocol.cluster.Revocation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The tokens that were presented before their own {@code iat}, because their issuer's clock is ahead. A revocation is dated by the
 * cluster's clock, so it would miss them.
 */
public final class FutureTokens {
    /** The cluster's clock is no more precise. */
    private static final long TOLERANCE_MILLIS = 1_000;

    private static final int MAX_USER_COUNT = 20_000;

    private record Interval(long firstSeenMillis, long lastIssuedAtMillis) {}

    /** In the order of their last change. */
    private final Map<String, Interval> intervalsByUser = new LinkedHashMap<>();

    void recordToken(Grant grant, long nowMillis) {
        if (grant.issuedAtMillis() <= nowMillis + TOLERANCE_MILLIS) {
            return;
        }
        Interval previous = intervalsByUser.remove(grant.user());
        intervalsByUser.put(
                grant.user(),
                previous == null || previous.lastIssuedAtMillis() < nowMillis
                        ? new Interval(nowMillis, grant.issuedAtMillis())
                        : new Interval(
                                previous.firstSeenMillis(),
                                Math.max(previous.lastIssuedAtMillis(), grant.issuedAtMillis())));
        if (intervalsByUser.size() > MAX_USER_COUNT) {
            intervalsByUser.remove(intervalsByUser.keySet().iterator().next());
        }
    }

    /** Returns the revocation that also refuses the tokens which preceded {@code revocation}, if that misses any. */
    public Optional<Revocation> extendRevocation(Revocation revocation) {
        return Optional.ofNullable(intervalsByUser.get(revocation.user()))
                .filter(interval -> interval.firstSeenMillis() < revocation.issuedBeforeMillis()
                        && revocation.issuedBeforeMillis() <= interval.lastIssuedAtMillis())
                .map(interval ->
                        new Revocation(revocation.user(), revocation.documentId(), interval.lastIssuedAtMillis() + 1));
    }
}
