package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Model.OptionSpec;

class ConfigurationDocumentationTest {
    @Test
    void manualListsExactlyTheOptionsOfTheNodes() throws IOException {
        var commands = LatticeCommand.createCommandLine().getSubcommands();
        Set<String> actualOptions = Stream.of("coordinator", "sequencer", "gateway", "archiver")
                .flatMap(role -> Objects.requireNonNull(commands.get(role)).getCommandSpec().options().stream())
                .filter(option -> !option.usageHelp() && !option.versionHelp() && !option.hidden())
                .map(OptionSpec::longestName)
                .collect(Collectors.toSet());

        Set<String> documentedOptions =
                Files.readAllLines(Path.of("..", "docs", "operators", "configuration.md")).stream()
                        .filter(line -> line.startsWith("| `--"))
                        .flatMap(line -> Pattern.compile("--[a-z-]+")
                                .matcher(line.split("\\|", -1)[1])
                                .results())
                        .map(MatchResult::group)
                        .collect(Collectors.toSet());

        assertThat(documentedOptions).containsExactlyInAnyOrderElementsOf(actualOptions);
    }
}
