package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
    private static final int SEED_COUNT = 64;

    @Test
    void consumersMissNoChangeUnderFaults() throws InterruptedException, ExecutionException {
        var search = new SeedSearch(System.out);

        search.runSeeds(ScheduleResult.FIRST_BACKEND_SEED, SEED_COUNT, 2, SEED_COUNT);

        assertThat(search.getFailedSeeds())
                .as("seeds to replay with scripts/simulate.sh --seed")
                .isEmpty();
        assertThat(search.getReachedPaths())
                .contains(
                        "feed.change",
                        "feed.deletion",
                        "feed.checked",
                        "listing.checked",
                        "lattice.log.copies",
                        "log.move.finalized");
    }
}
