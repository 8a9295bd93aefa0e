package dev.lattice.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class PortRangeTest {
    @Test
    void reservedRangesAreDistinctWhileTheirPortsAreUnbound() {
        var ranges = new ArrayList<PortRange>();
        try {
            while (ranges.size() < 15) {
                ranges.add(PortRange.reserveRange());
            }

            assertThat(ranges)
                    .extracting(PortRange::getBasePort)
                    .doesNotHaveDuplicates()
                    .allMatch(basePort -> basePort % PortRange.PORT_COUNT == 0 && PortRange.isPortFree(basePort));
        } finally {
            ranges.forEach(PortRange::close);
        }
    }
}
