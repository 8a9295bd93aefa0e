package dev.lattice.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlacementTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a",
                "ab",
                "abc",
                "aaaa",
                "abcd",
                "aabb",
                "aabc",
                "abcde",
                "aaabbc",
                "abcabcabcabc",
                "abcdefghijklmnopqrstuvwx"
            })
    void leavesNewClusterUnchanged(String zones) {
        ModelCluster cluster = createCluster(256, zones);

        cluster.runSeconds(5);

        assertThat(cluster.getPlanChangeCount()).isZero();
        long expectedZoneCount = Math.min(3, zones.chars().distinct().count());
        assertThat(cluster.getShards()).allMatch(shard -> cluster.countZones(shard) == expectedZoneCount);
    }

    @Test
    void givesNewNodeItsShareWithinLimits() {
        ModelCluster cluster = createCluster(256, "abc");

        cluster.startNode("n3", "d");
        cluster.runSeconds(120);

        assertThat(cluster.countReplicas("n3")).isBetween(180L, 192L).isEqualTo(cluster.moveCount);
        assertThat(cluster.getOwnedShards("n3")).hasSize(64);
        assertThat(cluster.maxCopiesToOneNode).isEqualTo(ModelCluster.SETTINGS.maxMovesPerNode());
        assertSteady(cluster);
    }

    @Test
    void keepsReplicasOfDegradedNodeAndReturnsItsShardsGradually() {
        ModelCluster cluster = createCluster(256, "abcd");

        cluster.degradedNodes.add("n0");
        cluster.runSeconds(600);
        assertThat(cluster.getGauge("sequencers.degraded")).isEqualTo(1);
        assertThat(cluster.moveCount).isZero();

        cluster.degradedNodes.clear();
        cluster.runSeconds(5);
        assertThat(cluster.getOwnedShards("n0")).isEmpty();
        cluster.runSeconds(60);
        assertThat(cluster.getOwnedShards("n0")).hasSize(64);
        assertThat(cluster.maxHandoversInOneSecond).isLessThanOrEqualTo(ModelCluster.SETTINGS.maxHandoversPerSecond());
    }

    @Test
    void acceptsFailoverToNodeThatIsRecoveringItself() {
        ModelCluster cluster = createCluster(256, "abc");
        cluster.degradedNodes.add("n0");
        cluster.runSeconds(20);

        cluster.degradedNodes.clear();
        cluster.degradedNodes.add("n1");
        cluster.runSeconds(5);
        cluster.degradedNodes.clear();
        cluster.runSeconds(60);

        assertThat(cluster.maxHandoversInOneSecond).isLessThanOrEqualTo(ModelCluster.SETTINGS.maxHandoversPerSecond());
        assertThat(cluster.getOwnedShards("n1")).hasSizeBetween(85, 86);
    }

    @Test
    void keepsReplicasOfSilentZoneAlsoWhileItsNodesReturnInTurn() {
        ModelCluster cluster = createCluster(64, "abcabc");

        List.of("n2", "n5").forEach(cluster::stopNode);
        cluster.runSeconds(3 * ModelCluster.REPLACE_AFTER.toSeconds());
        cluster.startNode("n2", "c");
        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() / 2);
        cluster.startNode("n5", "c");
        cluster.runSeconds(60);

        assertThat(cluster.moveCount).isZero();
        assertThat(cluster.getOwnedShards("n5")).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"abcabc, n2 n5, n2 n5", "abcabcd, n2 n5, ''", "abca, n2, ''", "abcabc, n2, ''"})
    void replacesSilentNodesThatAreDrainedOrNoIrreplaceableZone(String zones, String stoppedIds, String drainedIds) {
        ModelCluster cluster = createCluster(64, zones);
        List<String> nodeIds = List.of(stoppedIds.split(" ", -1));

        nodeIds.forEach(cluster::stopNode);
        nodeIds.stream().filter(drainedIds::contains).forEach(nodeId -> cluster.setIntent(nodeId, Action.DRAIN));
        cluster.runSeconds(3 * ModelCluster.REPLACE_AFTER.toSeconds());

        assertThat(nodeIds).allMatch(nodeId -> cluster.countReplicas(nodeId) == 0);
    }

    @Test
    void keepsZonesDistinctWhenNewNodeSharesOne() {
        ModelCluster cluster = createCluster(64, "abc");

        cluster.startNode("n3", "a");
        cluster.runSeconds(60);

        assertThat(cluster.getShards()).allMatch(shard -> cluster.countZones(shard) == 3);
        assertThat(cluster.countReplicas("n3")).isBetween(31L, 33L);
        assertSteady(cluster);
    }

    @Test
    void growsToThreeReplicasAndSpreadsThemOverNewZones() {
        ModelCluster cluster = createCluster(16, "a");

        cluster.startNode("n1", "a");
        cluster.startNode("n2", "b");
        cluster.runSeconds(40);
        assertThat(cluster.getShards()).allMatch(shard -> shard.replicas().size() == 3);
        cluster.startNode("n3", "c");
        cluster.runSeconds(40);

        assertThat(cluster.getShards()).allMatch(shard -> cluster.countZones(shard) == 3);
    }

    @Test
    void drainsNodeAndRefillsItAfterActivation() {
        ModelCluster cluster = createCluster(64, "abcd");

        cluster.setIntent("n0", Action.DRAIN);
        cluster.runSeconds(40);
        assertThat(cluster.countReplicas("n0")).isZero();
        assertThat(cluster.moveCount).isEqualTo(48);

        cluster.setIntent("n0", Action.ACTIVE);
        cluster.runSeconds(60);
        assertThat(cluster.getOwnedShards("n0")).hasSize(16);
    }

    @Test
    void drainKeepsThreeZonesWhileTheOtherNodeOfItsZoneRestarts() {
        ModelCluster cluster = createCluster(64, "abcabc");
        cluster.stopNode("n3");
        cluster.runSeconds(10);

        cluster.setIntent("n0", Action.DRAIN);
        for (int second = 0; second < 120; second++) {
            if (second == 20) {
                cluster.startNode("n3", "a");
            }
            cluster.runSeconds(1);
            assertThat(cluster.getShards()).allMatch(shard -> cluster.countZones(shard) == 3);
        }

        assertThat(cluster.countReplicas("n0")).isZero();
    }

    @Test
    void drainStopsWaitingOnceTheOtherNodeOfItsZoneIsLost() {
        ModelCluster cluster = createCluster(64, "abcabc");
        cluster.stopNode("n3");
        cluster.setIntent("n0", Action.DRAIN);

        cluster.runSeconds(ModelCluster.SETTINGS.replaceAfter().toSeconds() + 120);

        assertThat(cluster.countReplicas("n0")).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "JH4: a drain waits without limit for a degraded node of its zone",
            withExceptions = AssertionError.class)
    void drainEndsWhileTheOtherNodeOfItsZoneIsDegraded() {
        ModelCluster cluster = createCluster(64, "abcabc");
        cluster.degradedNodes.add("n3");
        cluster.runSeconds(10);
        cluster.setIntent("n0", Action.DRAIN);

        cluster.runSeconds(ModelCluster.SETTINGS.replaceAfter().toSeconds() + 600);

        assertThat(cluster.countReplicas("n0")).isZero();
    }

    @Test
    void drainOfStoppedNodeDoesNotWaitForItsZone() {
        ModelCluster cluster = createCluster(64, "abcabc");
        cluster.stopNode("n3");
        cluster.stopNode("n0");
        cluster.setIntent("n0", Action.DRAIN);

        cluster.runSeconds(ModelCluster.SETTINGS.replaceAfter().toSeconds() - 10);

        assertThat(cluster.countReplicas("n0")).isZero();
    }

    @Test
    void movesOnlyOwnershipWhenNoNodeCanTakeDrainedReplicas() {
        ModelCluster cluster = createCluster(64, "abc");

        cluster.setIntent("n0", Action.DRAIN);
        cluster.runSeconds(20);

        assertThat(cluster.getOwnedShards("n0")).isEmpty();
        assertThat(cluster.countReplicas("n0")).isEqualTo(64);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesNodeOnlyAfterReplaceAfter(boolean onlyDiskFails) {
        ModelCluster cluster = createCluster(64, "abcd");

        if (onlyDiskFails) {
            cluster.failedDisks.add("n0");
        } else {
            cluster.stopNode("n0");
        }
        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() - 1);
        assertThat(cluster.moveCount).isZero();
        assertThat(cluster.getGauge("shards.under.replicated")).isEqualTo(48);
        assertThat(cluster.getGauge("sequencers.missing")).isEqualTo(onlyDiskFails ? 0 : 1);

        cluster.runSeconds(30);
        assertThat(cluster.countReplicas("n0")).isZero();
        assertThat(cluster.getGauge("shards.under.replicated")).isZero();
    }

    @Test
    void replacesRemovedDeadNodeWithoutWaiting() {
        ModelCluster cluster = createCluster(64, "abcd");
        cluster.stopNode("n0");

        cluster.setIntent("n0", Action.REMOVE);
        cluster.runSeconds(30);

        assertThat(cluster.countReplicas("n0")).isZero();
        assertThat(cluster.getGauge("sequencers.missing")).isZero();
    }

    @Test
    void rebuildsReplicasOneAtATimeAfterForcedRecovery() {
        ModelCluster cluster = createCluster(8, "abc");
        for (ShardRecord shard : cluster.getShards()) {
            cluster.coordinator.putRecord(
                    MetadataTable.SHARDS,
                    Integer.toString(shard.shard()),
                    new ShardRecord(shard.shard(), shard.epoch() + 1, "n0", List.of("n0"), List.of(), 0));
        }

        cluster.runSeconds(3);
        assertThat(cluster.getGauge("shards.under.replicated")).isEqualTo(8);
        cluster.runSeconds(20);

        assertThat(cluster.getShards()).allMatch(shard -> shard.replicas().size() == 3);
    }

    @Test
    void cancelsMovesToNodeThatDies() {
        ModelCluster cluster = createCluster(64, "abc");
        cluster.startNode("n3", "d");
        cluster.runSeconds(2);

        cluster.stopNode("n3");
        cluster.runSeconds(3);
        assertThat(cluster.getGauge("shards.moving")).isPositive();
        cluster.runSeconds(10);

        assertThat(cluster.getGauge("shards.moving")).isZero();
        assertThat(cluster.countReplicas("n3")).isZero();
    }

    @Test
    void reportsShardsWithoutQuorumAsUnserved() {
        ModelCluster cluster = createCluster(64, "abc");

        cluster.stopNode("n0");
        cluster.stopNode("n1");
        cluster.runSeconds(10);

        assertThat(cluster.getGauge("shards.unserved")).isEqualTo(64);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20})
    void returnsShardsToRestartedNodeGradually(int downtimeSeconds) {
        ModelCluster cluster = createCluster(255, "abc");
        cluster.stopNode("n0");
        cluster.runSeconds(downtimeSeconds);

        cluster.startNode("n0", "a");
        cluster.runSeconds(ModelCluster.SETTINGS.recoveryPeriod().toSeconds() - 1);
        assertThat(cluster.getOwnedShards("n0")).isEmpty();
        cluster.runSeconds(20);

        assertThat(cluster.getOwnedShards("n0")).hasSize(85);
        assertThat(cluster.maxHandoversInOneSecond).isEqualTo(ModelCluster.SETTINGS.maxHandoversPerSecond());
        assertThat(cluster.moveCount).isZero();
    }

    @Test
    void givesRestartedNodeSmallShardsBeforeHotRooms() {
        ModelCluster cluster = createCluster(60, "abc");
        for (int shard = 0; shard < 60; shard++) {
            cluster.shardLoads.put(shard, shard < 6 ? 1500 : 120);
        }
        cluster.stopNode("n0");
        cluster.runSeconds(20);

        cluster.startNode("n0", "a");
        cluster.runSeconds(20);

        assertThat(cluster.getOwnedShards("n0")).isNotEmpty().allMatch(shard -> shard >= 6);
    }

    @Test
    void changesNothingAfterLongCoordinatorOutage() {
        ModelCluster cluster = createCluster(64, "abcd");

        cluster.setCoordinatorAvailable(false);
        cluster.runSeconds(2 * ModelCluster.REPLACE_AFTER.toSeconds());
        assertThat(cluster.getGauge("shards.unserved")).isNaN();
        cluster.setCoordinatorAvailable(true);
        cluster.runSeconds(30);

        assertThat(cluster.getPlanChangeCount()).isZero();
    }

    @Test
    void leavesSingleHotShardWithItsOwner() {
        ModelCluster cluster = createCluster(64, "abc");
        cluster.loadNoise = 0.3;

        cluster.shardLoads.put(0, 1_500);

        assertSteady(cluster);
    }

    @Test
    void separatesHotShardsOfOneOwner() {
        ModelCluster cluster = createCluster(63, "abc");
        cluster.loadNoise = 0.3;
        List<Integer> hotShards = cluster.getOwnedShards("n0").subList(0, 3);

        hotShards.forEach(shard -> cluster.shardLoads.put(shard, 1_500));
        cluster.runSeconds(20);

        for (String nodeId : List.of("n0", "n1", "n2")) {
            assertThat(cluster.getOwnedShards(nodeId))
                    .hasSize(21)
                    .filteredOn(hotShards::contains)
                    .hasSize(1);
        }
        assertSteady(cluster);
    }

    @Test
    void leavesLoadUnevenWhileNodeIsExpectedBack() {
        ModelCluster cluster = createPeakCluster();
        cluster.runSeconds(300);
        cluster.handoverCount = 0;

        cluster.stopNode("n0");
        cluster.runSeconds(40);

        assertThat(cluster.handoverCount).isZero();
    }

    @Test
    void settlesUnderNoisyPeakLoad() {
        ModelCluster cluster = createPeakCluster();
        double meanLoad =
                cluster.shardLoads.values().stream().mapToInt(Integer::intValue).sum() / 12.0;

        cluster.runSeconds(300);

        for (int index = 0; index < 12; index++) {
            int load = cluster.getOwnedShards("n" + index).stream()
                    .mapToInt(shard -> cluster.shardLoads.getOrDefault(shard, 0))
                    .sum();
            assertThat(load / meanLoad).isLessThan(1.2);
        }
        assertSteady(cluster);
    }

    private static ModelCluster createPeakCluster() {
        ModelCluster cluster = createCluster(256, "abcabcabcabc");
        cluster.loadNoise = 0.3;
        var random = new SplittableRandom(1);
        IntStream.range(0, 256).forEach(shard -> cluster.shardLoads.put(shard, random.nextInt(50, 300)));
        random.ints(10, 0, 256).forEach(shard -> cluster.shardLoads.merge(shard, 1_500, Integer::sum));
        return cluster;
    }

    private static void assertSteady(ModelCluster cluster) {
        double expectedCount = cluster.getPlanChangeCount();
        cluster.runSeconds(150);
        assertThat(cluster.getPlanChangeCount()).isEqualTo(expectedCount);
    }

    /** Creates one node for each character of {@code zones}. */
    private static ModelCluster createCluster(int shardCount, String zones) {
        return new ModelCluster(
                shardCount, zones.chars().mapToObj(Character::toString).toList());
    }
}
