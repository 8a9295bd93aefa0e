package dev.lattice.client;

import java.net.URI;
import java.util.List;

/**
 * Settings that any number of clients can share.
 *
 * @param gatewayUrls {@code http}, {@code https}, {@code ws} or {@code wss} base URLs
 * @param windowSize how many edits may be in flight, 1 to {@link #MAX_WINDOW_SIZE}
 * @param tracksPresence whether to follow other participants' selections, which costs time for each entry
 */
public record ClientSettings(List<URI> gatewayUrls, int windowSize, boolean tracksPresence) {
    public static final int MAX_WINDOW_SIZE = 8;

    private static final List<String> SCHEMES = List.of("http", "https", "ws", "wss");

    public ClientSettings {
        gatewayUrls = List.copyOf(gatewayUrls);
        if (gatewayUrls.isEmpty()) {
            throw new IllegalArgumentException("gatewayUrls must not be empty");
        }
        for (URI url : gatewayUrls) {
            if (url.getScheme() == null || !SCHEMES.contains(url.getScheme()) || url.getHost() == null) {
                throw new IllegalArgumentException("Gateway url=" + url + " needs a host and a scheme of " + SCHEMES);
            }
        }
        if (windowSize < 1 || windowSize > MAX_WINDOW_SIZE) {
            throw new IllegalArgumentException("windowSize=" + windowSize + " must be 1 to " + MAX_WINDOW_SIZE);
        }
    }

    /** Returns the defaults: the largest window, and no presence tracking. */
    public static ClientSettings forGateways(List<URI> gatewayUrls) {
        return new ClientSettings(gatewayUrls, MAX_WINDOW_SIZE, false);
    }

    public ClientSettings withWindowSize(int newWindowSize) {
        return new ClientSettings(gatewayUrls, newWindowSize, tracksPresence);
    }

    public ClientSettings withPresenceTracking() {
        return new ClientSettings(gatewayUrls, windowSize, true);
    }
}
