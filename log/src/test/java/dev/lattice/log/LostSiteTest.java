package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node {@code n} is in site {@code n % 3}, and nodes 0 to 2 are the replicas. Node 0 is the owner, and site 2 is lost. */
class LostSiteTest {
    private static final int SITE_COUNT = 3;
    private static final Duration ROUND_TRIP = Duration.ofMillis(15);
    private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);
    private static final int SAMPLE_COUNT = 200;

    private final LogCluster cluster = new LogCluster(1, 3 * SITE_COUNT, 1, LogSettings.DEFAULT);
    private final TestNode owner = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);

    @BeforeEach
    void startSites() {
        for (int site = 0; site < SITE_COUNT; site++) {
            for (TestNode node : listSite(site)) {
                node.setZone("site-" + site);
                for (TestNode other : listSite((site + 1) % SITE_COUNT)) {
                    cluster.getNetwork().delayRoute(node.getNodeId(), other.getNodeId(), ROUND_TRIP.dividedBy(2));
                    cluster.getNetwork().delayRoute(other.getNodeId(), node.getNodeId(), ROUND_TRIP.dividedBy(2));
                }
            }
        }
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the first owner", cluster::isSettled);
        cluster.runFor(Duration.ofSeconds(2));
    }

    @Test
    void commitTakesOneRoundTripBetweenSites() {
        Duration healthyLatency = measureMeanLatency(this::startCommit);

        loseSite();

        assertThat(measureMeanLatency(this::startCommit)).isLessThan(healthyLatency.plus(ROUND_TRIP.dividedBy(3)));
    }

    @Test
    void readTakesOneRoundTripBetweenSites() {
        Duration healthyLatency = measureMeanLatency(this::startRead);

        loseSite();

        assertThat(measureMeanLatency(this::startRead)).isLessThan(healthyLatency.plus(ROUND_TRIP.dividedBy(3)));
    }

    @Test
    void commitNeedsNoLinkFromFollowerToDelegate() {
        loseSite();
        long publicationCount = owner.getCount("witness.publications");

        listSite(1).forEach(node -> cluster.partitionNodes(follower, node));

        assertThat(measureMeanLatency(this::startCommit)).isLessThan(ROUND_TRIP.multipliedBy(3));
        assertThat(owner.getCount("witness.publications")).isEqualTo(publicationCount);
    }

    /** A takeover without that replica would wait for an entry that is on one disk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void delegateStoresNoPositionThatInSyncReplicaHasNotSynced(int stalledIndex) {
        loseSite();
        TestNode stalled = cluster.getNode(stalledIndex);
        stalled.getDisk().setStalled(true);

        assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
        cluster.runFor(Duration.ofMillis(100));

        assertThat(cluster.getNodes())
                .allMatch(node ->
                        !node.isRunning() || node.readDisk().delegateStates().isEmpty());
    }

    /** The delay is too short for an eviction, or for the fallback to the coordinators. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6, 7})
    void slowDelegateIsReplaced(int slowIndex) {
        loseSite();
        Duration initialLatency = measureMeanLatency(this::startCommit);

        cluster.getNetwork().impairHost(cluster.getNode(slowIndex).getNodeId(), Duration.ofMillis(40), 0);
        cluster.startLoad(Duration.ofMillis(20));
        cluster.runFor(Duration.ofSeconds(8));
        cluster.stopLoad();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(measureMeanLatency(this::startCommit)).isLessThan(initialLatency.plusMillis(1));
        assertThat(owner.getCount("witness.delegations")).isLessThanOrEqualTo(2);
    }

    @Test
    void delegatesStayWhileAllNodesAreSlow() {
        loseSite();

        cluster.getNodes().forEach(node -> cluster.getNetwork().impairHost(node.getNodeId(), Duration.ofMillis(20), 0));
        cluster.startLoad(Duration.ofMillis(20));
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(owner.getCount("witness.delegations")).isEqualTo(1);
    }

    @Test
    void editingContinuesWithoutCoordinators() {
        assertThat(measurePauseWithoutCoordinators(Duration.ZERO)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    @ExpectedToFail(
            value = "core-4: the owner closes a slow delegation before it has stored a successor",
            withExceptions = AssertionError.class)
    void editingContinuesWithoutCoordinatorsAfterDelegateWasSlow() {
        assertThat(measurePauseWithoutCoordinators(Duration.ofMillis(40))).isLessThan(Duration.ofSeconds(1));
    }

    /** Returns the longest pause after node 3 has had {@code delegateDelay} for a while, and has recovered. */
    private Duration measurePauseWithoutCoordinators(Duration delegateDelay) {
        loseSite();
        cluster.startLoad(Duration.ofMillis(20));
        cluster.getCoordinator().setAvailable(false);
        cluster.getNetwork().impairHost(cluster.getNode(3).getNodeId(), delegateDelay, 0);
        cluster.runFor(Duration.ofSeconds(8));
        cluster.getNetwork().impairHost(cluster.getNode(3).getNodeId(), Duration.ZERO, 0);
        return cluster.measureLongestPause(Duration.ofSeconds(20));
    }

    private void loseSite() {
        listSite(2).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(10));
    }

    private List<TestNode> listSite(int site) {
        return IntStream.range(0, 3)
                .mapToObj(index -> cluster.getNode(site + index * SITE_COUNT))
                .toList();
    }

    private BooleanSupplier startCommit() {
        int entryCount = cluster.getHistory(0).getEntryCount();
        assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
        return () -> cluster.getHistory(0).getEntryCount() > entryCount;
    }

    private BooleanSupplier startRead() {
        var results = new ArrayList<Boolean>();
        owner.getUser().confirmEpoch(0, results::add);
        return () -> results.contains(true);
    }

    /** {@code startOperation} returns the condition of the operation's completion. */
    private Duration measureMeanLatency(Supplier<BooleanSupplier> startOperation) {
        int pollCount = 0;
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            BooleanSupplier isComplete = startOperation.get();
            while (!isComplete.getAsBoolean()) {
                assertThat(++pollCount).isLessThan(SAMPLE_COUNT * 10_000);
                cluster.runFor(POLL_INTERVAL);
            }
        }
        return POLL_INTERVAL.multipliedBy(pollCount).dividedBy(SAMPLE_COUNT);
    }
}
