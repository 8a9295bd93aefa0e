package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.TokenProvider;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.check.EditId;
import dev.lattice.simulation.check.EditIntent;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SimulatedWebSockets;
import dev.lattice.store.ClientKey;
import dev.lattice.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The storms of the benchmark {@code reconnect-storm}: all clients land on a gateway that has never seen their documents. */
class ReconnectStormTest {
    private static final int DOCUMENT_COUNT = 100;
    private static final int CLIENTS_PER_DOCUMENT = 10;
    private static final int KEYSTROKES_PER_STORM = 10;

    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(
            context, ScheduleSettings.pickRealisticSettings(context.getRandom(), Deployment.DEFAULT, 3, 3));
    private final List<DocumentClient> clients = new ArrayList<>();
    private int keystrokeCount;

    @Test
    void clientsOfKilledAndStoppedGatewaysResumeWithoutSnapshotRead() {
        run.cluster.start();
        run.waitUntil("cluster creation", Duration.ofSeconds(60), run.cluster::isHealthy);
        List<GatewayHost> gateways = run.cluster.getGateways();
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            var creation = new DocumentRequest.Create("creator", DeltaCodec.encode(Delta.insertAt(0, "\n")), 1);
            gateways.get(0).sendRequest(getDocumentId(index), creation, response -> {});
        }
        run.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < DOCUMENT_COUNT * CLIENTS_PER_DOCUMENT; index++) {
            openClient(index, gateways.subList(0, 2));
        }
        waitUntilCurrent();
        typeKeystrokes();
        double snapshotReadCount = countSnapshotReads();
        double sentSnapshotCount = getCount("gateway.snapshots.sent");

        gateways.get(0).kill();
        typeKeystrokes();
        gateways.get(0).start();
        run.waitUntil("the gateway's restart", Duration.ofSeconds(10), gateways.get(0)::isReady);
        gateways.get(1).stop();
        typeKeystrokes();
        run.waitUntil(
                "the gateway's stop",
                Duration.ofSeconds(30),
                () -> !gateways.get(1).isRunning());
        typeKeystrokes();

        assertThat(getCount("gateway.resumes")).isGreaterThanOrEqualTo(2 * clients.size());
        assertThat(getCount("gateway.snapshots.sent")).isEqualTo(sentSnapshotCount);
        assertThat(countSnapshotReads()).isEqualTo(snapshotReadCount);
    }

    private void openClient(int index, List<GatewayHost> gateways) {
        var process = new SimulatedProcess(context.getSimulation(), getUser(index));
        var environment = new ClientEnvironment(
                process,
                new SimulatedWebSockets(run.cluster.getNetwork(), process),
                ClientSettings.forGateways(
                        gateways.stream().map(GatewayHost::getUrl).toList()));
        var client = new DocumentClient(
                environment,
                getDocumentId(index % DOCUMENT_COUNT),
                TokenProvider.fromConstant(getUser(index)),
                new FullCopy(),
                new DocumentListener() {});
        client.open("client", 0);
        clients.add(client);
    }

    /** The first client of each document types, while the others may be away. */
    private void typeKeystrokes() {
        for (int count = 0; count < KEYSTROKES_PER_STORM; count++) {
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                DocumentClient client = clients.get(index);
                long clientSeq = client.submit(Delta.insertAt(client.getLength() - 1, "x"));
                getHistory(index)
                        .recordSubmission(
                                new EditId(new ClientKey(getUser(index), "client"), clientSeq),
                                new EditIntent("x", "", ""),
                                context.getNanoTime());
            }
            keystrokeCount++;
            run.runFor(Duration.ofMillis(100));
        }
        waitUntilCurrent();
    }

    private void waitUntilCurrent() {
        run.waitUntil(
                "every copy",
                Duration.ofSeconds(10),
                () -> clients.stream()
                        .allMatch(client -> client.getSeq() > 0
                                && client.getPendingEditCount() == 0
                                && client.getLength() == 1 + keystrokeCount));
    }

    private DocumentHistory getHistory(int index) {
        return run.cluster.getCommitCheck().getHistory(getDocumentId(index));
    }

    private double countSnapshotReads() {
        return getCount("sequencer.snapshot.reads") + getCount("sequencer.conflict.snapshot.reads");
    }

    private double getCount(String name) {
        return context.getMetrics().get("lattice." + name).counter().count();
    }

    private static String getDocumentId(int index) {
        return "storm-" + index;
    }

    private static String getUser(int index) {
        return "user-" + index;
    }
}
