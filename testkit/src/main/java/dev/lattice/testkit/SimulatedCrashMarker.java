package dev.lattice.testkit;

import dev.lattice.runtime.storage.CrashMarker;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A host's shared memory. Keep the instance across a process crash, and replace it after a power loss. */
public final class SimulatedCrashMarker implements CrashMarker {
    private @Nullable Position position;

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
