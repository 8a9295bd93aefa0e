package dev.lattice.runtime.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CostMeterTest {
    private final MemoryBudget budget = new MemoryBudget(1000);
    private final Job job = budget.startJob("alice", 0);

    @Test
    void chargesMemoryToTheBudgetAndRefusesMoreThanOneJobCountsAs() {
        var meter = new CostMeter(job);
        meter.addBytes(300);

        assertThatThrownBy(() -> meter.addBytes(1)).isInstanceOf(CostMeter.TooCostlyException.class);
        assertThat(budget.getUsedBytes()).isEqualTo(300);
        meter.releaseBytes(200);
        assertThat(budget.getUsedBytes()).isEqualTo(100);
    }

    @Test
    void refusesCostPastItsLimit() {
        var meter = new CostMeter(job, 10);
        meter.addCost(10);

        assertThatThrownBy(() -> meter.addCost(1)).hasMessage("cost=11 exceeds the limit of 10");
    }

    @Test
    void endsTheTaskOfACancelledJob() {
        job.cancel();

        assertThatThrownBy(() -> new CostMeter(job).addCost(1)).isInstanceOf(BudgetException.class);
    }
}
