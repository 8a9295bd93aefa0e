package dev.lattice.loadgen;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Node.js script of this checkout that exchanges one JSON object per line, and exits when its stdin ends. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final int EXIT_TIMEOUT_SECONDS = 60;

    private final Process process;
    private final Writer input;
    private final Thread reader;

    /** A saturated process stops reading, which must not block the caller. */
    private final ExecutorService writer = Executors.newSingleThreadExecutor();

    /**
     * @param source the script's TypeScript file, relative to the checkout and without its extension
     * @param caFile PEM certificates that the process also trusts
     * @param handleReport is called on a thread of this process's own, and so is {@code handleExit}
     */
    public NodeProcess(
            String source,
            List<String> arguments,
            @Nullable Path caFile,
            Consumer<JsonNode> handleReport,
            Consumer<Integer> handleExit)
            throws IOException {
        Path script = getHomeDirectory().resolve("web/editor/target/bench/" + source + ".js");
        if (!Files.exists(script)) {
            throw new IllegalArgumentException(
                    "SDK clients, the browser and load balancers need a source checkout; there is no " + script);
        }
        var command = new ArrayList<>(List.of("node", "--expose-gc", script.toString()));
        command.addAll(arguments);
        var builder = new ProcessBuilder(command);
        if (caFile != null) {
            builder.environment().put("NODE_EXTRA_CA_CERTS", caFile.toString());
        }
        process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        input = process.outputWriter(StandardCharsets.UTF_8);
        reader = new Thread(() -> readReports(handleReport, handleExit), "node-" + process.pid());
        reader.start();
    }

    public static Path getHomeDirectory() {
        return Path.of(System.getProperty("lattice.home", "."));
    }

    /** Thread-safe. */
    public void sendCommand(Object command) {
        writer.execute(() -> {
            try {
                input.append(BenchJson.MAPPER.writeValueAsString(command))
                        .append('\n')
                        .flush();
            } catch (IOException exception) {
                LOGGER.debug("Process pid={} has exited, which its reader reports", process.pid(), exception);
            }
        });
    }

    /** Returns once the process has obeyed every command, and its reports are handled. Kills one that takes too long. */
    @Override
    public void close() {
        if (writer.isShutdown()) {
            return;
        }
        writer.execute(this::closeInput);
        writer.shutdown();
        try {
            if (!process.waitFor(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                process.toHandle().destroyForcibly();
            }
            reader.join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void closeInput() {
        try {
            input.close();
        } catch (IOException exception) {
            LOGGER.debug("Process pid={} exited before it had read every command", process.pid(), exception);
        }
    }

    private void readReports(Consumer<JsonNode> handleReport, Consumer<Integer> handleExit) {
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                handleReport.accept(BenchJson.MAPPER.readTree(line));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            handleExit.accept(process.onExit().join().exitValue());
        }
    }
}
