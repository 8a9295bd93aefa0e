package dev.lattice.gateway;

import dev.lattice.gateway.auth.Secrets;
import dev.lattice.gateway.auth.TokenVerifier;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.protocol.link.GatewayIdentity;
import java.util.List;

/**
 * The settings of a {@link GatewayCore}.
 *
 * @param sequencerAddresses {@code host:port} of some sequencers; the gateway learns the others from them
 * @param resumeSecret signs resume tokens, and must be the same on every gateway
 */
public record GatewaySettings(
        GatewayIdentity identity,
        List<String> sequencerAddresses,
        TokenVerifier tokenVerifier,
        byte[] resumeSecret,
        UserLimits userLimits) {
    public GatewaySettings {
        if (sequencerAddresses.isEmpty()) {
            throw new IllegalArgumentException("sequencerAddresses must not be empty");
        }
        sequencerAddresses = List.copyOf(sequencerAddresses);
        resumeSecret = Secrets.requireStrongSecret("resume secret", resumeSecret);
    }
}
