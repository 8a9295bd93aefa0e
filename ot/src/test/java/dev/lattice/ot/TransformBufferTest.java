package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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

    /** Entries and edits cluster around a few carets, so that blocks are passed, touched and just missed. */
    @Test
    void passingBlocksEqualsTransformingEntryByEntry() {
        for (int seed = 0; seed < 3000; seed++) {
            var random = new SplittableRandom(seed);
            var edits = new ArrayList<PendingEdit>();
            long ownSeq = 70;
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                ownSeq += 1 + random.nextInt(200);
                edits.add(new PendingEdit(ownSeq, createEditNear(random, 1000, 5000), random.nextBoolean()));
            }
            var log = new TransformBuffer();
            long baseSeq = random.nextInt(70);
            for (long seq = 1; seq <= baseSeq; seq++) {
                log.add(seq, EDIT);
            }
            log.removeThrough(random.nextLong(baseSeq + 1));
            var expected = new ArrayList<>(edits);
            for (long seq = baseSeq + 1; seq < ownSeq; seq++) {
                boolean isOwn = expected.get(0).seq() == seq;
                int nearIndex = Math.max(
                        8, expected.get(random.nextInt(expected.size())).delta().getStartIndex());
                Delta entry = isOwn
                        ? expected.remove(0).delta()
                        : random.nextInt(50) == 0
                                ? createEditNear(random, nearIndex, nearIndex + 4000)
                                : createEditNear(random, 8 + random.nextInt(3) * 3000, 3000 + random.nextInt(9000));
                log.add(seq, entry);
                for (int index = 0; !isOwn && index < expected.size(); index++) {
                    PendingEdit edit = expected.get(index);
                    expected.set(
                            index,
                            edit.withDelta(
                                    ComponentOperations.transform(entry, edit.delta(), !edit.continuation(), true)));
                    entry = ComponentOperations.transform(edit.delta(), entry, edit.continuation(), false);
                }
            }
            assertThat(log.transformEdits(edits, baseSeq, ownSeq - 1))
                    .as("seed=%d", seed)
                    .isEqualTo(expected);
        }
    }

    private static Delta createEditNear(SplittableRandom random, int... indexes) {
        Delta edit = Delta.EMPTY;
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            int index = indexes[random.nextInt(indexes.length)] + random.nextInt(-6, 7);
            int length = 1 + random.nextInt(4);
            edit = edit.compose(
                    switch (random.nextInt(5)) {
                        case 0 ->
                            Delta.builder()
                                    .retain(index)
                                    .retain(length, Attributes.of("bold", true))
                                    .build();
                        case 1, 2 -> Delta.deleteAt(index, length);
                        default -> Delta.insertAt(index, "x".repeat(length));
                    });
        }
        return edit;
    }

    @Test
    void rejectsSeqThatDoesNotAscend() {
        var buffer = new TransformBuffer();
        buffer.add(5, EDIT);

        assertThatThrownBy(() -> buffer.add(5, EDIT)).hasMessage("Entry seq=5 must exceed lastSeq=5");
    }
}
