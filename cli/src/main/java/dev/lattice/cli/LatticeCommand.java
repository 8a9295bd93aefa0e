package dev.lattice.cli;

import dev.lattice.cli.admin.AdminCommand;
import dev.lattice.cli.bench.BenchCommand;
import dev.lattice.cli.local.ClusterCommand;
import dev.lattice.cli.node.ArchiverCommand;
import dev.lattice.cli.node.CoordinatorCommand;
import dev.lattice.cli.node.GatewayCommand;
import dev.lattice.cli.node.SequencerCommand;
import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.cli.security.TokenCommand;
import dev.lattice.cli.warmup.CreateAotCacheCommand;
import java.io.PrintWriter;
import java.security.Security;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. */
@Command(
        name = "lattice",
        description = "A real-time collaborative document service.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            ClusterCommand.class,
            GatewayCommand.class,
            SequencerCommand.class,
            CoordinatorCommand.class,
            ArchiverCommand.class,
            TokenCommand.class,
            AdminCommand.class,
            BenchCommand.class,
            CredentialsCommand.class,
            CreateAotCacheCommand.class
        })
public final class LatticeCommand {
    private static final Logger LOGGER = LoggerFactory.getLogger(LatticeCommand.class);

    private LatticeCommand() {}

    public static void main(String[] arguments) {
        // A node that restarts under its name often has a new IP address. The JVM would keep the old one for 30 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        System.exit(createCommandLine().execute(arguments));
    }

    /** Creates the parser of every command. */
    public static CommandLine createCommandLine() {
        var commandLine = new CommandLine(new LatticeCommand());
        commandLine
                .getCommandSpec()
                .version("lattice " + LatticeCommand.class.getPackage().getImplementationVersion());
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, DurationParser::parseDuration)
                .setDefaultValueProvider(new EnvironmentDefaults(System.getenv()))
                .setExecutionStrategy(parseResult -> {
                    parseResult.originalArgs().forEach(argument -> requireDecoded(commandLine, argument));
                    return new CommandLine.RunLast().execute(parseResult);
                })
                .setExecutionExceptionHandler((exception, command, parseResult) -> {
                    LOGGER.debug("Command failed", exception);
                    boolean selfExplanatory =
                            exception instanceof IllegalArgumentException || exception instanceof IllegalStateException;
                    command.getErr().println("lattice: " + (selfExplanatory ? exception.getMessage() : exception));
                    printErrorCause(exception, command.getErr());
                    return 1;
                });
    }

    /** Prints the stack trace of an {@link Error} in a worker thread, as the JVM does for one in the main thread. */
    private static void printErrorCause(Exception exception, PrintWriter writer) {
        Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
                .filter(Error.class::isInstance)
                .findFirst()
                .ifPresent(error -> error.printStackTrace(writer));
    }

    /** The JVM replaces bytes that it cannot decode, and the command would then act on another name. */
    private static void requireDecoded(CommandLine commandLine, String argument) {
        if (argument.indexOf('\uFFFD') >= 0) {
            String message =
                    "argument=%s is not valid in the locale's encoding=%s. Set LC_ALL to a locale that matches it"
                            .formatted(argument, System.getProperty("native.encoding"));
            throw new CommandLine.ExecutionException(commandLine, message, new IllegalArgumentException(message));
        }
    }
}
