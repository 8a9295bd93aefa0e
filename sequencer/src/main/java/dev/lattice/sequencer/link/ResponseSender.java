package dev.lattice.sequencer.link;

import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.RequestFrame;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.budget.Job;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the answers of one request link while it is writable, and then closes their jobs. Large answers go out in turn, one
 * part per turn of the event loop, so that neither loop copies megabytes at once and other answers pass between the parts.
 */
final class ResponseSender {
    /** The answers to a gateway that has stopped reading hold memory that other gateways' requests need. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Answer(long requestId, DocumentResponse response, Job job) {}

    private record Transfer(long requestId, DocumentResponse.Divisible response, Job job, int sentBytes) {}

    private final Link link;
    private final EventLoop loop;
    private final Runnable onStall;
    private final ArrayDeque<Answer> answers = new ArrayDeque<>(1);
    private final ArrayDeque<Transfer> transfers = new ArrayDeque<>(1);
    private EventLoop.@Nullable Timer stallTimer;
    private boolean turnScheduled;

    ResponseSender(Link link, EventLoop loop, Runnable onStall) {
        this.link = link;
        this.loop = loop;
        this.onStall = onStall;
    }

    void sendResponse(RequestFrame frame, DocumentResponse response, Job job) {
        if (response instanceof DocumentResponse.Divisible divisible
                && divisible.chunks().size() > DocumentResponse.MAX_UNSPLIT_BYTES) {
            transfers.add(new Transfer(frame.requestId(), divisible, job, 0));
        } else {
            answers.add(new Answer(frame.requestId(), response, job));
        }
        sendWaitingAnswers();
    }

    void handleWritable() {
        cancelStallTimer();
        sendWaitingAnswers();
    }

    void discardAnswers() {
        cancelStallTimer();
        answers.forEach(answer -> answer.job().close());
        answers.clear();
        transfers.forEach(transfer -> transfer.job().close());
        transfers.clear();
    }

    /** Stops the transfer of {@code requestId}, if there is one. */
    void cancelTransfer(long requestId) {
        transfers.stream()
                .filter(transfer -> transfer.requestId() == requestId)
                .forEach(transfer -> transfer.job().close());
        transfers.removeIf(transfer -> transfer.job().isCancelled());
    }

    private void sendWaitingAnswers() {
        while (!answers.isEmpty() && link.isWritable()) {
            Answer answer = answers.remove();
            sendFrame(answer.requestId(), answer.response());
            answer.job().close();
        }
        if (answers.isEmpty() && transfers.isEmpty()) {
            return;
        }
        if (!link.isWritable()) {
            stallTimer = stallTimer == null ? loop.schedule(STALL_TIMEOUT_NANOS, onStall) : stallTimer;
        } else if (!turnScheduled) {
            turnScheduled = true;
            loop.schedule(EventLoop.YIELD_NANOS, this::sendNextPart);
        }
    }

    private void sendNextPart() {
        turnScheduled = false;
        Transfer transfer = transfers.poll();
        if (transfer == null) {
            return;
        }
        ByteChunks chunks = transfer.response().chunks();
        byte[] part = chunks.copyRange(transfer.sentBytes(), StagedContent.PART_BYTES);
        int sentBytes = transfer.sentBytes() + part.length;
        if (sentBytes < chunks.size()) {
            sendFrame(transfer.requestId(), new DocumentResponse.ContentPart(part, chunks.size()));
            transfers.add(new Transfer(transfer.requestId(), transfer.response(), transfer.job(), sentBytes));
        } else {
            sendFrame(transfer.requestId(), transfer.response().withChunks(ByteChunks.wrap(part)));
            transfer.job().close();
        }
        sendWaitingAnswers();
    }

    private void cancelStallTimer() {
        if (stallTimer != null) {
            stallTimer.cancel();
            stallTimer = null;
        }
    }

    private void sendFrame(long requestId, DocumentResponse response) {
        link.send(writer -> response.writeTo(writer.writeVarint(requestId)));
    }
}
