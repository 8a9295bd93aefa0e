package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The clients of one loop that only open documents: idle connections that come and go, and timed cold opens. */
final class Visitors {
    /** With this exponent, a tenth of the stored documents gets almost half of the opens. */
    private static final double POPULARITY_EXPONENT = 3;

    final GeneratorLoop loop;

    private final Workload workload;
    private final List<ActiveDocument> activeDocuments;
    private final Supplier<String> createUser;

    Visitors(GeneratorLoop loop, List<ActiveDocument> activeDocuments, Supplier<String> createUser) {
        this.loop = loop;
        this.workload = loop.plan.workload();
        this.activeDocuments = activeDocuments;
        this.createUser = createUser;
    }

    SimulatedClient createIdleClient() {
        double rank = Math.pow(loop.random.nextDouble(), POPULARITY_EXPONENT);
        return createClient(
                workload.stored().getDocumentId((int) (rank * workload.stored().documents())));
    }

    /** Replaces {@code client} by another after a random time, and so on until typing stops. */
    void scheduleReplacement(SimulatedClient client) {
        if (workload.idle().meanOpenSeconds() == 0) {
            return;
        }
        long scheduledNanos = Math.max(0, loop.getElapsedNanos())
                + (long) (loop.random.nextExponential() * workload.idle().meanOpenSeconds() * 1e9);
        loop.scheduleDuringTyping(scheduledNanos, () -> {
            loop.closeClient(client, false);
            boolean joinsTypists = !activeDocuments.isEmpty()
                    && loop.random.nextDouble() < workload.idle().activeShare();
            SimulatedClient successor = joinsTypists ? createActiveReader() : createIdleClient();
            successor.open(() -> {
                loop.recordDuration(Measurements.OPEN, scheduledNanos);
                scheduleReplacement(successor);
            });
        });
    }

    /** Schedules this generator's share of the cold opens. Each takes the next large document, from a seeded offset. */
    void scheduleColdOpens(int generatorIndex) {
        double opensPerSecond = workload.idle().coldOpensPerSecond();
        long firstIndex = new SplittableRandom(loop.plan.seed()).nextLong(Integer.MAX_VALUE);
        for (int index = generatorIndex;
                index < opensPerSecond * workload.computeStopSecond();
                index += loop.plan.generatorCount()) {
            long scheduledNanos = (long) (index / opensPerSecond * 1e9);
            String documentId = workload.stored()
                    .getLargeDocumentId(
                            Math.floorMod(firstIndex + index, workload.stored().largeDocuments()));
            loop.scheduleDuringTyping(scheduledNanos, () -> {
                var client = new SimulatedClient(loop, createUser.get(), documentId, List.of(), true);
                client.open(() -> {
                    loop.recordDuration(Measurements.COLD_OPEN, scheduledNanos);
                    loop.closeClient(client, false);
                });
            });
        }
    }

    private SimulatedClient createActiveReader() {
        ActiveDocument document = activeDocuments.get(loop.random.nextInt(activeDocuments.size()));
        return createClient(document.getShare().documentId())
                .timeDeliveries(document, document.getShare().group().name());
    }

    private SimulatedClient createClient(String documentId) {
        return new SimulatedClient(
                loop, createUser.get(), documentId, List.of(), loop.random.nextDouble() < workload.fullCopyShare());
    }
}
