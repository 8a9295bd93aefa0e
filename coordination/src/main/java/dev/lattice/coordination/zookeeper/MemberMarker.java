package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.storage.CrashMarker;
import java.util.Optional;

/**
 * A coordinator's crash marker. If it exists, it covers everything that the member has acknowledged; so it is created
 * only once the disk is known to be current.
 */
final class MemberMarker {
    private final CrashMarker marker;
    private SyncedPosition serverPosition = SyncedPosition.START;

    MemberMarker(CrashMarker marker) {
        this.marker = marker;
    }

    synchronized Optional<SyncedPosition> readPosition() {
        return marker.readPosition().map(stored -> new SyncedPosition(stored.incarnation(), stored.writeCounter()));
    }

    /** Records that a server is about to start on a database at {@code diskPosition}. */
    synchronized void beginServer(SyncedPosition diskPosition) {
        serverPosition = diskPosition;
    }

    /** Called after each fsync of the server, before it acknowledges anything in it. */
    synchronized void recordSync(SyncedPosition position) {
        serverPosition = serverPosition.merge(position);
        readPosition().ifPresent(stored -> writePosition(stored.merge(serverPosition)));
    }

    /** Records that the server's database lacks nothing that this member has acknowledged. */
    synchronized void markCurrent() {
        writePosition(serverPosition);
    }

    private void writePosition(SyncedPosition position) {
        marker.writePosition(position.acceptedEpoch(), position.lastZxid());
    }
}
