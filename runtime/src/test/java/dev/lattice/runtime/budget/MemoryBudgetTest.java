package dev.lattice.runtime.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lattice.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long CAPACITY_BYTES = 1_000 << 20;

    private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES);

    @Test
    void givesOneUserHalfAndLeavesRoomForOthers() {
        assertThat(fillShare("heavy", 1 << 20)).hasSize(500);

        assertThat(getRefusalCode("heavy", 1 << 20)).isEqualTo(ErrorCode.RATE_LIMITED);
        assertThat(fillShare("other", 1 << 20)).hasSize(250);
        assertThat(getRefusalCode("third", 200 << 20)).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void convergesToEqualSharesAsJobsEnd() {
        List<String> users = List.of("first", "second", "third");
        List<ArrayDeque<Job>> jobs =
                users.stream().map(user -> fillShare(user, 1 << 20)).toList();

        for (int round = 0; round < 3_000; round++) {
            jobs.get(round % 3).remove().close();
            jobs.get(round % 3).addAll(fillShare(users.get(round % 3), 1 << 20));
        }

        assertThat(jobs).allSatisfy(held -> assertThat(held).hasSizeBetween(248, 252));
    }

    @Test
    void admitsOneJobOfAnySizeForEachOfTwoUsers() {
        Stream.of("first", "second")
                .forEach(user -> assertThat(fillShare(user, 2 * CAPACITY_BYTES)).hasSize(1));
    }

    @Test
    void boundsNumberOfEmptyJobs() {
        assertThat(fillShare("heavy", 0)).hasSize(8_192);
    }

    @Test
    void keepsSizeAfterRefusedResizeAndHoldsNothingAfterClose() {
        Job first = budget.startJob("user", 300 << 20);
        Job second = budget.startJob("user", 100 << 20);

        assertThat(catchThrowableOfType(BudgetException.class, () -> second.addBytes(101 << 20)))
                .isNotNull();
        assertThat(budget.getUsedBytes()).isEqualTo(400 << 20);

        first.close();
        second.close();
        second.resize(1 << 20);
        second.close();
        assertThat(budget.getUsedBytes()).isZero();
    }

    private ArrayDeque<Job> fillShare(String user, long jobBytes) {
        var jobs = new ArrayDeque<Job>();
        try {
            while (true) {
                jobs.add(budget.startJob(user, jobBytes));
            }
        } catch (BudgetException refusal) {
            return jobs;
        }
    }

    private ErrorCode getRefusalCode(String user, long byteCount) {
        return catchThrowableOfType(BudgetException.class, () -> budget.startJob(user, byteCount))
                .toFailure()
                .code();
    }
}
