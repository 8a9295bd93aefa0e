package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.storage.CopyCursor;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.workload.Workload;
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
}
