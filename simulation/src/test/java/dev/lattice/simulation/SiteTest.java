package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.ClientSettings;
import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.log.LogSettings;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.workload.Editor;
import dev.lattice.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One cell on three sites, each with a sequencer and two gateways. Clients are 80 ms from all, and reach all. */
class SiteTest {
    private static final int SITE_COUNT = 3;
    private static final int EDITOR_COUNT = 18;
    private static final Duration PROMISED_LATENCY = Duration.ofMillis(200);

    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(context, createSettings());
    private final SimulatedNetwork network = run.cluster.getNetwork();

    /** The round trips are those between sites 0 and 1, 0 and 2, and 1 and 2. */
    @ParameterizedTest
    @CsvSource({"15, 15, 15", "2, 40, 40", "2, 70, 70"})
    void healthySitesEvictNoNodeAndMoveNoClient(int firstMillis, int secondMillis, int thirdMillis) {
        startCluster();
        setRoundTrip(0, 1, firstMillis);
        setRoundTrip(0, 2, secondMillis);
        setRoundTrip(1, 2, thirdMillis);
        List<String> gatewayNames = listEditorGateways();

        run.runFor(Duration.ofSeconds(70));

        assertThat(context.getPathCounts()).doesNotContainKeys("sequencer.degraded", "lattice.gateway.moves");
        assertThat(listEditorGateways()).isEqualTo(gatewayNames);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void siteThatIsCutOffInOneDirectionCostsOnePause(boolean isOutbound) {
        startCluster();

        for (int site = 1; site < SITE_COUNT; site++) {
            forEachRoute(isOutbound ? 0 : site, isOutbound ? site : 0, network::blockRoute);
        }

        assertRecoversAfterPause(Duration.ofSeconds(3));
        assertThat(listOwningSites()).containsExactly(1, 2);
        network.healPartitions();
        run.finish();
    }

    @ParameterizedTest
    @CsvSource({"0, 1, true", "2, 1, true", "0, 1, false", "2, 0, false"})
    void cutBetweenTwoSitesMovesOnlyClients(int sourceSite, int targetSite, boolean isBothWays) {
        startCluster();

        forEachRoute(sourceSite, targetSite, isBothWays ? network::partitionHosts : network::blockRoute);

        assertRecoversAfterPause(Duration.ofSeconds(5));
        assertThat(listOwningSites()).containsExactly(0, 1, 2);
        network.healPartitions();
        run.finish();
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 300, 0", "1, 2, 300, 0", "0, 2, 130, 0", "0, 1, 15, 0.05", "0, 2, 15, 0.05"})
    void slowOrLossyLinkBetweenTwoSitesTakesWorkFromOneOfThem(
            int firstSite, int secondSite, int roundTripMillis, double lossProbability) {
        startCluster();

        setRoundTrip(firstSite, secondSite, roundTripMillis);
        forEachRoute(firstSite, secondSite, (source, target) -> {
            network.setRouteLoss(source, target, lossProbability);
            network.setRouteLoss(target, source, lossProbability);
        });

        assertRecoversAfterPause(Duration.ofSeconds(1));
        // With losses, which end yields depends on which sequencer notices the losses first.
        int yieldingSite = lossProbability == 0 || listOwningSites().contains(firstSite) ? secondSite : firstSite;
        assertThat(listOwningSites()).hasSize(2).doesNotContain(yieldingSite);
        assertThat(run.cluster.getGateways().stream()
                        .filter(GatewayHost::isDegraded)
                        .map(Host::getName))
                .hasSizeBetween(lossProbability == 0 ? 2 : 1, 2)
                .isSubsetOf(listHosts(yieldingSite));
    }

    /** The site is cut off for {@code phaseSeconds}, and then connected for as long. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void flappingSiteGetsNoShardsAfterItsSecondLoss(int phaseSeconds) {
        startCluster();
        Duration phase = Duration.ofSeconds(phaseSeconds);

        for (int lossCount = 1; lossCount <= Math.max(5, 20 / phaseSeconds); lossCount++) {
            forEachRoute(0, 1, network::partitionHosts);
            forEachRoute(0, 2, network::partitionHosts);
            assertThat(measureLongestWait(phase)).isLessThan(Duration.ofSeconds(3));
            network.healPartitions();
            assertThat(measureLongestWait(phase)).isLessThan(Duration.ofSeconds(3));
            if (lossCount * phaseSeconds > 8) {
                assertThat(listOwningSites()).containsExactly(1, 2);
            }
        }

        // Short losses also count as slowness, whose probation doubles.
        run.waitUntil(
                "the return of shards",
                Duration.ofMinutes(6),
                () -> listOwningSites().size() == SITE_COUNT);
        run.finish();
    }

    /** Every packet takes up to {@code maxDelayMillis} longer, also on the clients' links, which no gateway can report. */
    @ParameterizedTest
    @CsvSource({"30, 0", "100, 1", "300, 18"})
    void overloadOfAllGatewaysOpensFewConnections(int maxDelayMillis, int maxConnectionCount) {
        // A client measures its distance as it connects, and takes a later delay for a slow gateway.
        for (int editor = 0; editor < EDITOR_COUNT; editor++) {
            for (int gateway = 0; gateway < 2 * SITE_COUNT; gateway++) {
                delayBothWays("editor-" + editor, "gateway-" + gateway, 80);
            }
        }
        startCluster();
        int initialCount = countEditorConnections();

        run.cluster.setMaxNetworkDelay(Duration.ofMillis(maxDelayMillis));
        run.runFor(Duration.ofSeconds(40));

        assertThat(countEditorConnections() - initialCount).isLessThanOrEqualTo(maxConnectionCount);
    }

    private int countEditorConnections() {
        return run.workload.getEditors().stream()
                .mapToInt(editor -> network.getConnectCount(editor.getName()))
                .sum();
    }

    private void assertRecoversAfterPause(Duration maxPause) {
        assertThat(measureLongestWait(Duration.ofSeconds(10))).isLessThan(maxPause);
        assertThat(measureLongestWait(Duration.ofSeconds(40))).isLessThan(PROMISED_LATENCY);
    }

    private List<Integer> listOwningSites() {
        return IntStream.range(0, SITE_COUNT)
                .filter(site -> IntStream.range(0, run.cluster.getSettings().shardCount())
                        .anyMatch(run.cluster.getSequencers().get(site)::isServing))
                .boxed()
                .toList();
    }

    private static ScheduleSettings createSettings() {
        return new ScheduleSettings(
                SITE_COUNT,
                2 * SITE_COUNT,
                6,
                6,
                EDITOR_COUNT,
                Duration.ofMillis(500),
                ClientSettings.MAX_WINDOW_SIZE,
                false,
                Duration.ofMillis(1),
                Duration.ofMillis(2),
                1 << 20,
                LogSettings.DEFAULT,
                SequencerSettings.DEFAULT.withUploadTimeout(Duration.ofSeconds(2)),
                PlacementSettings.DEFAULTS,
                UserLimits.DEFAULT,
                new Deployment(1, false, FeatureLevel.HIGHEST));
    }

    private void startCluster() {
        run.start();
        run.workload.stopRequests();
        for (int site = 0; site < SITE_COUNT; site++) {
            setRoundTrip(site, (site + 1) % SITE_COUNT, 15);
        }
        for (Editor editor : run.workload.getEditors()) {
            run.cluster.getGateways().forEach(gateway -> delayBothWays(editor.getName(), gateway.getName(), 80));
        }
        run.runFor(Duration.ofSeconds(10));
    }

    private void setRoundTrip(int firstSite, int secondSite, int roundTripMillis) {
        forEachRoute(firstSite, secondSite, (source, target) -> delayBothWays(source, target, roundTripMillis));
    }

    private void delayBothWays(String firstHost, String secondHost, int roundTripMillis) {
        Duration delay = Duration.ofMillis(roundTripMillis).dividedBy(2);
        network.delayRoute(firstHost, secondHost, delay);
        network.delayRoute(secondHost, firstHost, delay);
    }

    private void forEachRoute(int sourceSite, int targetSite, BiConsumer<String, String> action) {
        listHosts(sourceSite).forEach(source -> listHosts(targetSite).forEach(target -> action.accept(source, target)));
    }

    private List<String> listHosts(int site) {
        return Stream.<Host>of(
                        run.cluster.getSequencers().get(site),
                        run.cluster.getGateways().get(site),
                        run.cluster.getGateways().get(site + SITE_COUNT))
                .map(Host::getName)
                .toList();
    }

    private List<String> listEditorGateways() {
        return run.workload.getEditors().stream().map(Editor::getGatewayName).toList();
    }

    private Duration measureLongestWait(Duration duration) {
        return run.measureLongestWait(run.workload.getEditors(), duration);
    }
}
