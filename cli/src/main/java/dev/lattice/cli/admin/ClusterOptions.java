package dev.lattice.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.cli.EnvironmentDefaults;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Selects the cluster of an admin command. */
public final class ClusterOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--coordinators", paramLabel = "HOST:PORT,...", description = "Every coordinator of the cluster.")
    private @Nullable String coordinators;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The cluster's credentials, if its nodes use any.")
    private @Nullable Path credentialsDirectory;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "A local cluster's directory, instead of --coordinators.")
    private @Nullable Path dataDirectory;

    public Ensemble loadEnsemble() throws IOException {
        ClusterCredentials credentials =
                credentialsDirectory == null ? null : new ClusterCredentials(credentialsDirectory);
        Path manifestFile = (dataDirectory == null ? Path.of(".lattice") : dataDirectory).resolve("cluster.json");
        if (coordinators != null) {
            // On a production node LATTICE_DATA_DIR names that node's directory, which selects no cluster.
            if (EnvironmentDefaults.isGiven(command, "--data-dir")
                    || (dataDirectory != null && Files.exists(manifestFile))) {
                throw new IllegalArgumentException(
                        "--coordinators and --data-dir each select a cluster; give only one");
            }
            return Ensemble.parse(coordinators, credentials);
        }
        if (!Files.exists(manifestFile)) {
            throw new IllegalArgumentException(
                    manifestFile + " does not exist. Give --coordinators, or a local cluster's --data-dir.");
        }
        JsonNode manifest = new ObjectMapper().readTree(manifestFile.toFile());
        if (credentials == null && manifest.at("/spec/network/tls").asBoolean()) {
            credentials = new ClusterCredentials(manifestFile.resolveSibling(LocalCluster.CREDENTIALS_DIRECTORY));
        }
        return Ensemble.parse(manifest.path("coordinators").asText(), credentials);
    }
}
