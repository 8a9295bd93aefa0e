package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.simulation.workload.Editor;
import dev.lattice.testkit.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One editor has a slow or broken link, while all editors of the document keep typing. */
class SlowLinkTest {
    private static final long FAST_BYTES_PER_SECOND = 100_000_000;
    private static final Duration MARGIN = Duration.ofSeconds(2);

    @ParameterizedTest
    @CsvSource({"1200000, 125000", "300000, 10000", "60000, 4000"})
    void pasteIsSavedInItsUploadTime(int length, long bytesPerSecond) {
        var scenario = new Scenario(1);
        scenario.network.limitBandwidth(scenario.editor.getName(), bytesPerSecond, FAST_BYTES_PER_SECOND);

        scenario.editor.pasteText(length);
        // The paste is late only if more entries follow its base than the owner keeps in memory.
        for (int count = 1; count <= 20; count++) {
            scenario.run
                    .context
                    .getSimulation()
                    .schedule(Duration.ofMillis(50L * count).toNanos(), () -> scenario.otherEditor.pasteText(1));
        }

        scenario.assertCurrentWithinTransferTime(length, bytesPerSecond);
        assertThat(scenario.countPath("lattice.sequencer.rebases")).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"300000, 25000", "60000, 4000"})
    void anotherUsersPasteArrivesInItsDownloadTime(int length, long bytesPerSecond) {
        var scenario = new Scenario(2);
        scenario.network.limitBandwidth(scenario.editor.getName(), bytesPerSecond, bytesPerSecond);

        scenario.otherEditor.pasteText(length);

        scenario.assertCurrentWithinTransferTime(length, bytesPerSecond);
    }

    @ParameterizedTest
    @ValueSource(longs = {25_000, 10_000})
    void largeDocumentOpensInItsDownloadTime(long bytesPerSecond) {
        var scenario = new Scenario(3);
        scenario.growDocument(1_000_000);
        scenario.network.limitBandwidth(scenario.editor.getName(), bytesPerSecond, bytesPerSecond);

        scenario.editor.reopenDocument();

        scenario.assertCurrentWithinTransferTime(1_000_000, bytesPerSecond);
    }

    /** A transfer takes 20 s, so one that started over would never finish. */
    @ParameterizedTest
    @ValueSource(strings = {"upload", "entry", "snapshot"})
    void transferContinuesAfterEachReset(String transfer) {
        var scenario = new Scenario(4);
        String host = scenario.editor.getName();
        if (transfer.equals("snapshot")) {
            scenario.growDocument(2_000_000);
        }
        scenario.network.limitBandwidth(host, 100_000, transfer.equals("upload") ? FAST_BYTES_PER_SECOND : 100_000);
        switch (transfer) {
            case "upload" -> scenario.editor.pasteText(1_900_000);
            case "entry" -> scenario.otherEditor.pasteText(1_900_000);
            default -> scenario.editor.reopenDocument();
        }
        long startNanos = scenario.run.context.getNanoTime();
        scenario.run.runFor(Duration.ofMillis(500));

        int resetCount = 0;
        for (; resetCount < 10 && scenario.editor.getOutstandingSinceNanos() <= startNanos; resetCount++) {
            scenario.run.runFor(Duration.ofSeconds(7));
            scenario.network.resetConnections(host, 1);
        }

        assertThat(resetCount).isBetween(3, 5);
        scenario.network.removeBandwidthLimit(host);
        scenario.run.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void typistLeavesVanishedGatewayWithinThreeSecondsAndIdleReaderWithinTen(long seed) {
        var scenario = new Scenario(seed);
        scenario.run.workload.stopRequests();
        scenario.run.workload.stopTyping();
        scenario.run.runFor(Duration.ofSeconds(10));
        List<Editor> editors = List.of(scenario.editor, scenario.otherEditor);
        String readerGateway = scenario.otherEditor.getGatewayName();
        editors.forEach(editor -> scenario.network.partitionHosts(editor.getName(), editor.getGatewayName()));

        scenario.editor.pasteText(1);

        scenario.waitUntilCurrent(Duration.ofSeconds(3));
        scenario.run.runFor(Duration.ofSeconds(7));
        assertThat(scenario.otherEditor.getGatewayName()).isNotIn(readerGateway, "");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void distantClientStaysOnItsGateway(long seed) {
        var scenario = new Scenario(seed);
        String gatewayName = scenario.editor.getGatewayName();

        scenario.network.impairHost(scenario.editor.getName(), Duration.ofMillis(400), 0);
        scenario.run.runFor(Duration.ofSeconds(60));

        assertThat(scenario.editor.getGatewayName()).isEqualTo(gatewayName);
        assertThat(scenario.countPath("lattice.gateway.resumes")).isZero();
    }

    private static final class Scenario {
        final ClusterRun run;
        final SimulatedNetwork network;
        final Editor editor;
        final Editor otherEditor;

        Scenario(long seed) {
            var context = new ScheduleContext(seed);
            run = new ClusterRun(context, ScheduleSettings.pickRealisticSettings(context.getRandom()));
            run.start();
            network = run.cluster.getNetwork();
            // The editors are listed by document, and each document has at least two.
            editor = run.workload.getEditors().get(0);
            otherEditor = run.workload.getEditors().get(1);
        }

        long countPath(String path) {
            return run.context.getPathCounts().getOrDefault(path, 0L);
        }

        /** Pastes random letters, as many as add {@code byteCount} to the compressed snapshot. */
        void growDocument(int byteCount) {
            var letters = new StringBuilder();
            new Random(1).ints(2L * byteCount, 'a', 'z' + 1).forEach(letters::appendCodePoint);
            ByteChunks sample = ByteChunks.wrap(letters.toString().getBytes(StandardCharsets.UTF_8));
            double lettersPerByte = (double) sample.size()
                    / ContentCompression.compressContent(sample).size();
            editor.pasteText(letters.substring(0, (int) (byteCount * lettersPerByte)));
            waitUntilCurrent(MARGIN);
        }

        void waitUntilCurrent(Duration timeout) {
            long startNanos = run.context.getNanoTime();
            run.runFor(Duration.ofMillis(100));
            run.waitUntil("the editor", timeout, () -> editor.getOutstandingSinceNanos() > startNanos);
        }

        void assertCurrentWithinTransferTime(long byteCount, long bytesPerSecond) {
            String gatewayName = editor.getGatewayName();
            Duration transferTime = Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond);
            long startNanos = run.context.getNanoTime();
            waitUntilCurrent(transferTime.plus(transferTime.dividedBy(10)).plus(MARGIN));
            assertThat(Duration.ofNanos(run.context.getNanoTime() - startNanos)).isGreaterThanOrEqualTo(transferTime);
            assertThat(countPath("client.connection-failure")).isZero();
            assertThat(gatewayName).isIn(editor.getGatewayName(), "");
            network.removeBandwidthLimit(editor.getName());
            run.finish();
        }
    }
}
