package dev.lattice.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.cli.LatticeCommand;
import dev.lattice.loadgen.BenchJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs a short {@code lost-site} on real processes, without judging their speed. */
@EnabledOnOs(OS.LINUX)
class LostSiteTest {
    @Test
    void keepsPromisesAndRoundTripsThroughLostSite(@TempDir Path directory) throws IOException {
        Path reportFile = directory.resolve("report.json");

        int exitCode = LatticeCommand.createCommandLine()
                .execute(
                        "bench",
                        "lost-site",
                        "--set=groups=[{\"name\": \"room\", \"characters\": 2000, \"typists\": 9}]",
                        "--set=stored={}",
                        "--set=idle={}",
                        "--set=gateways=3",
                        "--set=sequencers=3",
                        "--set=cells=1",
                        "--set=fullCopyShare=1",
                        "--set=faults.0.atSecond=3",
                        "--set=faults.0.downSeconds=20",
                        "--warmup=2s",
                        "--duration=35s",
                        "--seed=1",
                        "--ignore-timing",
                        "--temporary-dir=" + directory,
                        "--json=" + reportFile);

        JsonNode report = BenchJson.MAPPER.readTree(reportFile.toFile());
        assertThat(exitCode).as("%s", report.get("violations")).isZero();
        // A commit needs a second site. The histogram rounds a minimum down by under 1%.
        assertThat(report.at("/sites/minLatencyMillis").asDouble()).isGreaterThan(0.99 * (80 + 15));
        JsonNode fault = report.at("/faults/0/fault");
        int endSecond = fault.get("endSecond").asInt();
        assertThat(IntStream.range(fault.get("startSecond").asInt() + 1, endSecond))
                .as("a second of the outage whose keystrokes reached every screen before the site returned")
                .anyMatch(second -> {
                    JsonNode latency = report.at("/classes/0/seconds/" + second);
                    return latency.get("count").asInt() > 0
                            && latency.get("maxMillis").asDouble() < 1000.0 * (endSecond - second - 1);
                });
        JsonNode phases = report.at("/sites/phases");
        assertThat(phases.findValues("ownerChangeCount")).anyMatch(count -> count.asInt() > 0);
        assertThat(phases.findValues("coordinatorWritesPerSecond")).anyMatch(rate -> rate.asDouble() > 0);
        assertThat(phases.findValues("siteTraffic"))
                .anyMatch(traffic -> traffic.get("packetsPerKeystroke").asDouble() > 0);
        assertThat(report.at("/server/usage/cpuSecondsByRole").fieldNames())
                .toIterable()
                .containsExactly("archiver", "coordinator", "gateway", "sequencer");
    }
}
