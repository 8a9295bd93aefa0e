package dev.lattice.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LocalClusterSpecTest {
    @Test
    void limitsTheCompilerOnlyWithFewerCoresThanNodes() {
        var spec = new LocalClusterSpec(2, 3, 3, 20_000);

        assertThat(spec.listJvmProfiles(7)).containsExactly("shared-cores");
        assertThat(spec.listJvmProfiles(8)).isEmpty();
    }
}
