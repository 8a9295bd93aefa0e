package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SequencerSettingsTest {
    @Test
    void lengthensDefaultCommitTickForDocumentOnManyGateways() {
        assertThat(SequencerSettings.DEFAULT.getCommitTickNanos(8)).isEqualTo(10_000_000);
        assertThat(SequencerSettings.DEFAULT.getCommitTickNanos(9)).isEqualTo(15_000_000);
    }

    @Test
    void usesConfiguredCommitTickForAnyGatewayCount() {
        SequencerSettings settings = SequencerSettings.DEFAULT.withCommitTick(Duration.ofMillis(12));

        assertThat(settings.getCommitTickNanos(1)).isEqualTo(12_000_000);
        assertThat(settings.getCommitTickNanos(40)).isEqualTo(12_000_000);
    }
}
