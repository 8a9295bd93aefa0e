package dev.lattice.loadgen.cost;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientException;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.LengthOnlyCopy;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.Rejection;
import dev.lattice.client.TokenProvider;
import dev.lattice.ot.Delta;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/**
 * A client that alternately inserts and deletes one character, as fast as its window allows. It runs one operation at a
 * time. An operation starts from any thread, and its future holds the last applied {@code seq}.
 */
final class ProbeClient implements DocumentListener {
    private final EventLoop loop;
    private final DocumentClient client;
    private CompletableFuture<Long> operation = new CompletableFuture<>();
    private long awaitedSeq = Long.MAX_VALUE;
    private long submittedClientSeq;
    private long finalClientSeq;
    private int caret;
    private boolean hasInserted;

    ProbeClient(ClientEnvironment environment, String documentId, String token) {
        loop = environment.loop();
        client = new DocumentClient(
                environment, documentId, TokenProvider.fromConstant(token), new LengthOnlyCopy(), this);
    }

    CompletableFuture<Long> open() {
        return startOperation(client::open);
    }

    CompletableFuture<Long> writeEdits(long editCount) {
        return startOperation(() -> {
            finalClientSeq = submittedClientSeq + editCount;
            fillWindow();
        });
    }

    void pauseReading() {
        loop.execute(() -> client.setReadingPaused(true));
    }

    CompletableFuture<Long> readThrough(long seq) {
        return startOperation(() -> {
            awaitedSeq = seq;
            client.setReadingPaused(false);
        });
    }

    /** Call it on the event loop. */
    void close() {
        client.close();
    }

    @Override
    public void onSnapshot(long seq, Delta content) {
        String text = content.getInsertedText();
        caret = text.lastIndexOf(' ', loop.getRandom().nextInt(text.length())) + 1;
        if (seq >= awaitedSeq) {
            operation.completeExceptionally(
                    new IllegalStateException("The catch-up ended in a snapshot at seq=" + seq));
        }
    }

    @Override
    public void onCurrent() {
        if (finalClientSeq == 0 && awaitedSeq == Long.MAX_VALUE) {
            operation.complete(client.getSeq());
        }
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        if (entry.isOwn()) {
            fillWindow();
        } else {
            caret = entry.getChange().transformPosition(caret, false);
        }
        if (entry.isOwn() ? entry.getClientSeq() == finalClientSeq : entry.getSeq() == awaitedSeq) {
            operation.complete(entry.getSeq());
        }
    }

    @Override
    public void onRejection(Rejection rejection) {
        operation.completeExceptionally(new IllegalStateException("An edit was rejected: " + rejection));
    }

    @Override
    public void onError(ClientException error) {
        operation.completeExceptionally(error);
    }

    private CompletableFuture<Long> startOperation(Runnable start) {
        var future = new CompletableFuture<Long>();
        loop.execute(() -> {
            operation = future;
            start.run();
        });
        return future;
    }

    private void fillWindow() {
        while (submittedClientSeq < finalClientSeq && client.getPendingEditCount() < ClientSettings.MAX_WINDOW_SIZE) {
            long clientSeq = client.submit(hasInserted ? Delta.deleteAt(caret, 1) : Delta.insertAt(caret, "x"));
            hasInserted = !hasInserted;
            if (clientSeq == submittedClientSeq) {
                // The edit was composed into an unsent one, so the client is holding edits back.
                return;
            }
            submittedClientSeq = clientSeq;
        }
    }
}
