package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.TokenProvider;
import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.log.LogSettings;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.simulation.check.EditId;
import dev.lattice.simulation.check.EditIntent;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SimulatedWebSockets;
import dev.lattice.store.ClientKey;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.WorkMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Counts the servers' work for a fixed load on production settings, so that a change which raises a keystroke's cost fails
 * the build. Every count but the allocation is exact for a seed. Each limit is at least a quarter above its count, which a
 * failure prints. Lower it after a gain. See journal/sequencer-cpu.md.
 */
class WorkPerKeystrokeTest {
    private static final Duration WARMUP = Duration.ofSeconds(4);
    private static final Duration MEASUREMENT = Duration.ofSeconds(10);
    private static final String SENTENCE = "The supplier shall deliver the goods within thirty days of each order. ";

    /** The columns of a test's limits. */
    private enum Work {
        CLIENT_MESSAGES,
        GATEWAY_FRAMES,
        REPLICATION_FRAMES,
        JOURNAL_SYNCS,
        SEQUENCER_TASKS,
        SEQUENCER_THREAD_HANDOFFS,
        STORED_ENTRIES_READ,
        ENTRIES_CHECKED,
        COORDINATOR_WRITES,
        SEQUENCER_BYTES,
        GATEWAY_BYTES
    }

    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(context, createSettings());
    private final SplittableRandom random = new SplittableRandom(1);
    private final WorkMeter sequencers = new WorkMeter("sequencer");
    private final WorkMeter gateways = new WorkMeter("gateway");
    private final List<Typist> typists = new ArrayList<>();
    private long coordinatorWriteCount;
    private long keystrokeCount;
    private boolean isTyping = true;

    @Test
    void manyDocumentsWithTwoTypists() {
        assertWorkWithin(measureWork(200, 2, 10_000), 3.8, 3.4, 1.1, 0.66, 5.3, 0.71, 0.1, 0.1, 0.002, 25_000, 3_200);
    }

    @Test
    void roomsOfTwelveTypists() {
        assertWorkWithin(measureWork(20, 12, 20_000), 14.5, 3.8, 2.7, 1.7, 10.8, 1.8, 0.6, 0.9, 0.003, 45_000, 7_200);
    }

    @Test
    void roomOfHundredTypists() {
        assertWorkWithin(measureWork(1, 100, 100_000), 70, 3.4, 3.3, 2.2, 13.7, 2.2, 0.2, 1.3, 0.006, 62_000, 30_000);
    }

    private static void assertWorkWithin(Map<Work, Double> actual, double... limits) {
        SoftAssertions.assertSoftly(softly -> actual.forEach((work, count) ->
                softly.assertThat(count).as("%s per keystroke", work).isLessThanOrEqualTo(limits[work.ordinal()])));
    }

    private Map<Work, Double> measureWork(int documentCount, int typistCount, int length) {
        startCluster();
        for (int index = 0; index < documentCount; index++) {
            openDocument("document-" + index, typistCount, length);
        }
        run.waitUntil(
                "every open",
                Duration.ofSeconds(30),
                () -> typists.stream().allMatch(typist -> typist.client.canSubmit()));
        typists.forEach(Typist::startTyping);
        run.runFor(WARMUP);

        context.getSimulation().setWorkMeters(List.of(sequencers, gateways));
        Map<Work, Double> startCounts = countWork();
        keystrokeCount = 0;
        run.runFor(MEASUREMENT);
        Map<Work, Double> counts = countWork();
        counts.replaceAll((work, count) -> (count - startCounts.getOrDefault(work, 0.0)) / keystrokeCount);

        isTyping = false;
        run.runFor(Duration.ofSeconds(2));
        assertThat(typists).allMatch(typist -> typist.client.getPendingEditCount() == 0);
        return counts;
    }

    private Map<Work, Double> countWork() {
        Map<Work, Double> counts = new LinkedHashMap<>();
        for (Work work : Work.values()) {
            double count = switch (work) {
                case CLIENT_MESSAGES -> run.cluster.getNetwork().countFrames("gateway", "user");
                case GATEWAY_FRAMES -> run.cluster.getNetwork().countFrames("gateway", "sequencer");
                case REPLICATION_FRAMES -> run.cluster.getNetwork().countFrames("sequencer", "sequencer");
                case JOURNAL_SYNCS ->
                    run.cluster.getSequencers().stream()
                            .mapToLong(host -> host.getSyncCount())
                            .sum();
                case SEQUENCER_TASKS -> sequencers.getTaskCount();
                case SEQUENCER_THREAD_HANDOFFS -> sequencers.getBackgroundTaskCount();
                case STORED_ENTRIES_READ -> getCount("lattice.sequencer.storage.entries.read");
                case ENTRIES_CHECKED -> getCount("lattice.sequencer.conflict.checks");
                case COORDINATOR_WRITES -> coordinatorWriteCount;
                case SEQUENCER_BYTES -> sequencers.getAllocatedBytes();
                case GATEWAY_BYTES -> gateways.getAllocatedBytes();
            };
            counts.put(work, count);
        }
        return counts;
    }

    private double getCount(String name) {
        return context.getMetrics().get(name).counter().count();
    }

    private void startCluster() {
        for (MetadataTable<?> table :
                List.of(MetadataTable.SHARDS, MetadataTable.PLANS, MetadataTable.STATUSES, MetadataTable.WITNESSES)) {
            run.cluster.getCoordinator().addWriteListener(table, record -> coordinatorWriteCount++);
        }
        run.cluster.start();
        run.waitUntil("cluster creation", Duration.ofSeconds(60), run.cluster::isHealthy);
    }

    private void openDocument(String documentId, int typistCount, int length) {
        String text = SENTENCE.repeat(length / SENTENCE.length()) + "\n";
        var creation = new DocumentRequest.Create("creator", DeltaCodec.encode(Delta.insertAt(0, text)), 1);
        run.cluster.getGateways().get(0).sendRequest(documentId, creation, response -> {
            for (int index = 0; index < typistCount; index++) {
                typists.add(new Typist(documentId, "user-" + typists.size()));
            }
        });
        run.runFor(Duration.ofMillis(20));
    }

    private static ScheduleSettings createSettings() {
        return new ScheduleSettings(
                3,
                2,
                32,
                0,
                0,
                Duration.ZERO,
                ClientSettings.MAX_WINDOW_SIZE,
                false,
                Duration.ofMillis(1),
                Duration.ofMillis(1),
                1 << 20,
                LogSettings.DEFAULT,
                SequencerSettings.DEFAULT,
                PlacementSettings.DEFAULTS,
                UserLimits.DEFAULT,
                Deployment.DEFAULT);
    }

    /** Types 4 keys a second, of which every tenth is a backspace, and moves to a random index about every 80 keys. */
    private final class Typist implements DocumentListener {
        final DocumentClient client;
        private final String documentId;
        private final String user;
        private final SimulatedProcess process;
        private int cursor;
        private int typedCount;

        Typist(String documentId, String user) {
            this.documentId = documentId;
            this.user = user;
            process = new SimulatedProcess(context.getSimulation(), user);
            var environment = new ClientEnvironment(
                    process,
                    new SimulatedWebSockets(run.cluster.getNetwork(), process),
                    ClientSettings.forGateways(run.cluster.getGateways().stream()
                            .map(GatewayHost::getUrl)
                            .toList()));
            client =
                    new DocumentClient(environment, documentId, TokenProvider.fromConstant(user), new FullCopy(), this);
            client.open("client", random.nextInt(2));
        }

        @Override
        public void onEntry(ReceivedEntry entry) {
            cursor = entry.getChange().transformPosition(cursor, true);
        }

        void startTyping() {
            moveCursor();
            scheduleKeystroke();
        }

        private void moveCursor() {
            cursor = random.nextInt(client.getLength());
            typedCount = 0;
            client.getPresence().setSelection(cursor, cursor);
        }

        private void scheduleKeystroke() {
            process.schedule(Duration.ofMillis(random.nextInt(50, 450)).toNanos(), () -> {
                if (isTyping) {
                    typeKey();
                    scheduleKeystroke();
                }
            });
        }

        private void typeKey() {
            if (random.nextInt(80) == 0) {
                moveCursor();
            }
            boolean isBackspace = typedCount > 0 && cursor > 0 && random.nextInt(10) == 0;
            String key = isBackspace ? "" : String.valueOf(SENTENCE.charAt(typedCount % SENTENCE.length()));
            long clientSeq = client.submit(isBackspace ? Delta.deleteAt(cursor - 1, 1) : Delta.insertAt(cursor, key));
            cursor += isBackspace ? -1 : 1;
            typedCount += isBackspace ? -1 : 1;
            keystrokeCount++;
            run.cluster
                    .getCommitCheck()
                    .getHistory(documentId)
                    .recordSubmission(
                            new EditId(new ClientKey(user, "client"), clientSeq),
                            new EditIntent(key, "", ""),
                            context.getNanoTime());
        }
    }
}
