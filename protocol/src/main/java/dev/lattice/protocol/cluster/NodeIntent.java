package dev.lattice.protocol.cluster;

/** An operator's instruction about a sequencer. */
public record NodeIntent(String nodeId, Action action) {
    /** The instruction. */
    public enum Action {
        /** The node takes its share of replicas and ownership. This is also the meaning of no record. */
        ACTIVE,
        /** Placement moves every replica off the node. */
        DRAIN,
        /** Like {@link #DRAIN}, and the node is not expected to return. */
        REMOVE
    }
}
