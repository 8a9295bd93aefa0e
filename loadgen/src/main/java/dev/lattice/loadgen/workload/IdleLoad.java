package dev.lattice.loadgen.workload;

/**
 * Clients that open a document and do not type.
 *
 * @param meanOpenSeconds the mean time until a client closes its document and opens another; 0 for never
 * @param activeShare the share of those later opens that choose a document with typists
 * @param coldOpensPerSecond the rate of timed opens of large documents
 */
public record IdleLoad(int connections, double meanOpenSeconds, double activeShare, double coldOpensPerSecond) {
    public IdleLoad {
        Ranges.require("idle.connections", connections, 0, 1e8);
        Ranges.require("idle.meanOpenSeconds", meanOpenSeconds, 0, 1e6);
        Ranges.require("idle.activeShare", activeShare, 0, 1);
        Ranges.require("idle.coldOpensPerSecond", coldOpensPerSecond, 0, 1000);
    }
}
