package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway exits on its first OutOfMemoryError, so it answers the last request only if it had none. */
class SmallHeapTest {
    private static final int BODY_BYTES = 4 << 20;

    @Test
    void gatewayWith128MegabytesRefusesHostileBodies(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1)) {
            cluster.sendRequest("PUT", "deal", "{\"text\":\"kept\"}");
            Process gateway = restartGatewayWithSmallHeap(cluster.getCluster());
            try {
                String edit = "{\"clientId\":\"%s\",\"clientSeq\":1,\"baseSeq\":1,\"delta\":%s}";
                List<String> deltas = List.of(
                        "[".repeat(BODY_BYTES),
                        "{\"ops\":[{\"insert\":\"x\",\"attributes\":" + "{\"a\":".repeat(BODY_BYTES / 5),
                        "{\"ops\":[" + "{},".repeat(BODY_BYTES / 3) + "{}]}",
                        "{\"ops\":[" + "{\"retain\":1},{\"delete\":1},".repeat(BODY_BYTES / 26) + "{\"delete\":1}]}",
                        "{\"ops\":[{\"retain\":" + "9".repeat(BODY_BYTES) + "}]}",
                        "{\"" + "k".repeat(BODY_BYTES) + "\":1}",
                        "{\"ops\":[{\"insert\":\"" + "x".repeat(BODY_BYTES) + "\"}]}");
                for (int index = 0; index < deltas.size(); index++) {
                    assertThat(cluster.sendRequest(
                                            "POST", "deal/edits", edit.formatted("client-" + index, deltas.get(index)))
                                    .status())
                            .as("the status for the delta at index=%d", index)
                            .isIn(400, 413);
                }
                assertThat(sendOversizedHead(cluster)).startsWith("HTTP/1.1 413");
                assertThat(cluster.readText("deal")).isEqualTo("kept\n");
            } finally {
                gateway.destroyForcibly().waitFor();
            }
        }
    }

    private static String sendOversizedHead(TestCluster cluster) throws IOException {
        URI url = cluster.getCluster().getGatewayUrls().get(0);
        try (var socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write(("PUT /v1/documents/huge HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                                    + cluster.createEditorToken("ann") + "\r\nContent-Length: 2000000000\r\n\r\n")
                            .getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
        }
    }

    private static Process restartGatewayWithSmallHeap(LocalCluster cluster) throws Exception {
        int basePort = cluster.getSpec().basePort();
        LocalNode node = cluster.getNode("gateway-1");
        cluster.killNode(node.id());
        List<String> command = new ArrayList<>(JavaLauncher.createCommand(List.of(
                "gateway",
                "--port=" + basePort,
                "--monitoring-port=" + URI.create(node.monitoringUrl()).getPort(),
                "--sequencers=127.0.0.1:" + (basePort + 40),
                "--jwt-secret-file=" + cluster.getDataDirectory().resolve("jwt-secret"))));
        command.add(command.indexOf("-cp"), "-Xmx128m");
        Process gateway = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        cluster.getDataDirectory().resolve("small-gateway.log").toFile())
                .start();
        cluster.waitUntilReady(
                List.of(new LocalNode(node.id(), node.role(), gateway.pid(), node.dataDir(), node.monitoringUrl())));
        return gateway;
    }
}
