package dev.lattice.coordination.zookeeper;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this coordinator has heard of its peers' disks. It is a witness from its first quorum until its server stops. */
final class MemberWitness {
    private final Map<MemberAddress, WitnessedPosition> positionsByMember = new LinkedHashMap<>();
    private boolean active;

    synchronized void recordPosition(WitnessedPosition received) {
        positionsByMember.merge(
                received.member(),
                received,
                (known, unused) -> new WitnessedPosition(
                        received.member(), known.position().merge(received.position()), received.stopped()));
    }

    /** Returns null if this member is not a witness. */
    synchronized @Nullable List<WitnessedPosition> listPositions() {
        return active ? List.copyOf(positionsByMember.values()) : null;
    }

    synchronized void activate() {
        active = true;
    }

    synchronized void reset() {
        active = false;
        positionsByMember.clear();
    }
}
