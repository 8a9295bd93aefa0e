package dev.lattice.runtime.storage;

import java.util.Optional;

/**
 * The node's last acknowledged group commit, kept off the data disk in memory that outlives the process but not the
 * machine. Methods do not block.
 */
public interface CrashMarker {
    /** Identifies one group commit of one start of the node. */
    record Position(long incarnation, long writeCounter) {}

    Optional<Position> readPosition();

    void writePosition(long incarnation, long writeCounter);

    /** Frees the memory, once the coordinators hold the final position. No other method is called afterwards. */
    void delete();
}
