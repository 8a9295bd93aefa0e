package dev.lattice.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds the command line of a child process that runs this program, with the JVM options that the launcher uses. */
public final class JavaLauncher {
    private JavaLauncher() {}

    /** Returns the command for {@code lattice ARGUMENTS}. The first argument selects conf/NAME.jvm. */
    public static List<String> createCommand(List<String> arguments) {
        String homeDirectory = System.getProperty("lattice.home");
        if (homeDirectory == null) {
            throw new IllegalStateException(
                    "System property lattice.home is not set. Run this command through the lattice script.");
        }
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + Path.of(homeDirectory, "conf", arguments.get(0) + ".jvm"));
        if (System.getProperty("os.name").equals("Linux")
                && List.of("gateway", "sequencer").contains(arguments.get(0))) {
            command.add("@" + Path.of(homeDirectory, "conf", "linux.jvm"));
        }
        Arrays.stream(System.getenv().getOrDefault("LATTICE_JAVA_OPTS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "-Dlattice.home=" + homeDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                LatticeCommand.class.getName()));
        command.addAll(arguments);
        return command;
    }
}
