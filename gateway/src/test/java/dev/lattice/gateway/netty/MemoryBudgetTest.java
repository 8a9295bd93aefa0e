package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget(1 << 20);
    private final MemoryBudget.Reservation first = budget.new Reservation();
    private final MemoryBudget.Reservation second = budget.new Reservation();

    @Test
    void refusesSecondLargeMessageUntilFirstIsReleasedButNeverSmallOne() {
        first.resize(5 << 20);

        second.resize(1_000);
        assertThatThrownBy(() -> second.resize(100_000))
                .isInstanceOfSatisfying(
                        RefusalException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED));

        first.release();
        second.resize(5 << 20);
    }
}
