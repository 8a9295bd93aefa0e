package dev.lattice.cli.local;

import dev.lattice.loadgen.workload.NetworkSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The sites, the TLS and the release of a cluster on this machine. */
public final class NetworkOptions {
    @Option(
            names = "--site-round-trip",
            paramLabel = "DURATION",
            description = "Deals the nodes over three sites with this round trip between them. Needs Linux.")
    private @Nullable Duration siteRoundTrip;

    @Option(
            names = "--client-round-trip",
            paramLabel = "DURATION",
            description = "The round trip between clients and each of three sites. Needs Linux.")
    private @Nullable Duration clientRoundTrip;

    @Option(names = "--tls", description = "Generates certificates, for TLS to clients and mutual TLS between nodes.")
    private @Nullable Boolean usesTls;

    @Option(
            names = "--server-release",
            paramLabel = "DIR",
            description = "Runs the nodes of the release that is built or unpacked there.")
    private @Nullable Path releaseDirectory;

    public boolean isAnyGiven() {
        return siteRoundTrip != null || clientRoundTrip != null || usesTls != null || releaseDirectory != null;
    }

    /** Returns {@code spec} with these options, and with {@code defaults} for those that are not given. */
    public LocalClusterSpec applyOptions(LocalClusterSpec spec, NetworkSpec defaults, int relayCount) {
        if (releaseDirectory != null && !Files.exists(releaseDirectory.resolve("lib/lattice.jar"))) {
            throw new IllegalArgumentException("--server-release=" + releaseDirectory + " has no lib/lattice.jar");
        }
        return spec.withNetwork(
                resolveNetwork(defaults),
                relayCount,
                releaseDirectory == null
                        ? spec.serverRelease()
                        : releaseDirectory.toAbsolutePath().toString());
    }

    public NetworkSpec resolveNetwork(NetworkSpec defaults) {
        return new NetworkSpec(
                convertToMillis(siteRoundTrip, defaults.siteRoundTripMillis()),
                convertToMillis(clientRoundTrip, defaults.clientRoundTripMillis()),
                Objects.requireNonNullElse(usesTls, defaults.tls()));
    }

    private static int convertToMillis(@Nullable Duration duration, int defaultMillis) {
        return duration == null ? defaultMillis : (int) Math.min(Integer.MAX_VALUE, duration.toMillis());
    }
}
