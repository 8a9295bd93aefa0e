package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReportedRecordsTest {
    private final ReportedRecords reported = new ReportedRecords();
    private final List<String> resetKeys = new ArrayList<>();

    @Test
    void reportsEachVersionOnce() {
        assertThat(takeChanged(1, Map.of("a", createRecord(0, 1), "b", createRecord(3, 1))))
                .containsOnlyKeys("a", "b");

        assertThat(takeChanged(1, Map.of("a", createRecord(1, 1), "b", createRecord(3, 2))))
                .containsOnlyKeys("a");
    }

    @Test
    void reportsOnlyChangedRecordsAgainAfterRollback() {
        Versioned<byte[]> record = createRecord(3, 1);
        takeChanged(1, Map.of("same", record, "older", record, "reused", record, "lost", record));
        var table = Map.of("same", createRecord(3, 1), "older", createRecord(2, 1), "reused", createRecord(3, 2));

        assertThat(reported.removeAbsent(2, table.keySet())).containsExactly("lost");
        assertThat(takeChanged(2, table)).containsOnlyKeys("older", "reused");
        assertThat(resetKeys).containsExactlyInAnyOrder("older", "reused");
    }

    @Test
    void ignoresReadsThatEndLate() {
        takeChanged(2, Map.of("a", createRecord(3, 1)));

        assertThat(takeChanged(1, Map.of("a", createRecord(9, 2)))).isEmpty();
        assertThat(takeChanged(2, Map.of("a", createRecord(2, 3)))).isEmpty();
        assertThat(reported.removeAbsent(2, Set.of())).isEmpty();
    }

    private Map<String, Versioned<byte[]>> takeChanged(int sessionNumber, Map<String, Versioned<byte[]>> records) {
        return reported.takeChanged(sessionNumber, records, resetKeys::add);
    }

    private static Versioned<byte[]> createRecord(int version, int value) {
        return new Versioned<>(new byte[] {(byte) value}, version);
    }
}
