package dev.lattice.gateway.auth;

/**
 * What one user may do on one event loop of a gateway.
 *
 * @param editsPerSecond also limits HTTP requests. Each 4 KiB of an edit counts as one more, and two seconds' worth
 *     may arrive at once. Presence updates and pings each have a separate allowance at this rate
 */
public record UserLimits(int maxConnections, int editsPerSecond) {
    public static final UserLimits DEFAULT = new UserLimits(2_000, 5_000);

    public UserLimits {
        if (maxConnections < 1 || editsPerSecond < 1) {
            throw new IllegalArgumentException("maxConnections=%d and editsPerSecond=%d must be positive"
                    .formatted(maxConnections, editsPerSecond));
        }
    }
}
