package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.cli.local.LocalNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringTest {
    private static final Path MONITORING_DIRECTORY = Path.of("..", "deploy", "monitoring");
    /** Every identifier with an underscore, except functions and Grafana variables. */
    private static final Pattern METRIC_NAME = Pattern.compile("\\b[a-z]+_[a-z_]+\\b(?![(\"|])");

    @Test
    void newClusterExportsDescribedMetricsForTheDashboardAndLogsNoError(@TempDir Path directory) throws Exception {
        List<String> expressions = new ArrayList<>(new ObjectMapper()
                .readTree(MONITORING_DIRECTORY.resolve("dashboard.json").toFile())
                .findValuesAsText("expr"));
        Files.readAllLines(MONITORING_DIRECTORY.resolve("alerts.yaml")).stream()
                .filter(line -> line.contains("expr:"))
                .forEach(expressions::add);
        List<String> expectedNames = expressions.stream()
                .flatMap(expression -> METRIC_NAME.matcher(expression).results())
                .map(MatchResult::group)
                .toList();
        assertThat(expectedNames).contains("lattice_log_disk_healthy", "jvm_memory_used_bytes");

        List<String> lines = new ArrayList<>();
        try (var cluster = new TestCluster(directory, 1, 4)) {
            // Refusals are counted by code, so that metric appears with the first one.
            assertThat(cluster.sendRequest("GET", "absent", "").status()).isEqualTo(404);
            for (LocalNode node : cluster.getCluster().getNodes()) {
                var request = HttpRequest.newBuilder(URI.create(node.monitoringUrl() + "/metrics"))
                        .build();
                HttpClient.newHttpClient()
                        .send(request, BodyHandlers.ofLines())
                        .body()
                        .forEach(lines::add);
                assertThat(Path.of(node.dataDir() + ".log"))
                        .content()
                        .contains("\"INFO\"")
                        .doesNotContain("\"ERROR\"");
            }
        }

        assertThat(lines).extracting(line -> line.split("[{ ]", 2)[0]).containsAll(expectedNames);
        assertThat(lines)
                .filteredOn(line -> line.startsWith("# HELP"))
                .isNotEmpty()
                .allMatch(line -> line.matches("# HELP \\S+ \\S.*"), "has a help text");
    }
}
