package dev.lattice.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.Revocation;
import org.junit.jupiter.api.Test;

class FutureTokensTest {
    private static final long SKEW_MILLIS = 45_000;

    private final FutureTokens tokens = new FutureTokens();

    @Test
    void repeatedBucketSparesLaterTokens() {
        var requested = new Revocation("dan", "*", 2_000);
        recordNewToken(1_000);
        Revocation extension = tokens.extendRevocation(requested, 2_000).orElseThrow();
        var otherExtension = new Revocation("dan", "*", 46_501);
        assertThat(extension.issuedBeforeMillis()).isEqualTo(46_001);
        assertThat(tokens.extendRevocation(otherExtension, 2_100)).isEmpty();
        recordNewToken(5_000);

        assertThat(tokens.extendRevocation(requested, 60_000)).isEmpty();
        assertThat(tokens.extendRevocation(extension, 60_000)).isEmpty();
        assertThat(tokens.extendRevocation(otherExtension, 60_000)).isEmpty();
    }

    private void recordNewToken(long nowMillis) {
        tokens.recordToken(
                new Grant("dan", "Dan", "*", Role.EDITOR, false, Long.MAX_VALUE, nowMillis + SKEW_MILLIS, 0),
                nowMillis);
    }
}
