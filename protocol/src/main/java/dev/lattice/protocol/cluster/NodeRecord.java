package dev.lattice.protocol.cluster;

/**
 * A sequencer's registration, written only by that sequencer.
 *
 * @param address {@code host:port} of its cluster links
 * @param zone its failure domain
 * @param incarnation raised by every start
 * @param shutdownWriteCounter the last group commit of this incarnation after a clean shutdown, otherwise -1
 */
public record NodeRecord(String nodeId, String address, String zone, long incarnation, long shutdownWriteCounter) {}
