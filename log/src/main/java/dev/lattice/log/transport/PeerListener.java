package dev.lattice.log.transport;

/** Receives the events of all replication links. */
public interface PeerListener {
    void onRequest(InboundLink link, PeerRequest request);

    void onResponse(Peer peer, PeerResponse response);

    /** The link to {@code peer} was established or lost, so no request sent earlier will be answered. */
    void onLinkReset(Peer peer);

    /** A peer's reachability or eligibility changed, all its leases have expired or resumed, or its link has room again. */
    void onPeerChanged();

    /** A peer has begun or ceased to renew the lease of {@code shard}. */
    void onLeaseChanged(int shard);
}
