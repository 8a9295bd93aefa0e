package dev.lattice.testkit;

import dev.lattice.runtime.storage.CrashMarker;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A host's shared memory. Keep the instance across a process crash, and replace it after a power loss. */
public final class SimulatedCrashMarker implements CrashMarker {
    private @Nullable Position position;

    /** Overwrites {@code target} with this marker, to take or restore a snapshot of the machine's memory. */
    public void copyTo(SimulatedCrashMarker target) {
        target.position = position;
    }

    @Override
    public Optional<Position> readPosition() {
        return Optional.ofNullable(position);
    }

    @Override
    public void writePosition(long incarnation, long writeCounter) {
        position = new Position(incarnation, writeCounter);
    }

    @Override
    public void delete() {
        position = null;
    }
}
