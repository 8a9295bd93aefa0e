package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.cluster.ShardTask;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.cluster.TransferSettings;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** What a command prints when one of its worker threads fails. */
class FailureOutputTest {
    @Test
    void printsStackTraceOfError() {
        assertThat(runFailingTask(FailureOutputTest::throwOutOfMemoryError))
                .startsWith("lattice: java.lang.OutOfMemoryError: Java heap space")
                .contains("FailureOutputTest.throwOutOfMemoryError(");
    }

    @Test
    void printsOnlyMessageOfExpectedFailure() {
        assertThat(runFailingTask(shard -> {
                    throw new IllegalStateException("The shard has no owner");
                }))
                .isEqualTo("lattice: The shard has no owner\n");
    }

    private static Boolean throwOutOfMemoryError(int shard) {
        throw new OutOfMemoryError("Java heap space in shard=" + shard);
    }

    /** Returns the error output of a command that runs {@code task} for one shard. */
    private static String runFailingTask(ShardTask<Boolean> task) {
        var runner = new ShardTaskRunner(new TransferSettings(1, 1, Duration.ofSeconds(1), false));
        Callable<Integer> command =
                () -> runner.processShards("Testing", 1, task).size();
        var output = new StringWriter();
        CommandLine commandLine = LatticeCommand.createCommandLine()
                .addSubcommand("fail", CommandSpec.wrapWithoutInspection(command))
                .setErr(new PrintWriter(output));

        assertThat(commandLine.execute("fail")).isEqualTo(1);

        return output.toString();
    }
}
