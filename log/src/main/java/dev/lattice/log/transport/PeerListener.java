package dev.lattice.log.transport;

/** Receives the events of all replication links. */
public interface PeerListener {
    void onRequest(InboundLink link, PeerRequest request);

    void onResponse(Peer peer, PeerResponse response);

    /** The link to {@code peer} was established or lost, so no request sent earlier will be answered. */
    void onLinkReset(Peer peer);

    /** A peer's reachability or eligibility changed, or its link has room again. */
    void onPeerChanged();

    /** The leases that a peer renews have changed or expired. */
    void onLeasesChanged();
}
