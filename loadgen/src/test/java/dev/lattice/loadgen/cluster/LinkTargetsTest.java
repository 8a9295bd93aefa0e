package dev.lattice.loadgen.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.workload.FaultSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkTargetsTest {
    @Test
    void cutsEveryLinkOfZone() throws IOException {
        LinkTargets targets = resolveTarget(FaultSpec.Action.CUT, "owner-zone");

        assertThat(targets.lostZones()).containsExactly("b");
        assertThat(targets.faults())
                .allMatch(LinkFault::isCut)
                .extracting(fault -> fault.source() + ">" + fault.destination())
                .containsExactlyInAnyOrder("a>b", "b>a", "b>c", "c>b", "b>clients", "clients>b");
    }

    @Test
    void delaysOneDirection() throws IOException {
        assertThat(resolveTarget(FaultSpec.Action.DELAY, "owner-zone>c"))
                .isEqualTo(new LinkTargets(List.of(new LinkFault("b", "c", false, 50)), List.of()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"d", "a>", "a>b>c", "owner-zone>b"})
    void rejectsInvalidTarget(String target) {
        assertThatThrownBy(() -> resolveTarget(FaultSpec.Action.CUT, target)).hasMessageContaining(target);
    }

    private static LinkTargets resolveTarget(FaultSpec.Action action, String target) throws IOException {
        return LinkTargets.resolveTargets(
                new FaultSpec(action, List.of(target), 0, 1, 0, 1, 2, 50),
                List.of("a", "b", "c", LinkFault.CLIENTS),
                Map.of("owner-zone", "b"));
    }
}
