package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportedRecordsTest {
    private final ReportedRecords reported = new ReportedRecords();

    @Test
    void reportsEachVersionOnce() {
        assertThat(reported.takeNewer(Map.of("a", createRecord(0, 1), "b", createRecord(3, 1))))
                .containsOnlyKeys("a", "b");

        assertThat(reported.takeNewer(Map.of("a", createRecord(1, 1), "b", createRecord(3, 2))))
                .containsOnlyKeys("a");
    }

    @Test
    void reportsOnlyChangedRecordsAgainAfterRollback() {
        Versioned<byte[]> record = createRecord(3, 1);
        reported.takeNewer(Map.of("same", record, "older", record, "reused", record, "lost", record));
        var table = Map.of("same", createRecord(3, 1), "older", createRecord(2, 1), "reused", createRecord(3, 2));

        assertThat(reported.removeChanged(table)).containsExactlyInAnyOrder("older", "reused", "lost");
        assertThat(reported.takeNewer(table)).containsOnlyKeys("older", "reused");
    }

    private static Versioned<byte[]> createRecord(int version, int value) {
        return new Versioned<>(new byte[] {(byte) value}, version);
    }
}
