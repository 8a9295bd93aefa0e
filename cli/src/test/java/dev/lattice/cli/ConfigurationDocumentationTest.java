package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** {@code --help} is the reference of the options, and the operators' pages name only options that it lists. */
class ConfigurationDocumentationTest {
    private final List<OptionSpec> visibleOptions = listOptions(LatticeCommand.createCommandLine())
            .filter(option -> !option.hidden())
            .toList();

    @Test
    void helpDescribesEveryOption() {
        assertThat(visibleOptions)
                .isNotEmpty()
                .allSatisfy(option -> assertThat(String.join("", option.description()))
                        .as(option.longestName())
                        .isNotBlank());
    }

    @ParameterizedTest
    @ValueSource(strings = {"configuration.md", "runbook.md", "disaster-recovery.md"})
    void pageNamesOnlyExistingOptions(String fileName) throws IOException {
        List<String> documentedNames = Pattern.compile("--[a-z][a-z-]*")
                .matcher(Files.readString(Path.of("..", "docs", "operators", fileName)))
                .results()
                .map(MatchResult::group)
                .toList();

        assertThat(documentedNames)
                .isNotEmpty()
                .isSubsetOf(visibleOptions.stream().map(OptionSpec::longestName).toList());
    }

    private static Stream<OptionSpec> listOptions(CommandLine command) {
        return Stream.concat(
                command.getCommandSpec().options().stream(),
                command.getSubcommands().values().stream().flatMap(ConfigurationDocumentationTest::listOptions));
    }
}
