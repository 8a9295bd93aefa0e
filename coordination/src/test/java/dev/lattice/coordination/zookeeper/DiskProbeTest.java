package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
    private long nowNanos;
    private DiskProbe.SyncedWrite write = () -> {};
    private final DiskProbe probe = new DiskProbe(() -> write.writeAndSync(), () -> nowNanos);

    @Test
    void reportsStallWhileSyncBlocksAndUntilOneIsFast() {
        List<Boolean> states = new ArrayList<>();
        write = () -> {
            for (int step = 0; step < 2; step++) {
                nowNanos += TimeUnit.SECONDS.toNanos(4);
                states.add(probe.isFailing());
            }
        };
        probe.probeDisk();
        states.add(probe.isFailing());
        write = () -> {};
        probe.probeDisk();
        nowNanos += TimeUnit.SECONDS.toNanos(60);
        states.add(probe.isFailing());

        assertThat(states).containsExactly(false, true, true, false);
    }

    @Test
    void reportsFailedWrite() {
        write = () -> {
            throw new IOException("Input/output error");
        };

        probe.probeDisk();

        assertThat(probe.isFailing()).isTrue();
    }
}
