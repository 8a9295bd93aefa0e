package dev.lattice.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the command line of a child process that runs this program, with the JVM options that the launcher uses. */
public final class JavaLauncher {
    private JavaLauncher() {}

    /** Returns the command for {@code lattice ARGUMENTS}. The first argument selects conf/NAME.jvm. */
    public static List<String> createCommand(List<String> arguments) {
        return createCommand(arguments, List.of());
    }

    /** Like {@link #createCommand(List)}, and adds conf/NAME.jvm for each of {@code extraProfiles}. */
    public static List<String> createCommand(List<String> arguments, List<String> extraProfiles) {
        return createCommand(arguments, arguments.get(0), extraProfiles, null);
    }

    /**
     * Starts with conf/{@code mainProfile}.jvm, whatever the first argument is.
     *
     * @param releaseDirectory another release, whose program and profiles to use
     */
    public static List<String> createCommand(
            List<String> arguments, String mainProfile, List<String> extraProfiles, @Nullable String releaseDirectory) {
        String homeDirectory = releaseDirectory != null ? releaseDirectory : System.getProperty("lattice.home");
        if (homeDirectory == null) {
            throw new IllegalStateException(
                    "System property lattice.home is not set. Run this command through the lattice script.");
        }
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        var profiles = new ArrayList<>(List.of(mainProfile));
        if (System.getProperty("os.name").equals("Linux")
                && List.of("gateway", "sequencer").contains(arguments.get(0))) {
            profiles.add("linux");
        }
        profiles.addAll(extraProfiles);
        profiles.forEach(profile -> command.add("@" + Path.of(homeDirectory, "conf", profile + ".jvm")));
        Arrays.stream(System.getenv().getOrDefault("LATTICE_JAVA_OPTS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "-Dlattice.home=" + homeDirectory,
                "-cp",
                releaseDirectory != null
                        ? Path.of(releaseDirectory, "lib", "lattice.jar").toString()
                        : System.getProperty("java.class.path"),
                LatticeCommand.class.getName()));
        command.addAll(arguments);
        return command;
    }
}
