package dev.lattice.loadgen.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The network of a cluster on one machine. With either round trip, its zones are sites that relays connect.
 *
 * @param tls whether clients use TLS, and nodes mutual TLS
 */
public record NetworkSpec(int siteRoundTripMillis, int clientRoundTripMillis, boolean tls) {
    public static final NetworkSpec LOOPBACK = new NetworkSpec(0, 0, false);

    public NetworkSpec {
        Ranges.require("siteRoundTripMillis", siteRoundTripMillis, 0, 1000);
        Ranges.require("clientRoundTripMillis", clientRoundTripMillis, 0, 1000);
    }

    @JsonIgnore
    public boolean hasSites() {
        return siteRoundTripMillis > 0 || clientRoundTripMillis > 0;
    }
}
