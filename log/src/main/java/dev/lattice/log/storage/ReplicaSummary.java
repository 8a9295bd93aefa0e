package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * What a replica reports in a pre-vote or in answer to a fence.
 *
 * @param checksums the {@link LogPrefix#checksum} at consecutive indexes of the last epoch, through {@code last}; empty if unknown
 */
public record ReplicaSummary(ReplicaState state, LogPosition committed, LogPosition last, List<Integer> checksums)
        implements Encodable {
    public ReplicaSummary(ReplicaState state, LogPosition committed, LogPosition last) {
        this(state, committed, last, List.of());
    }

    /** Returns the summary of {@code replica} with its checksums from the commit index on. */
    public static ReplicaSummary createAnswer(Replica replica) {
        ReplicaSummary summary = replica.createSummary();
        return new ReplicaSummary(
                summary.state,
                summary.committed,
                summary.last,
                replica.getTail().listChecksums(replica.getCommitIndex()));
    }

    public static ReplicaSummary readFrom(ByteReader reader) {
        return new ReplicaSummary(
                ReplicaState.readFrom(reader),
                LogPosition.readFrom(reader),
                LogPosition.readFrom(reader),
                reader.readList(ByteReader::readInt32));
    }

    /** Returns the log's prefix through {@code position}, with its checksum if this summary has it. */
    public LogPrefix getPrefix(LogPosition position) {
        long offset = checksums.size() - 1L - (last.index() - position.index());
        boolean isKnown = position.epoch() == last.epoch() && offset >= 0 && offset < checksums.size();
        return new LogPrefix(position, isKnown ? checksums.get((int) offset) : LogPrefix.UNKNOWN_CHECKSUM);
    }

    /** Returns whether a checksum shows that the log has the entries of {@code prefix}. */
    public boolean containsPrefix(LogPrefix prefix) {
        return prefix.checksum() != LogPrefix.UNKNOWN_CHECKSUM && prefix.equals(getPrefix(prefix.position()));
    }

    /** Returns whether the log is known to have other entries at the positions of {@code prefix}. */
    public boolean contradictsPrefix(LogPrefix prefix) {
        return prefix.differsFrom(getPrefix(prefix.position()).checksum()) || beginsEpochAfter(prefix.position());
    }

    /**
     * Returns whether the log's entries of {@code position}'s epoch all follow it. An owner that resumes from before its
     * takeover can begin its epoch at two indexes. Without a commit in the last epoch, {@code checksums} covers all of it.
     */
    private boolean beginsEpochAfter(LogPosition position) {
        return position.epoch() == last.epoch()
                && committed.epoch() < last.epoch()
                && !checksums.isEmpty()
                && position.index() <= last.index() - checksums.size();
    }

    /**
     * Returns whether the replica is verified and holds everything that it has acknowledged. A copy ends at its source's
     * applied position, which can precede {@link ReplicaState#discardedPosition}.
     */
    public boolean isIntact() {
        return state.isVerified()
                && !state.needsCopy()
                && !state.discardedPosition().isAfter(last);
    }

    /** Returns what the replica would report if it had lost its log, and kept only its promise. */
    public ReplicaSummary withoutLog() {
        return new ReplicaSummary(
                state.withHealth(ReplicaHealth.recoverFrom(state, null).markStale()),
                LogPosition.START,
                LogPosition.START);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        state.writeTo(writer);
        committed.writeTo(writer);
        last.writeTo(writer);
        writer.writeList(checksums, ByteWriter::writeInt32);
    }
}
