package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.runtime.netty.PortRange;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class EnvironmentDefaultsTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            admin status, COORDINATORS, --coordinators, c1:7000, true
            admin status --data-dir d, COORDINATORS, --coordinators, c1:7000, false
            admin status --data-dir d, CREDENTIALS, --credentials, production, false
            coordinator --data-dir d --address c1:7000, COORDINATORS, --coordinators, c1:7000, true
            cluster start, SEQUENCERS, --sequencers, s1:7100, false
            cluster start, SEQUENCERS, --sequencers, 5, true
            token --user u --document d --role admin, JWT_SECRET_FILE, --jwt-secret-file, production, true
            token --user u --document d --role admin --data-dir d, JWT_SECRET_FILE, --jwt-secret-file, production, false
            bench preload peak, URLS, --urls, https://production, true
            bench preload peak --data-dir d, URLS, --urls, https://production, false
            bench preload peak --urls https://production, JWT_ISSUER, --jwt-issuer, production, true
            """)
    void deploymentVariableAppliesUnlessCommandSelectsLocalCluster(
            String arguments, String variable, String optionName, String value, boolean isExpectedToApply) {
        List<CommandLine> commands = LatticeCommand.createCommandLine()
                .setDefaultValueProvider(new EnvironmentDefaults(Map.of("LATTICE_" + variable, value)))
                .parseArgs(arguments.split(" "))
                .asCommandLineList();

        Object actualValue = commands.get(commands.size() - 1)
                .getCommandSpec()
                .findOption(optionName)
                .getValue();

        assertThat(String.valueOf(actualValue).contains(value)).isEqualTo(isExpectedToApply);
    }

    @Test
    void localClusterWorksInShellThatIsSetUpForProduction(@TempDir Path directory) throws Exception {
        Path dataDirectory = directory.resolve("local");
        String missingPath = directory.resolve("missing").toString();
        try (PortRange ports = PortRange.reserveRange()) {
            String unusedAddress = "127.0.0.1:" + (ports.getBasePort() + 199);
            Map<String, String> environment = Map.of(
                    "LATTICE_COORDINATORS", unusedAddress,
                    "LATTICE_SEQUENCERS", unusedAddress,
                    "LATTICE_CREDENTIALS", missingPath,
                    "LATTICE_JWT_ISSUER", "production");
            runProcess(environment, "admin", "revoke", "alice", "--data-dir=" + missingPath)
                    .assertFailure("cluster.json does not exist");
            CommandResult.runCommand(
                            "admin", "revoke", "alice", "--data-dir=" + missingPath, "--coordinators=" + unusedAddress)
                    .assertFailure("give only one");
            try {
                runProcess(
                                environment,
                                "cluster",
                                "start",
                                "--detach",
                                "--gateways=1",
                                "--data-dir=" + dataDirectory,
                                "--base-port=" + ports.getBasePort())
                        .assertSuccess("Lattice is ready");
                runProcess(environment, "admin", "revoke", "alice", "--data-dir=" + dataDirectory)
                        .assertSuccess("Revoked the tokens");
            } finally {
                if (LocalCluster.exists(dataDirectory)) {
                    LocalCluster.open(dataDirectory).killAllNodes();
                }
            }
        }
    }

    private static CommandResult runProcess(Map<String, String> environment, String... arguments) throws Exception {
        var command = new ArrayList<>(JavaLauncher.createCommand(List.of("tool")));
        command.remove("tool");
        command.addAll(List.of(arguments));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new CommandResult(process.waitFor(), output);
    }
}
