package dev.lattice.gateway.latency;

/** The stages of one edit on one connection. A connection reuses a few instances. */
final class EditTiming {
    enum State {
        UNUSED,
        SUBMITTED,
        /** Its entry has arrived from the owner. */
        COMMITTED,
        /** Its entry has been sent to the readers, and its client may yet report it. */
        ACKNOWLEDGED
    }

    final ConnectionLatency connection;
    State state = State.UNUSED;
    long clientSeq;

    long firstReceivedNanos;
    long lastReceivedNanos;
    long committedNanos;
    long acknowledgedNanos;
    /** See {@code StallMeter.getPrecedingStallNanos}. */
    long precedingStallNanos;

    long clientWaitNanos;
    long clientLinkNanos;
    long gatewayNanos;
    long ownerNanos;
    long replicasNanos;

    EditTiming(ConnectionLatency connection) {
        this.connection = connection;
    }

    void start(long newClientSeq, long nowNanos) {
        clientSeq = newClientSeq;
        firstReceivedNanos = nowNanos;
        lastReceivedNanos = nowNanos;
        acknowledgedNanos = nowNanos;
        precedingStallNanos = 0;
        clientWaitNanos = 0;
        clientLinkNanos = 0;
        gatewayNanos = 0;
        ownerNanos = 0;
        replicasNanos = 0;
    }

    /** Divides the time since the first submit. Of that, this gateway was stalled for {@code stallNanos}. */
    void recordCommit(long nowNanos, long stallNanos, long replicationNanos) {
        state = State.COMMITTED;
        committedNanos = nowNanos;
        long remoteNanos = nowNanos - firstReceivedNanos - stallNanos;
        gatewayNanos = stallNanos;
        replicasNanos = Math.min(remoteNanos, replicationNanos);
        ownerNanos = remoteNanos - replicasNanos;
    }

    void recordAcknowledgement(long nowNanos) {
        state = State.ACKNOWLEDGED;
        acknowledgedNanos = nowNanos;
        gatewayNanos += nowNanos - committedNanos;
    }

    /** Divides the time that the client saw and this gateway did not. */
    void recordReport(long roundTripNanos, long totalNanos) {
        long unseenNanos = Math.max(0, roundTripNanos - (acknowledgedNanos - lastReceivedNanos));
        long socketNanos = Math.min(unseenNanos, precedingStallNanos);
        gatewayNanos += socketNanos;
        clientLinkNanos = unseenNanos - socketNanos;
        clientWaitNanos = Math.max(0, totalNanos - getTotalNanos());
    }

    long getTotalNanos() {
        return clientWaitNanos + clientLinkNanos + gatewayNanos + ownerNanos + replicasNanos;
    }
}
