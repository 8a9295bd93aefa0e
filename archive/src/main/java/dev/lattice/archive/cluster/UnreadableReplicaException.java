package dev.lattice.archive.cluster;

/** A sequencer cannot read its replica of a shard. The other replicas may be intact. */
final class UnreadableReplicaException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final String nodeId;
    private final String documentId;

    UnreadableReplicaException(String nodeId, String documentId, String message, Throwable cause) {
        super(message, cause);
        this.nodeId = nodeId;
        this.documentId = documentId;
    }

    /** Returns the first document that may be affected, or an empty string for the start of the shard. */
    String getDocumentId() {
        return documentId;
    }

    String getNodeId() {
        return nodeId;
    }
}
