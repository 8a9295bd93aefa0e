package dev.lattice.loadgen.site;

import java.net.InetSocketAddress;

/** Both directions of a route to {@code targetAddress}. */
record Link(LinkDirection forward, LinkDirection backward, InetSocketAddress targetAddress) {
    long getRoundTripNanos() {
        return forward.getDelayNanos() + backward.getDelayNanos();
    }

    boolean isEitherDirectionCut() {
        return forward.isCut() || backward.isCut();
    }
}
