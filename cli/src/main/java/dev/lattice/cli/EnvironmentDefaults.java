package dev.lattice.cli;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Gives each option {@code --some-name} the value of {@code LATTICE_SOME_NAME} as its default. A command for a local cluster
 * ignores the {@link #DEPLOYMENT_VARIABLES}, so that an operator's shell never redirects it to production.
 */
public record EnvironmentDefaults(Map<String, String> environment) implements IDefaultValueProvider {
    /** The addresses, credentials and identity provider of a deployed cluster. */
    public static final Set<String> DEPLOYMENT_VARIABLES = Set.of(
            "LATTICE_ADVERTISE",
            "LATTICE_CA_FILE",
            "LATTICE_COORDINATORS",
            "LATTICE_CREDENTIALS",
            "LATTICE_JWKS_URL",
            "LATTICE_JWT_AUDIENCE",
            "LATTICE_JWT_ISSUER",
            "LATTICE_JWT_SECRET_FILE",
            "LATTICE_SEQUENCERS",
            "LATTICE_TLS_CERTIFICATE",
            "LATTICE_TLS_KEY",
            "LATTICE_URLS");

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String name =
                "LATTICE_" + option.longestName().substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
        String value = environment.get(name);
        if (value == null || !DEPLOYMENT_VARIABLES.contains(name)) {
            return value;
        }
        // For "cluster start", --coordinators and --sequencers are node counts, which no deployment's variable holds.
        boolean isNodeCount = option.type() == Integer.class && value.matches("[0-9]+");
        return isNodeCount || !selectsLocalCluster(option.command()) ? value : null;
    }

    /** Returns whether {@code optionName} is on the command line, as opposed to having a default. */
    public static boolean isGiven(CommandSpec command, String optionName) {
        OptionSpec option = command.findOption(optionName);
        return option != null && !option.originalStringValues().isEmpty();
    }

    private boolean selectsLocalCluster(CommandSpec command) {
        return switch (getTopLevelName(command)) {
            case "cluster" -> true;
            case "admin", "token" -> isGiven(command, "--data-dir");
            case "bench" ->
                !isGiven(command, "--urls")
                        && (isGiven(command, "--data-dir") || !environment.containsKey("LATTICE_URLS"));
            default -> false;
        };
    }

    private static String getTopLevelName(CommandSpec command) {
        CommandSpec parent = command.parent();
        return parent == null || parent.parent() == null ? command.name() : getTopLevelName(parent);
    }
}
