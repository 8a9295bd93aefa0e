package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.storage.CopyCursor;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.StoredReplicas;
import dev.lattice.simulation.workload.Workload;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class StoredReplicasTest {
    @Test
    void storeWithLatestHeadIsNotCurrentDuringShardCopy() {
        var context = new ScheduleContext(0);
        var run = new ClusterRun(context, ScheduleSettings.pickRealisticSettings(context.getRandom()));
        run.start();
        run.finish();
        DocumentHistory history = run.cluster.getCommitCheck().getHistory(Workload.getDocumentId(0));
        var record = run.cluster.getRecord(history.getDocumentId());
        SequencerHost host = run.cluster.findSequencer(record.replicas().get(0)).orElseThrow();
        assertThat(host.getStoredReplicas().isCurrent(history)).isTrue();

        var batch = new WriteBatch();
        StoreFormat.putCopyCursor(
                batch, record.shard(), new CopyCursor(record.replicas().get(1), 1, new byte[1]));
        host.getDisk().getStore().write(batch, true);

        assertThat(host.getStoredReplicas().isCurrent(history)).isFalse();
    }

    @Test
    void documentWithDamageMarkerHasNoEntry() {
        KeyValueStore store = new SimulatedDisk(new Simulation(1)).getStore();
        var replicas = new StoredReplicas(store, 1);
        assertThat(replicas.hasEntry("deal", 0)).isTrue();

        byte[] metadataKey = "s\0\0deal\0m".getBytes(StandardCharsets.US_ASCII);
        store.write(new WriteBatch().put(metadataKey, "\0damaged".getBytes(StandardCharsets.US_ASCII)), true);

        assertThat(replicas.hasEntry("deal", 0)).isFalse();
    }
}
