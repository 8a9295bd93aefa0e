package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.ClusterView;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ClusterObserverTest {
    private static final String NODE_ID = "s1";
    private static final int FIRST_NEW_STATUS_READ = 4;

    @Test
    void waitsForNodeThatIsBeingRemoved() {
        assertThat(observeCluster(NodeIntent.Action.REMOVE, 0).findMissingNodes())
                .isEmpty();
    }

    @Test
    void shardIsServedIfItsHandoverEndsJustAfterTheStatus() {
        assertThat(observeCluster(NodeIntent.Action.ACTIVE, FIRST_NEW_STATUS_READ + 1)
                        .shards()
                        .get(0)
                        .served())
                .isTrue();
    }

    @Test
    void shardThatNoStatusListsIsUnserved() {
        assertThat(observeCluster(NodeIntent.Action.ACTIVE, Integer.MAX_VALUE)
                        .shards()
                        .get(0)
                        .served())
                .isFalse();
    }

    /** The only node's status lists the only shard from read number {@code firstServingRead} on. */
    private static ClusterView observeCluster(NodeIntent.Action action, int firstServingRead) {
        return ClusterObserver.observeCluster(new ClusterObserver.TableReader() {
            private int readCount;

            @Override
            @SuppressWarnings("unchecked")
            public <T> Map<String, Versioned<T>> readTable(MetadataTable<T> table) {
                readCount += table.equals(MetadataTable.STATUSES) ? 1 : 0;
                Map<MetadataTable<?>, Object> values = Map.of(
                        MetadataTable.NODES, new NodeRecord(NODE_ID, NODE_ID, "a", 1, 0, ""),
                        MetadataTable.INTENTS, new NodeIntent(NODE_ID, action),
                        MetadataTable.STATUSES, createStatus(readCount >= firstServingRead ? List.of(0) : List.of()),
                        MetadataTable.SHARDS, new ShardRecord(0, 1, NODE_ID, List.of(NODE_ID), List.of(), 0),
                        MetadataTable.PLANS, new ShardPlan(0, NODE_ID, List.of(NODE_ID)));
                String key = table.equals(MetadataTable.SHARDS) || table.equals(MetadataTable.PLANS) ? "0" : NODE_ID;
                return Map.of(
                        key,
                        new Versioned<>(
                                (T) Objects.requireNonNull(values.get(table)),
                                readCount >= FIRST_NEW_STATUS_READ ? 1 : 0));
            }
        });
    }

    private static NodeStatus createStatus(List<Integer> servingShards) {
        return new NodeStatus(
                NODE_ID,
                1,
                0,
                false,
                true,
                servingShards,
                List.of(),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                NodeRelease.CURRENT,
                Map.of(),
                Map.of(),
                List.of(),
                null);
    }
}
