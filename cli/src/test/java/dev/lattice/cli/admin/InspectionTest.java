package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.CommandResult;
import dev.lattice.cli.TestCluster;
import dev.lattice.cli.TestEditor;
import dev.lattice.cli.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator on call sees of a running cluster. */
class InspectionTest {
    private static final Pattern SLOW_EDIT =
            Pattern.compile("Z +(\\d+) +(\\d+) +(\\d+) +(\\d+) +(\\d+) +(\\d+) +gateway-1 +alice");

    @Test
    void showsStalledGatewayInSlowEditAndNamesItOnceItVanishes(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
            try (var editor =
                    new TestEditor(nodes.getGatewayUrls().subList(0, 1), cluster.createEditorToken("alice"), "deal")) {
                nodes.pauseNode("gateway-1");
                CompletableFuture<Void> resumption = CompletableFuture.runAsync(
                        () -> nodes.resumeNode("gateway-1"),
                        CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS));
                editor.prependText("a");
                resumption.get();
                // This edit carries the report of the previous one.
                editor.prependText("b");

                String output =
                        cluster.runAdmin("document", "deal", "--since", "10m").output();

                assertThat(output)
                        .containsPattern("Owner: sequencer-\\d")
                        .containsPattern("gateway-1 +editor +\\S+ +alice");
                List<MatchResult> slowEdits =
                        SLOW_EDIT.matcher(output).results().toList();
                assertThat(slowEdits).as(output).isNotEmpty();
                assertThat(Integer.parseInt(slowEdits.get(0).group(4)))
                        .as(output)
                        .isGreaterThan(200);
            }

            nodes.stopNode("gateway-2");
            nodes.killNode("gateway-1");
            CommandResult status = cluster.runAdmin("status");

            assertThat(status.output())
                    .contains("NOT HEALTHY", "Gateway gateway-1 has vanished")
                    .doesNotContain("gateway-2 has vanished");
            cluster.startNodes("gateway-1");
            assertThat(cluster.runAdmin("status").output()).doesNotContain("vanished");
        }
    }
}
