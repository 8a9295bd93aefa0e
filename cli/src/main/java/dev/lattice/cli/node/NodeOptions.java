package dev.lattice.cli.node;

import dev.lattice.runtime.netty.ClusterCredentials;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every role. */
final class NodeOptions {
    @Option(
            names = "--bind",
            paramLabel = "HOST",
            defaultValue = "127.0.0.1",
            description = "The address to listen on. Any but loopback needs --credentials.")
    String bindHost;

    @Option(
            names = "--monitoring-port",
            paramLabel = "PORT",
            defaultValue = "9090",
            description = "The internal port of /healthz, /readyz and /metrics.")
    int monitoringPort;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The output of `lattice credentials`, for mutual TLS between nodes.")
    @Nullable
    Path credentialsDirectory;

    /** Returns the credentials, which only a node on loopback may lack. */
    @Nullable
    ClusterCredentials loadCredentials() throws UnknownHostException {
        if (credentialsDirectory == null && !InetAddress.getByName(bindHost).isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "--bind " + bindHost
                            + " is not a loopback address, so --credentials is required. Generate them once with `lattice credentials DIRECTORY`.");
        }
        return credentialsDirectory == null ? null : new ClusterCredentials(credentialsDirectory);
    }
}
