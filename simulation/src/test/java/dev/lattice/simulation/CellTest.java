package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.workload.Editor;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Where shards and clients end up in a cluster with cells. {@link SingleFaultSchedule} bounds the delays on the way. */
class CellTest {
    private static final int RUN_COUNT = 6;
    private static final Deployment TWO_CELLS = new Deployment(2, true, FeatureLevel.HIGHEST);
    private static final String DOCUMENT_ID = Workload.getDocumentId(0);

    @Test
    void editorsOfOneDocumentShareOneGatewayOfItsCell() {
        for (ClusterRun run : createRuns(TWO_CELLS, settings -> true)) {
            run.start();
            run.runFor(Duration.ofSeconds(1));

            assertThat(listEditorGateways(run)).hasSize(1).isSubsetOf(listCellGateways(run));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CELL_GATEWAYS_KILL", "CELL_GATEWAYS_POWER_LOSS", "CELL_GATEWAYS_PARTITION"})
    void otherCellServesEditorsUntilTheirGatewaysReturn(Fault fault) {
        for (ClusterRun run : createRuns(TWO_CELLS, settings -> true)) {
            run.start();
            run.runFor(Duration.ofSeconds(5));

            // Long enough for three failed returns, after which a client prefers another gateway.
            run.faults.injectFault(fault, run.faults.pickOwner(), Duration.ofSeconds(200));
            run.runFor(Duration.ofSeconds(10));
            assertThat(listEditorGateways(run)).doesNotContain("").doesNotContainAnyElementsOf(listCellGateways(run));
            run.runFor(Duration.ofSeconds(190));

            run.finish();
            assertThat(listEditorGateways(run)).isSubsetOf(listCellGateways(run));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY_STARVATION", "GATEWAY_DELAY"})
    void onlyGatewayOfCellLosesItsEditorsWhenItIsSlow(Fault fault) {
        for (ClusterRun run : createRuns(TWO_CELLS, settings -> settings.gatewayCount() == 1)) {
            new SingleFaultSchedule(run, fault).runSchedule(Duration.ofSeconds(30));
        }
    }

    /** Five of 15 gateways are lost, so a client may meet several in a row. */
    @ParameterizedTest
    @EnumSource(names = {"ZONE_ISOLATION", "ZONE_PARTITION"})
    void editorsLeaveLostZoneWithinItsBoundAndReturnToTheirCell(Fault fault) {
        var deployment = new Deployment(5, true, FeatureLevel.HIGHEST);
        for (ClusterRun run :
                createRuns(deployment, settings -> settings.gatewayCount() == 3 && settings.sequencerCount() == 3)) {
            new SingleFaultSchedule(run, fault).runSchedule(Duration.ofSeconds(12));
        }
    }

    @Test
    void addedCellReceivesShardsAndEditorsThatKnowItsGateways() {
        int movedDocumentCount = 0;
        for (ClusterRun run :
                createRuns(new Deployment(1, true, FeatureLevel.HIGHEST), settings -> settings.shardCount() > 1)) {
            run.start();
            run.cluster.addCell(run.cluster.getSettings().sequencerCount());
            run.workload.getEditors().forEach(Editor::reopenDocument);
            run.runFor(Duration.ofSeconds(30));
            run.finish();

            assertThat(run.cluster.getSequencers())
                    .anyMatch(host -> host.getCell().equals("cell-1") && run.cluster.isMember(host.getName()));
            if (run.cluster.listCells(run.cluster.getRecord(DOCUMENT_ID)).contains("cell-1")) {
                movedDocumentCount++;
            }
        }
        assertThat(movedDocumentCount).isPositive();
    }

    /** Returns the first runs with one document whose settings satisfy {@code isSuitable}. */
    private static List<ClusterRun> createRuns(Deployment deployment, Predicate<ScheduleSettings> isSuitable) {
        return LongStream.iterate(0, seed -> seed + 1)
                .mapToObj(ScheduleContext::new)
                .map(context -> new ClusterRun(
                        context, ScheduleSettings.pickRealisticSettings(context.getRandom(), deployment)))
                .filter(run ->
                        run.cluster.getSettings().documentCount() == 1 && isSuitable.test(run.cluster.getSettings()))
                .limit(RUN_COUNT)
                .toList();
    }

    private static List<String> listEditorGateways(ClusterRun run) {
        return run.workload.getEditors().stream()
                .map(Editor::getGatewayName)
                .distinct()
                .toList();
    }

    private static List<String> listCellGateways(ClusterRun run) {
        return run.cluster.listCellGateways(DOCUMENT_ID).stream()
                .map(GatewayHost::getName)
                .toList();
    }
}
