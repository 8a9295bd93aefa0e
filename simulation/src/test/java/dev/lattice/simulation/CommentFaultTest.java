package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two sides comment on a document that others edit, under the overlapping faults of {@link RandomFaultSchedule}. */
class CommentFaultTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** The property {@code lattice.comment.seeds} selects a longer search. */
    @Test
    void noAcknowledgedChangeIsLostOrRepeated() {
        Set<String> reachedPaths = new TreeSet<>();
        for (long seed = 0; seed < Long.getLong("lattice.comment.seeds", 24); seed++) {
            var context = new ScheduleContext(seed);
            try {
                runSchedule(context);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
            reachedPaths.addAll(context.getPathCounts().keySet());
        }
        assertThat(reachedPaths)
                .contains(
                        "lattice.log.copies",
                        "log.move.finalized",
                        "log.suffix-truncated",
                        "fault.corrupt-store",
                        "fault.empty-disk",
                        "fault.total-power-loss");
    }

    private static void runSchedule(ScheduleContext context) {
        var run = new ClusterRun(context, ScheduleSettings.pickStressSettings(context.getRandom(), Deployment.DEFAULT));
        String documentId = Workload.getDocumentId(0);
        List<CommentUser> users = Stream.of("buyer", "seller")
                .map(side -> new CommentUser(run, documentId, side))
                .toList();

        RandomFaultSchedule.runSchedule(run);

        users.forEach(CommentUser::stop);
        run.waitUntil(
                "the last lists of comments", TIMEOUT, () -> users.stream().allMatch(CommentUser::hasFinished));
        assertThat(users.stream().mapToInt(CommentUser::getAcknowledgedCount).sum())
                .isPositive();
        run.waitUntil(
                "the comments on every replica",
                TIMEOUT,
                () -> run.cluster.getRecord(documentId).replicas().stream()
                        .map(nodeId ->
                                run.cluster.findSequencer(nodeId).orElseThrow().getStoredReplicas())
                        .allMatch(replicas -> users.stream().allMatch(user -> user.isStoredIn(replicas))));
    }
}
