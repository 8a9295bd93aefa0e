package dev.lattice.gateway.auth;

import dev.lattice.protocol.cluster.Revocation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The tokens that were presented before their own {@code iat}, because their issuer's clock is ahead. A revocation is dated by the
 * cluster's clock, so it would miss them.
 */
public final class FutureTokens {
    private static final int MAX_USER_COUNT = 20_000;

    private record Interval(long firstSeenMillis, long lastIssuedAtMillis) {}

    /** In the order of their last change. */
    private final Map<String, Interval> intervalsByUser = new LinkedHashMap<>();

    /** Sequencers repeat a revocation with each change of its bucket, and extending it then would refuse later tokens. */
    private final Set<Revocation> handledRevocations = new HashSet<>();

    void recordToken(Grant grant, long nowMillis) {
        if (grant.issuedAtMillis() <= nowMillis + Revocation.CLOCK_TOLERANCE_MILLIS) {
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

    /**
     * Returns the revocation that also refuses the tokens which preceded {@code revocation}, if that misses any. Extends each revocation
     * at most once, and no extension, whose date is not the time of a request.
     */
    public Optional<Revocation> extendRevocation(Revocation revocation, long nowMillis) {
        if (revocation.isExtension(nowMillis)) {
            handledRevocations.add(revocation);
            return Optional.empty();
        }
        Interval interval = intervalsByUser.get(revocation.user());
        if (interval == null
                || !handledRevocations.add(revocation)
                || revocation.issuedBeforeMillis() <= interval.firstSeenMillis()
                || revocation.issuedBeforeMillis() > interval.lastIssuedAtMillis()) {
            return Optional.empty();
        }
        var extension = new Revocation(revocation.user(), revocation.documentId(), interval.lastIssuedAtMillis() + 1);
        handledRevocations.add(extension);
        return Optional.of(extension);
    }
}
