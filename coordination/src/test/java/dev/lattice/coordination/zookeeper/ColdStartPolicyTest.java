package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.zookeeper.MemberReport.Position;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.protocol.cluster.NodeRelease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ColdStartPolicyTest {
    private static final Ensemble ENSEMBLE = Ensemble.parse("a:1,b:1,c:1,d:1,e:1", null);
    private static final int RUNNING = -2;
    private static final int EMPTY = -1;

    /** Each of {@code disks} is {@link #RUNNING}, {@link #EMPTY} or a position. Members decide in a random order. */
    @Property(seed = "1")
    void startsBareMajorityThatIncludesHighestDisk(
            @ForAll @Size(5) List<@IntRange(min = RUNNING, max = 5) Integer> disks, @ForAll long seed) {
        var reports = new HashMap<MemberAddress, MemberReport>();
        for (int index = 0; index < disks.size(); index++) {
            reports.put(ENSEMBLE.members().get(index), createReport(disks.get(index)));
        }
        var order = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        Collections.shuffle(order, new Random(seed));
        var startedDisks = new ArrayList<Integer>();

        for (int index : order) {
            MemberAddress member = ENSEMBLE.members().get(index);
            if (disks.get(index) != RUNNING
                    && ColdStartPolicy.findBlocker(ENSEMBLE, member, reports, Set.of())
                            .isEmpty()) {
                reports.put(member, createReport(RUNNING));
                startedDisks.add(disks.get(index));
            }
        }

        int runningCount = Collections.frequency(disks, RUNNING);
        if (Collections.frequency(disks, EMPTY) > 2 || runningCount >= 3) {
            assertThat(startedDisks).isEmpty();
        } else {
            assertThat(startedDisks)
                    .hasSize(3 - runningCount)
                    .contains(Collections.max(disks))
                    .doesNotContain(EMPTY);
        }
    }

    @Test
    void waitsForSilentMemberUnlessDeclaredLost() {
        var reports = new HashMap<MemberAddress, MemberReport>();
        ENSEMBLE.members().subList(0, 4).forEach(member -> reports.put(member, createReport(1)));
        MemberAddress self = ENSEMBLE.members().get(0);

        assertThat(ColdStartPolicy.findBlocker(ENSEMBLE, self, reports, Set.of())
                        .orElseThrow())
                .contains("e:1");
        assertThat(ColdStartPolicy.findBlocker(ENSEMBLE, self, reports, Set.of(ENSEMBLE.getMember("e:1"))))
                .isEmpty();
    }

    @Test
    void waitsWhileMemberOrderDiffers() {
        var reports = new HashMap<MemberAddress, MemberReport>();
        ENSEMBLE.members().forEach(member -> reports.put(member, createReport(1)));
        reports.put(
                ENSEMBLE.getMember("b:1"),
                new MemberReport(
                        Ensemble.parse("b:1,a:1,c:1,d:1,e:1", null).members(), State.WAITING, Position.INITIAL, ""));

        assertThat(ColdStartPolicy.findBlocker(ENSEMBLE, ENSEMBLE.getMember("a:1"), reports, Set.of())
                        .orElseThrow())
                .contains("different member list");
    }

    @Test
    void selectsOnlyMembersOfClusterWithMajority() {
        assertThat(listStartingHosts(State.WAITING, 1, 1, 1, 2, 2)).containsExactly("a", "b", "c");
        assertThat(listStartingHosts(State.WAITING, 1, 1, 0, 2, 2)).isEmpty();
        assertThat(listStartingHosts(State.ELECTING, 1, 1, 1, 1, 2)).isEmpty();
    }

    @Test
    void ranksMembersWithoutClusterIdByPosition() {
        assertThat(listStartingHosts(State.WAITING, 1, 1, 0, 0, 0)).containsExactly("c", "d", "e");
    }

    /** Positions rise with the member's index. All members but the last are waiting. */
    private static List<String> listStartingHosts(State lastState, long... clusterIds) {
        var reports = new HashMap<MemberAddress, MemberReport>();
        for (int index = 0; index < clusterIds.length; index++) {
            State state = index == clusterIds.length - 1 ? lastState : State.WAITING;
            Position position = state == State.WAITING ? new Position(1, index) : null;
            reports.put(
                    ENSEMBLE.members().get(index),
                    new MemberReport(ENSEMBLE.members(), state, position, "", NodeRelease.CURRENT, clusterIds[index]));
        }
        return ENSEMBLE.members().stream()
                .filter(member -> ColdStartPolicy.findBlocker(ENSEMBLE, member, reports, Set.of())
                        .isEmpty())
                .map(MemberAddress::host)
                .toList();
    }

    private static MemberReport createReport(int disk) {
        // Disk 2 has a higher epoch and a lower zxid than disk 1, so the epoch must be compared first.
        return new MemberReport(
                ENSEMBLE.members(),
                disk == RUNNING ? State.ELECTING : State.WAITING,
                disk < 0 ? null : new Position(disk / 2, disk % 2),
                "");
    }
}
