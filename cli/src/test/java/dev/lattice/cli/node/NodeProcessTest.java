package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class NodeProcessTest {
    @Test
    void namesTheMonitoringPortIfItIsInUse() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var address = new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());

            assertThatThrownBy(() -> NodeProcess.bindMonitoringPort(address))
                    .hasMessageContaining("--monitoring-port=" + address.getPort());
        }
    }
}
