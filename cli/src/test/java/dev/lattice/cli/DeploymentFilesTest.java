package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeploymentFilesTest {
    @Test
    void kubernetesRunsTheRulesOfTheShippedHaproxyConfiguration() throws IOException {
        assertThat(readRules("kubernetes.yaml")).containsSequence(readRules("haproxy.cfg"));
    }

    @Test
    void systemdGivesTheGatewayAnIdThatTheLoadBalancersList() throws IOException {
        String gatewayId = readRules("systemd/gateway.env").stream()
                .filter(line -> line.startsWith("LATTICE_ID="))
                .findFirst()
                .orElseThrow()
                .substring("LATTICE_ID=".length());

        assertThat(Path.of("../deploy/haproxy.cfg")).content().contains("server " + gatewayId + " ");
        assertThat(Path.of("../deploy/nginx.conf")).content().contains(gatewayId + " lattice_" + gatewayId);
    }

    /** Returns the lines of a file in deploy/, without comments and addresses. */
    private static List<String> readRules(String fileName) throws IOException {
        return Files.readAllLines(Path.of("../deploy", fileName)).stream()
                .map(String::strip)
                .filter(line -> !line.matches("|#.*|(server|bind) .*"))
                .toList();
    }
}
