package dev.lattice.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EditTimerTest {
    private static final long HEAD_SEQ = 1_000;

    private final EditTimer timer = new EditTimer();

    @BeforeEach
    void activateDocument() {
        commitEdit("other", 1);
    }

    @Test
    void matchesEntryByClientIdAndClientSeq() {
        submitEdit(7, 2, 1, HEAD_SEQ);

        assertThat(commitEdit("other", 2)).isEqualTo(EditTimer.NONE);
        assertThat(commitEdit("author", 1)).isEqualTo(EditTimer.NONE);
        assertThat(commitEdit("author", 2)).isEqualTo(MILLISECONDS.toNanos(7));
    }

    @Test
    void timesOneEditPerSecond() {
        int timedCount = 0;
        for (int clientSeq = 0; clientSeq < 300; clientSeq++) {
            submitEdit(10L * clientSeq, clientSeq, 1, HEAD_SEQ);
            timedCount += commitEdit("author", clientSeq) == EditTimer.NONE ? 0 : 1;
        }
        assertThat(timedCount).isEqualTo(3);
    }

    @Test
    void skipsPasteAndTheEditBehindIt() {
        submitEdit(0, 1, 100_000, HEAD_SEQ);
        submitEdit(10, 2, 1, HEAD_SEQ);

        assertThat(List.of(commitEdit("author", 1), commitEdit("author", 2))).containsOnly(EditTimer.NONE);
    }

    @Test
    void skipsLateEdit() {
        submitEdit(0, 1, 1, 1);

        assertThat(commitEdit("author", 1)).isEqualTo(EditTimer.NONE);
    }

    @Test
    void skipsEditThatActivatesDocumentOnNewOwner() {
        timer.reset();
        submitEdit(0, 1, 1, HEAD_SEQ);

        assertThat(commitEdit("author", 1)).isEqualTo(EditTimer.NONE);
    }

    @Test
    void replacesEditThatIsNeverAnswered() {
        submitEdit(0, 1, 1, HEAD_SEQ);
        submitEdit(10_000, 2, 1, HEAD_SEQ);

        assertThat(commitEdit("author", 2)).isEqualTo(MILLISECONDS.toNanos(10_000));
    }

    private void submitEdit(long nowMillis, long clientSeq, int deltaBytes, long baseSeq) {
        timer.recordSubmit(
                MILLISECONDS.toNanos(nowMillis),
                "author",
                new ClientMessage.Submit(clientSeq, baseSeq, 1, new byte[deltaBytes]),
                HEAD_SEQ);
    }

    private long commitEdit(String clientId, long clientSeq) {
        return timer.finishTiming(List.of(new Entry("üser", clientId, clientSeq, 0, new byte[1]).toBytes()));
    }
}
