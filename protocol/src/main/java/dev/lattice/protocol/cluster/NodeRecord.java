package dev.lattice.protocol.cluster;

import java.util.Objects;

/**
 * A sequencer's registration, written only by that sequencer.
 *
 * @param address {@code host:port} of its cluster links
 * @param zone its failure domain
 * @param incarnation raised by every start
 * @param shutdownWriteCounter the last group commit of this incarnation after a clean shutdown, otherwise -1
 * @param cell the group of sequencers and gateways that it works with, or empty
 */
public record NodeRecord(
        String nodeId, String address, String zone, long incarnation, long shutdownWriteCounter, String cell) {
    public NodeRecord {
        // Feature level 1 stored no cell.
        cell = Objects.requireNonNullElse(cell, "");
    }

    /** Creates the record of a sequencer without a cell. */
    public NodeRecord(String nodeId, String address, String zone, long incarnation, long shutdownWriteCounter) {
        this(nodeId, address, zone, incarnation, shutdownWriteCounter, "");
    }
}
