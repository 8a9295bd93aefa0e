package dev.lattice.sequencer.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.Job;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request takes its turn on one shared resource, whose queue keystrokes would wait in too, and then a round trip. */
class ImportQueueTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess loop = new SimulatedProcess(simulation, "sequencer");
    private boolean isStoreLagging;
    private final ImportQueue queue = new ImportQueue(loop, () -> isStoreLagging, () -> true);
    private long serviceNanos = TimeUnit.MILLISECONDS.toNanos(5);
    private long roundTripNanos;
    private double slowCommitShare;
    private long busyUntilNanos;
    private long maxQueueingNanos;
    private int committedCount;

    @ParameterizedTest
    @CsvSource({"5000, 2", "5000, 30", "1000, 2", "1000, 30"})
    void keepsSharedQueueShortAndResourceBusy(int serviceMicros, int roundTripMillis) {
        serviceNanos = TimeUnit.MICROSECONDS.toNanos(serviceMicros);
        roundTripNanos = TimeUnit.MILLISECONDS.toNanos(roundTripMillis);
        startImporters(200);

        simulation.runFor(Duration.ofSeconds(60));

        assertThat(maxQueueingNanos).isLessThan(2 * ImportQueue.TARGET_DELAY_NANOS);
        assertThat(committedCount * serviceNanos).isGreaterThan(TimeUnit.SECONDS.toNanos(54));
    }

    @Test
    void keepsItsRateAcrossSitesDespiteOccasionalSlowCommits() {
        serviceNanos = TimeUnit.MICROSECONDS.toNanos(500);
        roundTripNanos = TimeUnit.MILLISECONDS.toNanos(70);
        slowCommitShare = 0.1;
        startImporters(200);

        simulation.runFor(Duration.ofSeconds(60));

        assertThat(committedCount / 60).isGreaterThan(1000);
        assertThat(maxQueueingNanos).isLessThan(2 * ImportQueue.TARGET_DELAY_NANOS);
    }

    @Test
    void otherUserPassesBacklogOfImporter() {
        startImporters(200);
        simulation.runFor(Duration.ofSeconds(2));
        List<DocumentResponse> responses = new ArrayList<>();

        addRequest("alice", responses::add);
        simulation.runFor(Duration.ofMillis(60));

        assertThat(responses).containsExactly(new DocumentResponse.Committed(1));
    }

    @Test
    void laggingStoreSlowsRequestsAndRefusesThoseThatWaitTooLong() {
        isStoreLagging = true;
        List<DocumentResponse> responses = new ArrayList<>();

        for (int count = 0; count < 300; count++) {
            addRequest("importer", responses::add);
        }
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(committedCount).isBetween(50, 101);
        assertThat(responses)
                .filteredOn(response ->
                        response instanceof DocumentResponse.Failure failure && failure.code() == ErrorCode.OVERLOADED)
                .hasSize(300 - committedCount);
    }

    @Test
    void servesUsersEquallyAlthoughTheirRequestsExpire() {
        isStoreLagging = true;
        var commitCounts = new int[400];
        for (int index = 0; index < commitCounts.length; index++) {
            repeatRequests(commitCounts, index);
        }

        simulation.runFor(Duration.ofSeconds(90));

        assertThat(IntStream.of(commitCounts).min().orElseThrow()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void requestsThatNeverCommitDoNotBlockOthers() {
        for (int count = 0; count < 4; count++) {
            queue.addRequest(new Responder(Job.createUnmetered("importer"), response -> {}), respond -> {});
        }

        addRequest("importer", response -> {});
        simulation.runFor(Duration.ofMillis(600));

        assertThat(committedCount).isOne();
    }

    @Test
    void answersCancelledRequestWithoutRunningIt() {
        var job = Job.createUnmetered("importer");
        job.cancel();
        List<DocumentResponse> responses = new ArrayList<>();

        queue.addRequest(new Responder(job, responses::add), this::handleRequest);

        assertThat(responses).singleElement().isInstanceOf(DocumentResponse.Failure.class);
    }

    private void repeatRequests(int[] commitCounts, int userIndex) {
        addRequest("user-" + userIndex, response -> {
            commitCounts[userIndex] += response instanceof DocumentResponse.Committed ? 1 : 0;
            loop.schedule(
                    TimeUnit.MILLISECONDS.toNanos(loop.getRandom().nextInt(50, 250)),
                    () -> repeatRequests(commitCounts, userIndex));
        });
    }

    private void startImporters(int count) {
        for (int index = 0; index < count; index++) {
            addRequest("importer", response -> loop.execute(() -> startImporters(1)));
        }
    }

    private void addRequest(String user, Consumer<DocumentResponse> onResponse) {
        queue.addRequest(new Responder(Job.createUnmetered(user), onResponse), this::handleRequest);
    }

    private void handleRequest(Responder respond) {
        long nowNanos = loop.getNanoTime();
        maxQueueingNanos = Math.max(maxQueueingNanos, busyUntilNanos - nowNanos);
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + serviceNanos;
        long stallNanos = loop.getRandom().nextDouble() < slowCommitShare ? TimeUnit.MILLISECONDS.toNanos(50) : 0;
        loop.schedule(busyUntilNanos - nowNanos + roundTripNanos + stallNanos, () -> {
            committedCount++;
            respond.accept(new DocumentResponse.Committed(1));
        });
    }
}
