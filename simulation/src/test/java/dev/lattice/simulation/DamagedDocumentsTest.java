package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DamagedDocumentsTest {
    private static final int SCHEDULE_COUNT = 4;

    /** {@link ClusterRun#finish} compares every replica with the committed history. */
    @Test
    void replicasThatEachLoseAnotherDocumentRepairEachOtherUnderLoad() {
        for (long seed = 0; seed < SCHEDULE_COUNT; seed++) {
            var context = new ScheduleContext(seed);
            var run = new ClusterRun(context, pickSettings(context));
            run.start();
            run.runFor(Duration.ofSeconds(6));
            List<SequencerHost> hosts = run.cluster.getRecord(Workload.getDocumentId(0)).replicas().stream()
                    .map(nodeId -> run.cluster.findSequencer(nodeId).orElseThrow())
                    .toList();
            context.countPath("fault." + Fault.CORRUPT_STORE.getName());

            IntStream.range(0, hosts.size())
                    .forEach(index -> corruptDocument(hosts.get(index), Workload.getDocumentId(index)));
            hosts.forEach(SequencerHost::reportDamagedShards);

            run.finish();
        }
    }

    @Test
    void sequencersAreReadyAlthoughNoneCanReadOneDocument() {
        var context = new ScheduleContext(0);
        var run = new ClusterRun(context, pickSettings(context));
        run.start();
        run.runFor(Duration.ofSeconds(6));
        List<SequencerHost> hosts = run.cluster.getRecord(Workload.getDocumentId(0)).replicas().stream()
                .map(nodeId -> run.cluster.findSequencer(nodeId).orElseThrow())
                .toList();

        hosts.forEach(host -> corruptDocument(host, Workload.getDocumentId(1)));
        hosts.forEach(SequencerHost::reportDamagedShards);
        run.runFor(Duration.ofSeconds(1));

        assertThat(hosts).noneMatch(SequencerHost::isReady);
        run.waitUntil("readiness", Duration.ofSeconds(30), () -> hosts.stream().allMatch(SequencerHost::isReady));
    }

    private static void corruptDocument(SequencerHost host, String documentId) {
        KeyValueStore store = host.getDisk().getStore();
        List<byte[]> keys = new ArrayList<>();
        store.scanRange(
                EntryApplier.createKeyPrefix(0), EntryApplier.createKeyPrefix(1), value -> keys.add(value.key()));
        keys.removeIf(key -> !new String(key, StandardCharsets.ISO_8859_1).startsWith(documentId + '\0', 3));
        assertThat(keys).isNotEmpty();
        keys.forEach(host.getDisk()::corruptValue);
    }

    /** Returns settings with one shard and three documents that are edited without a pause. */
    private static ScheduleSettings pickSettings(ScheduleContext context) {
        var base = ScheduleSettings.pickRealisticSettings(context.getRandom());
        return new ScheduleSettings(
                base.sequencerCount(),
                base.gatewayCount(),
                1,
                3,
                base.editorCount(),
                Duration.ofMillis(20),
                base.windowSize(),
                base.erraticEditors(),
                base.maxNetworkDelay(),
                base.maxDiskDelay(),
                base.sendBufferBytes(),
                base.log(),
                base.sequencer(),
                base.placement(),
                base.userLimits(),
                base.deployment());
    }
}
