package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentEncodingTest {
    @ParameterizedTest
    @ValueSource(strings = {"C", "POSIX", "xx_XX.UTF-8"})
    void launcherDecodesArgumentsAsUtf8WithoutUsableLocale(String locale, @TempDir Path directory) throws Exception {
        var builder = new ProcessBuilder(
                        "bash", LauncherHeapTest.installLauncher(directory).toString(), "token")
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", locale);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("LATTICE_JAVA_OPTS", "-XshowSettings:properties -version");

        byte[] output = builder.start().getInputStream().readAllBytes();

        assertThat(new String(output, StandardCharsets.UTF_8)).contains("sun.jnu.encoding = UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin revoke j\uFFFDrgen", "token --document a --role editor --user j\uFFFDrgen"})
    void refusesArgumentThatWasNotDecoded(String arguments) {
        CommandResult.runCommand(arguments.split(" ")).assertFailure("is not valid in the locale's encoding");
    }
}
