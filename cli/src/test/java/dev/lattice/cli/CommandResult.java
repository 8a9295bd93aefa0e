package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/** The exit code of a command, and what it wrote to both output streams. */
public record CommandResult(int exitCode, String output) {
    /** Runs {@code lattice ARGUMENTS} in this process. */
    public static CommandResult runCommand(String... arguments) {
        PrintStream standardOutput = System.out;
        PrintStream standardError = System.err;
        var output = new ByteArrayOutputStream();
        var capture = new PrintStream(output, true, StandardCharsets.UTF_8);
        System.setOut(capture);
        System.setErr(capture);
        try {
            int exitCode = LatticeCommand.createCommandLine().execute(arguments);
            return new CommandResult(exitCode, output.toString(StandardCharsets.UTF_8));
        } finally {
            System.setOut(standardOutput);
            System.setErr(standardError);
        }
    }

    public void assertSuccess(String expectedOutput) {
        assertThat(exitCode).as(output).isZero();
        assertThat(output).contains(expectedOutput);
    }

    public void assertFailure(String expectedOutput) {
        assertThat(exitCode).as(output).isEqualTo(1);
        assertThat(output).contains(expectedOutput);
    }
}
