package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.simulation.fault.Fault;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedSearchTest {
    /** Covers each single fault twice, with three times as many schedules of random faults. */
    private static final int SEED_COUNT = 2 * 4 * Fault.listTimeBoundedFaults().size();

    @Test
    void fixedSeedsKeepEveryPromiseAndReachTheRarePaths() throws InterruptedException, ExecutionException {
        var search = new SeedSearch(System.out);

        search.runSeeds(0, SEED_COUNT, 2, SEED_COUNT);

        assertThat(search.getFailedSeeds())
                .as("seeds to replay with scripts/simulate.sh --seed")
                .isEmpty();
        assertThat(search.getReachedPaths())
                .containsAll(Stream.of(Fault.values())
                        .map(fault -> "fault." + fault.getName())
                        .toList())
                .contains(
                        "check.conflicts",
                        "check.contiguity",
                        "client.download.part",
                        "client.edit.composed",
                        "client.edit.continuation",
                        "client.edit.pipelined",
                        "client.rejection",
                        "cluster.converted",
                        "cluster.level-raised",
                        "fault.coordinator-rollback",
                        "fault.forced-recovery",
                        "fault.rollback-and-restart",
                        "fault.rollback-and-resume",
                        "lattice.gateway.entries.fetched",
                        "lattice.gateway.moves",
                        "lattice.gateway.redirects",
                        "lattice.gateway.resumes",
                        "lattice.log.copies",
                        "lattice.log.handovers",
                        "lattice.sequencer.rebases",
                        "lattice.sequencer.refusals.base_too_old",
                        "lattice.sequencer.refusals.client_seq_gap",
                        "lattice.sequencer.refusals.missing_bridge",
                        "lattice.sequencer.storage.read.failures",
                        "lattice.sequencer.upload.expiries",
                        "log.delegate.commit-stored",
                        "log.delegate.fenced-by-owner",
                        "log.delegate.fenced-by-takeover",
                        "log.deposed-owner.append",
                        "log.deposed-owner.read",
                        "log.journal.compacted",
                        "log.journal.damage-detected",
                        "log.move.finalized",
                        "log.replica.unverified-to-verified",
                        "log.replica.verified-to-stale",
                        "log.rollback-exit",
                        "log.suffix-truncated",
                        "request.CreateFromParts",
                        "request.Delete",
                        "request.Freeze",
                        "sequencer.degraded",
                        "upload.abandoned",
                        "upload.repeated",
                        "upload.several-parts");
    }

    /** Their schedules change with the product, so these do not guard the bugs that they found. journal/simulation.md names what does. */
    @ParameterizedTest
    @ValueSource(ints = {50_527_793, 50_546_594, 20_286_381, 20_338_910})
    void seedThatOnceFailedPasses(int seed) throws InterruptedException, ExecutionException {
        var search = new SeedSearch(System.out);
        search.runSeeds(seed, 1, 1, 1);
        assertThat(search.getFailedSeeds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 5, 48, 68})
    void seedDeterminesTheWholeSchedule(long seed) {
        ScheduleResult result = ScheduleResult.runSeed(seed);

        assertThat(ScheduleResult.runSeed(seed)).isEqualTo(result);
        assertThat(ScheduleResult.runSeed(seed + 1).fingerprint()).isNotEqualTo(result.fingerprint());
    }
}
