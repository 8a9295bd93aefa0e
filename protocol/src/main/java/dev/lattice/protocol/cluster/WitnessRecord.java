package dev.lattice.protocol.cluster;

import java.util.List;
import java.util.Objects;

/**
 * What one sequencer has seen of the journals of its peers, and of its own. Written only by that sequencer.
 *
 * @param commits in Base64: the shard, position and checksum of its latest commits that one replica lacked
 * @param delegations in Base64: the shards for which other sequencers witness such commits, and their names
 */
public record WitnessRecord(List<Observation> observations, String commits, String delegations) {
    /** A release below feature level 4 stores no commits, and one below level 5 no delegations. */
    public WitnessRecord {
        commits = Objects.requireNonNullElse(commits, "");
        delegations = Objects.requireNonNullElse(delegations, "");
    }

    /** The latest report that {@code witnessId} has received from {@code nodeId}. */
    public record Observation(String witnessId, String nodeId, Report report) {}

    /**
     * A node's position, as it tells it to one witness.
     *
     * @param writeCounter its last fsynced group commit, which exposes a disk that was rolled back
     * @param number how many reports this incarnation has sent to the witness
     * @param createdAtNanos its monotonic clock. A process that was rolled back soon reaches the witnessed counter and
     *     number again, but not at the same time.
     */
    public record Report(long incarnation, long writeCounter, long number, long createdAtNanos) {
        public boolean isAfter(Report other) {
            return incarnation != other.incarnation ? incarnation > other.incarnation : number > other.number;
        }
    }
}
