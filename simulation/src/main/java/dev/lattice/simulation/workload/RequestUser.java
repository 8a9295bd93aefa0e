package dev.lattice.simulation.workload;

import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.check.EditId;
import dev.lattice.store.ClientKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A user of the HTTP API, who sends one request at a time: reads, edits on old versions, and repeats of old edits. */
final class RequestUser {
    private static final Duration MAX_IDLE_TIME = Duration.ofMillis(800);

    private final ScheduleContext context;
    private final RandomGenerator random;
    private final RequestSender sender;
    private final EditGenerator generator;
    private final DocumentHistory history;
    private final String user;
    private final List<DocumentRequest> answeredEdits = new ArrayList<>();
    private int clientNumber;
    private long lastClientSeq;
    private long lastOwnSeq = 1;

    RequestUser(
            ScheduleContext context,
            RequestSender sender,
            EditGenerator generator,
            DocumentHistory history,
            String user) {
        this.context = context;
        this.random = context.getRandom();
        this.sender = sender;
        this.generator = generator;
        this.history = history;
        this.user = user;
    }

    /** Creates the document, perhaps in a race with another user, then runs {@code onCreated} and continues. */
    void start(Runnable onCreated) {
        Runnable onAnswered = () -> {
            onCreated.run();
            scheduleRequest();
        };
        if (random.nextInt(4) == 0) {
            new Upload(context, sender, history, generator.createCreation(user)).abandonUpload();
        }
        DocumentRequest.Create creation = generator.createCreation(user);
        if (random.nextBoolean()) {
            sender.sendRequest(history, creation, response -> onAnswered.run());
        } else {
            new Upload(context, sender, history, creation).completeUpload(Duration.ZERO, onAnswered);
        }
    }

    private void scheduleRequest() {
        context.getSimulation().schedule(random.nextLong(MAX_IDLE_TIME.toNanos()), this::sendNextRequest);
    }

    private void sendNextRequest() {
        long revealedSeq = Math.max(1, history.getRevealedSeq());
        switch (random.nextInt(answeredEdits.isEmpty() ? 7 : 8)) {
            case 0, 1 -> sendRequest(new DocumentRequest.ReadContent(0));
            case 2 -> sendRequest(new DocumentRequest.ReadContent(random.nextLong(revealedSeq) + 1));
            case 3 -> sendRequest(new DocumentRequest.ReadEntries(random.nextLong(revealedSeq), random.nextInt(1, 40)));
            case 4 -> sendRequest(new DocumentRequest.ReadEntries(revealedSeq - random.nextInt(2), 10));
            case 5 -> submitEdit(revealedSeq);
            case 6 -> submitEdit(random.nextLong(lastOwnSeq, revealedSeq + 1));
            default -> sendRequest(context.pickElement(answeredEdits));
        }
    }

    private void sendRequest(DocumentRequest request) {
        sender.sendRequest(history, request, response -> scheduleRequest());
    }

    private void submitEdit(long baseSeq) {
        EditGenerator.GeneratedEdit edit = random.nextInt(20) == 0
                ? generator.createInvalidEdit()
                : generator.createEdit(history, history.getContent(baseSeq));
        var client = new ClientKey(user, "client-" + clientNumber);
        // After the cluster recovers, up to one RETRY_TIMEOUT passes before this user retransmits.
        long startNanos = context.getNanoTime() + RequestSender.RETRY_TIMEOUT.toNanos();
        history.recordSubmission(new EditId(client, ++lastClientSeq), edit.intent(), startNanos);
        var request = new DocumentRequest.SubmitEdit(
                user, client.clientId(), lastClientSeq, baseSeq, DeltaCodec.encode(edit.delta()));
        sender.sendRequest(history, request, response -> {
            if (response instanceof DocumentResponse.Committed committed) {
                lastOwnSeq = committed.seq();
            } else {
                clientNumber++;
                lastClientSeq = 0;
            }
            answeredEdits.add(request);
            scheduleRequest();
        });
    }
}
