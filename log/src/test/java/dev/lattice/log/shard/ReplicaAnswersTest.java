package dev.lattice.log.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.storage.Verification;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaAnswersTest {
    private static final ShardRecord RECORD =
            new ShardRecord(0, 2, "lagging", List.of("lagging", "copying", "current"), List.of(), 0);
    private static final LogPosition ACKNOWLEDGED = new LogPosition(1, 9);

    @Test
    void replicaThatDiscardedItsLogSupportsOnlyALogAtLeastAsHigh() {
        var answers = new ReplicaAnswers();
        answers.addAnswer("lagging", createVerifiedSummary(new LogPosition(1, 5), LogPosition.START));
        answers.addAnswer("copying", createVerifiedSummary(LogPosition.START, ACKNOWLEDGED));
        assertThat(answers.isSufficient(RECORD, LogPrefix.EMPTY)).isFalse();

        answers.removeAnswer("lagging");
        answers.addAnswer("current", createVerifiedSummary(ACKNOWLEDGED, LogPosition.START));
        assertThat(answers.isSufficient(RECORD, LogPrefix.EMPTY)).isTrue();
    }

    private static ReplicaSummary createVerifiedSummary(LogPosition last, LogPosition discarded) {
        return new ReplicaSummary(new ReplicaState(2, "lagging", Verification.VERIFIED, false, discarded), last, last);
    }
}
