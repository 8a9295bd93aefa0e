package dev.lattice.simulation.workload;

import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import java.time.Duration;

/** Freezes a document that others are editing, and later deletes it. Some users skip the freeze. */
record LifecycleUser(ScheduleContext context, RequestSender sender, DocumentHistory history) {
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(6);

    void start() {
        scheduleStep(context.getRandom().nextBoolean() ? this::freezeDocument : this::deleteDocument);
    }

    private void freezeDocument() {
        sender.sendRequest(
                history,
                new DocumentRequest.Freeze("signer", history.getRevealedSeq()),
                response -> scheduleStep(
                        response instanceof DocumentResponse.Frozen ? this::deleteDocument : this::freezeDocument));
    }

    private void deleteDocument() {
        sender.sendRequest(history, new DocumentRequest.Delete(), response -> {});
    }

    private void scheduleStep(Runnable step) {
        context.getSimulation().schedule(context.pickDuration(MAX_IDLE_TIME, 3).toNanos(), step);
    }
}
