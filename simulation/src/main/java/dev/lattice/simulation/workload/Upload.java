package dev.lattice.simulation.workload;

import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One content in several staged parts. Gateways stage only large contents, but owners and replicas accept any size. */
final class Upload {
    private static final int MAX_PART_COUNT = 5;

    private final ScheduleContext context;
    private final RequestSender sender;
    private final DocumentHistory history;
    private final List<DocumentRequest> parts = new ArrayList<>();
    private final DocumentRequest completion;

    Upload(ScheduleContext context, RequestSender sender, DocumentHistory history, DocumentRequest.Create creation) {
        this.context = context;
        this.sender = sender;
        this.history = history;
        RandomGenerator random = context.getRandom();
        var staged = new StagedContent(random.nextLong() >>> 2, creation.content().length);
        int partBytes = (staged.byteCount() - 1) / random.nextInt(1, MAX_PART_COUNT + 1) + 1;
        for (int offset = 0; offset < staged.byteCount(); offset += partBytes) {
            byte[] bytes = ByteChunks.wrap(creation.content()).copyRange(offset, partBytes);
            parts.add(new DocumentRequest.StagePart(staged.uploadId(), parts.size(), bytes));
        }
        completion = new DocumentRequest.CreateFromParts(creation.user(), staged, creation.creationId());
    }

    /** Sends at least one part and no completion, like a gateway that crashes. */
    void abandonUpload() {
        context.countPath("upload.abandoned");
        sendParts(parts.subList(0, context.getRandom().nextInt(parts.size()) + 1), () -> {});
    }

    /** Sends every part, and the completion after {@code delay}. If the parts have expired, starts again without a delay. */
    void completeUpload(Duration delay, Runnable onAnswered) {
        sendParts(parts, () -> context.getSimulation().schedule(delay.toNanos(), () -> sendCompletion(onAnswered)));
    }

    private void sendCompletion(Runnable onAnswered) {
        sender.sendRequest(history, completion, response -> {
            if (RequestCheck.isExpiredUpload(history, response)) {
                context.countPath("upload.repeated");
                completeUpload(Duration.ZERO, onAnswered);
                return;
            }
            if (parts.size() > 1 && response instanceof DocumentResponse.Committed) {
                context.countPath("upload.several-parts");
            }
            onAnswered.run();
        });
    }

    /** Each part takes a random gateway, so they commit in any order. */
    private void sendParts(List<DocumentRequest> requests, Runnable onAnswered) {
        int[] unansweredCount = {requests.size()};
        for (DocumentRequest request : requests) {
            sender.sendRequest(history, request, response -> {
                if (--unansweredCount[0] == 0) {
                    onAnswered.run();
                }
            });
        }
    }
}
