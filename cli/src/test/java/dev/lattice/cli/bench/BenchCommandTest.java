package dev.lattice.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.cli.LatticeCommand;
import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.cluster.ClusterControl;
import dev.lattice.loadgen.cluster.FaultInjector;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.loadgen.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the bench commands against real processes, without judging their speed. */
class BenchCommandTest {
    @TempDir
    private static Path directory;

    private static @Nullable TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, InterruptedException {
        cluster = new TestCluster(directory.resolve("cluster"));
        Files.writeString(directory.resolve("workload.json"), """
                {
                  "warmupSeconds": 0,
                  "durationSeconds": 3,
                  "fullCopyShare": 0.5,
                  "groups": [
                    {"name": "shared", "characters": 2000, "typists": 20, "slowReaders": 2},
                    {"name": "small", "documents": 3, "characters": 2000}
                  ],
                  "stored": {"documents": 10, "characters": 500, "largeDocuments": 3, "largeCharacters": 20000},
                  "idle": {"connections": 10, "meanOpenSeconds": 1, "activeShare": 0.5, "coldOpensPerSecond": 1}
                }
                """);
    }

    @AfterAll
    static void stopCluster() {
        Objects.requireNonNull(cluster).close();
    }

    @Test
    void checksPromisesAcrossGeneratorProcesses() throws IOException {
        Path reportFile = directory.resolve("report.json");

        int exitCode = runBench("--generators=2", "--threads=1", "--json=" + reportFile);

        JsonNode report = BenchJson.MAPPER.readTree(reportFile.toFile());
        assertThat(exitCode).as("%s", report.get("violations")).isZero();
        assertThat(report.at("/counts/connections").asInt()).isBetween(28, 38);
        assertThat(report.at("/counts/verified-copies").asInt()).isPositive();
        assertThat(report.at("/counts/verified-entries").asInt()).isPositive();
        assertThat(report.at("/classes/0/steadyState/count").asInt()).isPositive();
        assertThat(report.at("/classes/0/steadyState/missingCount").asInt()).isZero();
        assertThat(report.get("operations").findValuesAsText("name"))
                .contains("cold open", "shared save", "bare round trip to a gateway");
        assertThat(report.at("/counts/received-edit-messages").asInt()).isPositive();
        assertThat(report.at("/counts/sent-edit-messages").asInt()).isPositive();
        assertThat(report.get("leftOut").findValuesAsText("reason")).contains("slow readers");
    }

    @Test
    void documentCostExtendsHistoryWithoutGrowingDocument() throws IOException {
        int exitCode = LatticeCommand.createCommandLine()
                .execute(
                        "bench",
                        "document-cost",
                        "--data-dir=" + directory.resolve("cluster"),
                        "--document-id=cost",
                        "--characters=1000",
                        "--add-edits=1600");

        var stored = createApi().readContent("cost");
        assertThat(exitCode).isZero();
        assertThat(stored.seq()).isEqualTo(1 + 1000 + 1600);
        assertThat(stored.content().getLengthChange()).isBetween(900, 1100);
    }

    @Test
    void failsWhenFaultCannotBeInjected() throws IOException {
        Path reportFile = directory.resolve("failed.json");

        int exitCode = runBench(
                "--set=faults=[{\"action\":\"pause\",\"targets\":[\"no-such-node\"]}]", "--json=" + reportFile);

        assertThat(exitCode).isEqualTo(1);
        assertThat(BenchJson.MAPPER
                        .readTree(reportFile.toFile())
                        .at("/violations/workload/examples/0")
                        .asText())
                .contains("no-such-node");
    }

    @Test
    void reportsOwnerFaultThatDoesNotMoveOwnership() throws IOException, InterruptedException {
        LocalCluster localCluster = Objects.requireNonNull(cluster).getCluster();
        GatewayApi api = createApi();
        Workload workload = new WorkloadBuilder("hot-room")
                .setField("warmupSeconds", "0")
                .setField("faults", "[{\"downSeconds\": 1}]")
                .build();
        var plan = new RunPlan(workload, 1, "run", 1);
        api.createDocument(plan.getDocumentId(workload.groups().get(0), 0), 100);
        var violations = new Violations();

        new FaultInjector(
                        new IneffectiveControl(new LocalClusterControl(localCluster).listNodes()),
                        api,
                        new RunClock(System.currentTimeMillis()),
                        plan,
                        violations,
                        line -> {})
                .injectFaults();

        assertThat(violations.getFailures())
                .hasEntrySatisfying(
                        Check.WORKLOAD,
                        failures -> assertThat(failures.examples().get(0)).contains("did not move"));
    }

    /** Leaves every node running. */
    private record IneffectiveControl(List<Node> listNodes) implements ClusterControl {
        @Override
        public void startNode(String nodeId) {}

        @Override
        public void stopNode(String nodeId) {}

        @Override
        public void killNode(String nodeId) {}

        @Override
        public void pauseNode(String nodeId) {}

        @Override
        public void resumeNode(String nodeId) {}
    }

    private static GatewayApi createApi() throws IOException {
        LocalCluster localCluster = Objects.requireNonNull(cluster).getCluster();
        return new GatewayApi(CommandLine.populateCommand(new TargetOptions()).createTarget(localCluster));
    }

    private static int runBench(String... options) {
        var arguments = new ArrayList<>(List.of(
                "bench",
                directory.resolve("workload.json").toString(),
                "--data-dir=" + directory.resolve("cluster"),
                "--seed=1",
                "--ignore-timing"));
        arguments.addAll(List.of(options));
        return LatticeCommand.createCommandLine().execute(arguments.toArray(String[]::new));
    }
}
