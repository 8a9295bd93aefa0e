package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransformBufferTest {
    private static final Delta EDIT = Delta.insertAt(0, "e");

    @Test
    void keepsEntriesAcrossRemovalAndGrowth() {
        var buffer = new TransformBuffer();
        for (long seq = 1; seq <= 1000; seq++) {
            buffer.add(seq, Delta.insertAt(0, "x"));
            buffer.removeThrough(seq - 10);
        }

        assertThat(buffer.size()).isEqualTo(10);
        assertThat(buffer.transformAfter(993, EDIT, false)).isEqualTo(Delta.insertAt(7, "e"));
    }

    @Test
    void ownEntryRemovesItsEditAndTransformsNothing() {
        var log = new TransformBuffer();
        log.add(2, Delta.insertAt(0, "a"));
        log.add(3, Delta.insertAt(6, "first"));
        log.add(4, Delta.builder().insert("b").retain(20).insert("c").build());
        var edits = List.of(
                new PendingEdit(3, Delta.insertAt(5, "first"), false),
                new PendingEdit(5, Delta.insertAt(10, "second"), true));

        assertThat(log.transformEdits(edits, 1, 4))
                .containsExactly(new PendingEdit(5, Delta.insertAt(12, "second"), true));
    }

    @Test
    void allocationDoesNotGrowWithLag() {
        var log = new TransformBuffer();
        Delta composed =
                Delta.builder().retain(10).insert("a").retain(900_000).delete(1).build();
        for (long seq = 1; seq <= 16_000; seq++) {
            log.add(seq, seq % 10 == 0 ? composed : Delta.insertAt(20, "x"));
        }
        var edits = List.of(
                new PendingEdit(
                        20_000,
                        Delta.builder()
                                .retain(500)
                                .insert("b")
                                .retain(70_000)
                                .insert("c")
                                .build(),
                        false),
                new PendingEdit(20_001, Delta.deleteAt(500, 1), false));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        log.transformEdits(edits, 15_990, 16_000);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        List<PendingEdit> transformed = log.transformEdits(edits, 0, 16_000);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16_000);
        assertThat(transformed.get(1).delta()).isEqualTo(Delta.deleteAt(16_500, 1));
    }

    @Test
    void rejectsSeqThatDoesNotAscend() {
        var buffer = new TransformBuffer();
        buffer.add(5, EDIT);

        assertThatThrownBy(() -> buffer.add(5, EDIT)).hasMessage("Entry seq=5 must exceed lastSeq=5");
    }
}
