package dev.lattice.cli.backup;

/** A sequencer cannot read its replica of a shard. The other replicas may be intact. */
final class UnreadableReplicaException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final String nodeId;

    UnreadableReplicaException(String nodeId, String message, Throwable cause) {
        super(message, cause);
        this.nodeId = nodeId;
    }

    String getNodeId() {
        return nodeId;
    }
}
