package dev.lattice.simulation.fault;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** Changes to the set of sequencers, their shards and their feature level. None of them is undone. */
final class MembershipFaults {
    private MembershipFaults() {}

    static Runnable addSequencer(FaultTarget target) {
        target.cluster().addSequencer(target.sequencer().getCell());
        return () -> {};
    }

    static Runnable drainSequencer(FaultTarget target) {
        target.cluster().drainSequencer(target.sequencer());
        return addSequencerIfShort(target);
    }

    static Runnable destroySequencer(FaultTarget target) {
        NetworkFaults.isolateSequencer(target);
        target.cluster().destroySequencer(target.sequencer());
        return addSequencerIfShort(target);
    }

    static Runnable raiseFeatureLevel(FaultTarget target) {
        target.cluster().raiseFeatureLevel();
        return () -> {};
    }

    /** Writes a random plan, as a second placement instance with another view might. */
    static Runnable moveShard(FaultTarget target) {
        SimulatedCluster cluster = target.cluster();
        var nodeIds = new ArrayList<>(
                cluster.listActiveSequencers().stream().map(Host::getName).toList());
        while (nodeIds.size() > SimulatedCluster.REPLICA_COUNT) {
            nodeIds.remove(target.getRandom().nextInt(nodeIds.size()));
        }
        int shard = target.getRandom().nextInt(cluster.getSettings().shardCount());
        var plan = new ShardPlan(shard, cluster.getContext().pickElement(nodeIds), List.copyOf(nodeIds));
        cluster.getCoordinator().putRecord(MetadataTable.PLANS, Integer.toString(shard), plan);
        return () -> {};
    }

    private static Runnable addSequencerIfShort(FaultTarget target) {
        if (target.cluster().listActiveSequencers().size() < SimulatedCluster.REPLICA_COUNT) {
            target.cluster().addSequencer(target.sequencer().getCell());
        }
        return () -> {};
    }
}
