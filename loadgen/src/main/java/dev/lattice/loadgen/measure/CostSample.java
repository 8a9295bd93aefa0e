package dev.lattice.loadgen.measure;

/**
 * What some SDK clients or a browser have cost since they started, and what they hold after a garbage collection.
 *
 * @param cpuMicros of the Node.js processes, or of the page's main thread
 * @param workCount the SDK's executed functions and blocks, or 0 if they are not counted
 */
public record CostSample(int clientCount, long cpuMicros, long entryCount, long workCount, long heapBytes) {
    CostSample add(CostSample other) {
        return new CostSample(
                clientCount + other.clientCount,
                cpuMicros + other.cpuMicros,
                entryCount + other.entryCount,
                workCount + other.workCount,
                heapBytes + other.heapBytes);
    }
}
