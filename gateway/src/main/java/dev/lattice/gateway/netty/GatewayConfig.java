package dev.lattice.gateway.netty;

import dev.lattice.gateway.GatewaySettings;
import dev.lattice.gateway.auth.TokenVerifier;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link GatewayServer}. {@link Builder} describes the optional ones. */
public record GatewayConfig(
        GatewaySettings settings,
        InetSocketAddress bindAddress,
        int eventLoopCount,
        @Nullable ClusterCredentials clusterCredentials,
        @Nullable TlsFiles tls,
        List<URI> gatewayUrls,
        List<String> allowedOrigins,
        List<URI> frameAncestors,
        @Nullable Supplier<String> metricsSupplier,
        Duration drainDuration,
        Duration exchangeTimeout) {

    /** PEM files; the key is in PKCS #8 form. */
    public record TlsFiles(Path certificateChain, Path privateKey) {}

    public GatewayConfig {
        if (eventLoopCount < 1) {
            throw new IllegalArgumentException("eventLoopCount=" + eventLoopCount + " must be positive");
        }
    }

    /** See {@link GatewaySettings} for the parameters. */
    public static Builder builder(
            String gatewayId,
            InetSocketAddress bindAddress,
            List<String> sequencerAddresses,
            TokenVerifier tokenVerifier,
            byte[] resumeSecret) {
        return new Builder(
                new GatewaySettings(
                        new GatewayIdentity(gatewayId),
                        sequencerAddresses,
                        tokenVerifier,
                        resumeSecret,
                        UserLimits.DEFAULT),
                bindAddress);
    }

    /** Collects the optional settings. */
    public static final class Builder {
        private GatewaySettings settings;
        private final InetSocketAddress bindAddress;
        private int eventLoopCount = 1;
        private @Nullable ClusterCredentials clusterCredentials;
        private @Nullable TlsFiles tls;
        private List<URI> gatewayUrls = List.of();
        private List<String> allowedOrigins = List.of();
        private List<URI> frameAncestors = List.of();
        private @Nullable Supplier<String> metricsSupplier;
        private Duration drainDuration = Duration.ofSeconds(3);
        private Duration exchangeTimeout = Duration.ofMinutes(2);

        private Builder(GatewaySettings settings, InetSocketAddress bindAddress) {
            this.settings = settings;
            this.bindAddress = bindAddress;
        }

        /** Each event loop has its own connections, caches and links. */
        public Builder eventLoopCount(int value) {
            eventLoopCount = value;
            return this;
        }

        /** Enables mutual TLS on the links to sequencers. */
        public Builder clusterCredentials(ClusterCredentials value) {
            clusterCredentials = value;
            return this;
        }

        /** Enables TLS for clients. */
        public Builder tls(Path certificateChain, Path privateKey) {
            tls = new TlsFiles(certificateChain, privateKey);
            return this;
        }

        /** The public URLs of all gateways. The editor that one of them serves may connect to each of them. */
        public Builder gatewayUrls(List<URI> value) {
            gatewayUrls = List.copyOf(value);
            return this;
        }

        /** Other origins whose pages may use the gateway, or {@code *} for all. */
        public Builder allowedOrigins(List<String> value) {
            allowedOrigins = List.copyOf(value);
            return this;
        }

        /** The origins whose pages may frame the editor. */
        public Builder frameAncestors(List<URI> value) {
            frameAncestors = List.copyOf(value);
            return this;
        }

        /** Serves the supplier's text at {@code /metrics} on the client port, without authentication. */
        public Builder metricsSupplier(Supplier<String> value) {
            metricsSupplier = value;
            return this;
        }

        /** Sets the cell, the URL to which the other gateways send clients, and the zone. Each may be empty. */
        public Builder route(String cell, String url, String zone) {
            settings = new GatewaySettings(
                    new GatewayIdentity(settings.identity().gatewayId(), cell, url, zone),
                    settings.sequencerAddresses(),
                    settings.tokenVerifier(),
                    settings.resumeSecret(),
                    settings.userLimits());
            return this;
        }

        public Builder userLimits(UserLimits value) {
            settings = new GatewaySettings(
                    settings.identity(),
                    settings.sequencerAddresses(),
                    settings.tokenVerifier(),
                    settings.resumeSecret(),
                    value);
            return this;
        }

        /** The longest time over which a stopping gateway spreads its MOVE messages. */
        public Builder drainDuration(Duration value) {
            drainDuration = value;
            return this;
        }

        /** How far a request's body and response may fall behind the slowest supported link. */
        Builder exchangeTimeout(Duration value) {
            exchangeTimeout = value;
            return this;
        }

        public GatewayConfig build() {
            return new GatewayConfig(
                    settings,
                    bindAddress,
                    eventLoopCount,
                    clusterCredentials,
                    tls,
                    gatewayUrls,
                    allowedOrigins,
                    frameAncestors,
                    metricsSupplier,
                    drainDuration,
                    exchangeTimeout);
        }
    }
}
