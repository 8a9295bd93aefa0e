package dev.lattice.simulation.workload;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import java.time.Duration;
import java.util.List;

/** Freezes a document that others are editing, and later deletes it. Some users skip the freeze. */
record LifecycleUser(ScheduleContext context, RequestSender sender, DocumentHistory history) {
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(6);

    void start() {
        scheduleStep(context.getRandom().nextBoolean() ? () -> freezeDocument(true, false) : () -> deleteDocument(0));
    }

    private void freezeDocument(boolean refusesConflicts, boolean ignoresSuggestions) {
        String user = refusesConflicts ? DocumentHistory.STRICT_SIGNER : "signer";
        var request = new DocumentRequest.Freeze(
                user, history.getRevealedSeq(), refusesConflicts, "", List.of(), ignoresSuggestions);
        sender.sendRequest(history, request, response -> {
            boolean hasSuggestions = ignoresSuggestions || RequestCheck.hasCode(response, ErrorCode.OPEN_SUGGESTIONS);
            boolean staysStrict = refusesConflicts && !RequestCheck.hasCode(response, ErrorCode.OPEN_CONFLICTS);
            scheduleStep(
                    response instanceof DocumentResponse.Frozen frozen
                            ? () -> deleteDocument(frozen.seq())
                            : () -> freezeDocument(staysStrict, hasSuggestions));
        });
    }

    private void deleteDocument(long frozenSeq) {
        sender.sendRequest(history, new DocumentRequest.Delete("deleter", frozenSeq), response -> {});
    }

    private void scheduleStep(Runnable step) {
        context.getSimulation().schedule(context.pickDuration(MAX_IDLE_TIME, 3).toNanos(), step);
    }
}
