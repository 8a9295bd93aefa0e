package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrownMarkTest {
    @Test
    void followsEditsAfterItGrewAndEndedInOneRound() {
        var fixture = new MarkFixture("Pay 400250 to the Seller in May.\n");
        fixture.runRound(List.of(createMark(1, 1, 4, 10, List.of())), List.of());
        fixture.logEdit("alice", Delta.deleteAt(7, 3));
        var wordings = List.of(MarkFixture.createWording("alice", "Owe"), MarkFixture.createWording("bob", "Lend"));

        fixture.runRound(List.of(createMark(2, 2, 4, 21, List.of()), createMark(3, 2, 0, 24, wordings)), List.of());
        fixture.logEdit("carol", Delta.insertAt(18, "x"));

        assertThat(fixture.listConflicts("")).extracting(Conflict::id).containsExactly(3L);
    }

    private static StoredMark createMark(long id, long seq, int start, int end, List<Conflict.Wording> wordings) {
        return StoredMark.withoutText(new Conflict(id, seq, start, end, List.of("alice", "bob"), wordings));
    }
}
