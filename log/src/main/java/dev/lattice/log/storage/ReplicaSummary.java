package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** What a replica reports in a pre-vote or in answer to a fence. */
public record ReplicaSummary(ReplicaState state, LogPosition committed, LogPosition last) implements Encodable {
    public static ReplicaSummary readFrom(ByteReader reader) {
        return new ReplicaSummary(
                ReplicaState.readFrom(reader), LogPosition.readFrom(reader), LogPosition.readFrom(reader));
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
    }
}
