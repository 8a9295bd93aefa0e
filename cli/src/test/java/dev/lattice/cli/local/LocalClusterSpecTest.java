package dev.lattice.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.local.LocalClusterSpec.NodeSpec;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LocalClusterSpecTest {
    @Test
    void limitsTheCompilerOnlyWithFewerCoresThanNodes() {
        var spec = new LocalClusterSpec(2, 3, 3, 20_000);

        assertThat(spec.listJvmProfiles(7)).containsExactly("shared-cores");
        assertThat(spec.listJvmProfiles(8)).isEmpty();
    }

    @Test
    void dealsTheGatewaysOfTheClusterAndOfEachCellEvenlyOverTheZones() {
        for (int gatewayCount = 1; gatewayCount <= 40; gatewayCount++) {
            for (int cellCount = 0; cellCount <= Math.min(gatewayCount, 13); cellCount++) {
                List<NodeSpec> gateways = new LocalClusterSpec(gatewayCount, 39, 3, 20_000, 256, cellCount, 3, null)
                        .listNodes().stream()
                                .filter(node -> node.role().equals("gateway"))
                                .toList();

                assertEvenZones(gateways);
                gateways.stream()
                        .collect(Collectors.groupingBy(NodeSpec::cell))
                        .values()
                        .forEach(LocalClusterSpecTest::assertEvenZones);
            }
        }
    }

    private static void assertEvenZones(List<NodeSpec> nodes) {
        List<String> zones = nodes.stream().map(NodeSpec::zone).toList();
        for (String zone : SiteLayout.ZONES) {
            assertThat(Collections.frequency(zones, zone))
                    .as("%s in %s", zone, nodes)
                    .isBetween(nodes.size() / 3, (nodes.size() + 2) / 3);
        }
    }
}
