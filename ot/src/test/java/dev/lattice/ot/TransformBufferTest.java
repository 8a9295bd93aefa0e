package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void copiedEntriesAreIndependentOfTheirSource() {
        var tail = new TransformBuffer();
        tail.add(1, Delta.insertAt(0, "a"));
        tail.add(2, Delta.builder().insert("b").retain(1).insert("c").build());
        tail.add(3, Delta.insertAt(5, "d"));
        var bridge = new TransformBuffer();

        bridge.addEntriesAfter(tail, 1);

        assertThat(bridge.transformBothAfter(0, EDIT, false)).isEqualTo(Delta.insertAt(1, "e"));
        assertThat(bridge.transformAfter(2, Delta.insertAt(5, "f"), false)).isEqualTo(Delta.insertAt(5, "f"));
        assertThat(tail.transformAfter(2, Delta.insertAt(5, "f"), false)).isEqualTo(Delta.insertAt(6, "f"));
    }

    @Test
    void rejectsSeqThatDoesNotAscend() {
        var buffer = new TransformBuffer();
        buffer.add(5, EDIT);

        assertThatThrownBy(() -> buffer.add(5, EDIT)).hasMessage("Entry seq=5 must exceed lastSeq=5");
    }
}
