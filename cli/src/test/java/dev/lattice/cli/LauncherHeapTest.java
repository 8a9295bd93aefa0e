package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the {@code lattice} script with options that make the JVM print its flags and exit. */
class LauncherHeapTest {
    @ParameterizedTest
    @CsvSource({
        // The memory limits of deploy/kubernetes.yaml.
        "gateway, -XX:MaxRAM=2g, 400, 820",
        "sequencer, -XX:MaxRAM=8g, 2048, 4096",
        "sequencer, -Xmx8g, 2048, 8192",
        "sequencer, -XX:MaxRAM=2g, 768, 1024",
        "bench generate, -Xmx1g, 768, 1024",
        "gateway, -XX:MaxRAM=500m, 32, 200",
        "sequencer, -XX:MaxRAM=4g -XX:MaxRAMPercentage=12.5, 384, 512",
        "sequencer, -Xmx256m, 192, 256",
        "gateway, -XX:MaxHeapSize=256m, 32, 256",
        "bench generate, -XX:MaxRAM=4g -Xmx512m, 64, 512"
    })
    void initialHeapNeverRaisesTheHeapLimit(
            String arguments,
            String javaOptions,
            long expectedInitialMebibytes,
            long expectedMaxMebibytes,
            @TempDir Path directory)
            throws Exception {
        var command = new ArrayList<>(List.of("bash", installLauncher(directory).toString()));
        command.addAll(List.of(arguments.split(" ")));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        // nproc reports this count, for which a generator gets conf/generator.jvm on any machine.
        builder.environment().put("OMP_NUM_THREADS", "2");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment()
                .put("LATTICE_JAVA_OPTS", javaOptions + " -XX:-AlwaysPreTouch -XX:+PrintFlagsFinal -version");

        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(parseMebibytes(output, "InitialHeapSize")).isEqualTo(expectedInitialMebibytes);
        assertThat(parseMebibytes(output, "MaxHeapSize")).isEqualTo(expectedMaxMebibytes);
    }

    @Test
    void startsWithoutAnAotCacheThatThisJdkCannotUse(@TempDir Path directory) throws Exception {
        var builder =
                new ProcessBuilder("bash", installLauncher(directory).toString(), "gateway").redirectErrorStream(true);
        Files.writeString(directory.resolve("lib/lattice.aot"), "From another JDK");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("LATTICE_JAVA_OPTS", "-XX:-AlwaysPreTouch -version");

        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains("Run lattice create-aot-cache again");
    }

    /** Copies the script out of the checkout, where it would start a build, beside an empty jar. */
    static Path installLauncher(Path directory) throws IOException {
        Path homeDirectory = Path.of(System.getProperty("lattice.home")).toAbsolutePath();
        Path configurationDirectory = Files.createDirectory(directory.resolve("conf"));
        try (var optionFiles = Files.newDirectoryStream(homeDirectory.resolve("conf"))) {
            for (Path optionFile : optionFiles) {
                Files.copy(optionFile, configurationDirectory.resolve(optionFile.getFileName()));
            }
        }
        Path jarFile = Files.createDirectory(directory.resolve("lib")).resolve("lattice.jar");
        new JarOutputStream(Files.newOutputStream(jarFile), new Manifest()).close();
        return Files.copy(homeDirectory.resolve("lattice"), directory.resolve("lattice"));
    }

    private static long parseMebibytes(String flags, String flagName) {
        Matcher matcher = Pattern.compile(" " + flagName + " += (\\d+)").matcher(flags);
        assertThat(matcher.find()).as("flagName=%s in %s", flagName, flags).isTrue();
        return Long.parseLong(matcher.group(1)) >> 20;
    }
}
