package dev.lattice.client.netty;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientException;
import dev.lattice.client.ClientStatus;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.Presence;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.Rejection;
import dev.lattice.client.TokenProvider;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open document. Every method may be called from any thread. */
public final class SharedDocument implements AutoCloseable {
    public static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(SharedDocument.class);

    private record PendingSave(long clientSeq, CompletableFuture<Long> seqFuture) {}

    private final EventLoop loop;
    private final FullCopy copy = new FullCopy();
    private final DocumentClient client;
    private final DocumentListener listener;
    private final Consumer<SharedDocument> onClose;
    private final CompletableFuture<SharedDocument> openFuture = new CompletableFuture<>();
    private final ArrayDeque<PendingSave> pendingSaves = new ArrayDeque<>();
    private volatile EventLoop.@Nullable Timer openTimer;
    private volatile @Nullable URI gatewayUrl;
    private String lastConnectionFailure = "none";
    private @Nullable ClientException error;
    private boolean closed;

    private volatile Document content = copy.getDocument();
    private volatile ClientStatus status = ClientStatus.OFFLINE;
    private volatile long seq;

    SharedDocument(
            ClientEnvironment environment,
            String documentId,
            TokenProvider tokenProvider,
            DocumentListener listener,
            Consumer<SharedDocument> onClose) {
        this.loop = environment.loop();
        this.listener = listener;
        this.onClose = onClose;
        this.client = new DocumentClient(environment, documentId, tokenProvider, copy, new EventForwarder());
    }

    /**
     * Computes an edit from the current content and applies it, with no remote edit in between.
     *
     * @return the edit's {@code seq}, once it is saved; it fails with {@link InvalidDeltaException} for an invalid
     *     edit, and with {@link ClientException} after a rejection, a permanent error or {@link #close}
     */
    public CompletableFuture<Long> edit(Function<Document, Delta> computeEdit) {
        return runOnLoop(seqFuture -> {
            long clientSeq = client.submit(computeEdit.apply(copy.getDocument()));
            pendingSaves.add(new PendingSave(clientSeq, seqFuture));
            publishState();
        });
    }

    /** Returns a future that completes once the edits that are now pending are saved, and fails if one is not. */
    public CompletableFuture<Long> waitUntilSaved() {
        return runOnLoop(seqFuture -> {
            PendingSave last = pendingSaves.peekLast();
            if (last == null) {
                seqFuture.complete(seq);
            } else {
                pendingSaves.add(new PendingSave(last.clientSeq(), seqFuture));
            }
        });
    }

    /** Computes a result from the presence on the I/O thread, the only one on which it may be used. */
    public <T> CompletableFuture<T> accessPresence(Function<Presence, T> action) {
        return runOnLoop(future -> future.complete(action.apply(client.getPresence())));
    }

    /** Returns a snapshot of the local copy, with pending edits. It stays readable after an error. */
    public Document getContent() {
        return content.createSnapshot();
    }

    public String getText() {
        return content.getText();
    }

    /** Returns the last applied entry. */
    public long getSeq() {
        return seq;
    }

    public ClientStatus getStatus() {
        return status;
    }

    /** Returns the gateway of the open connection, or null. */
    public @Nullable URI getGatewayUrl() {
        return gatewayUrl;
    }

    /** Disconnects without waiting for pending edits. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            loop.execute(() -> {
                client.close();
                failFutures(createClosedException());
                onClose.accept(this);
            });
        }
    }

    CompletableFuture<SharedDocument> open() {
        loop.execute(() -> {
            client.open();
            restartOpenTimer();
            // The caller may complete the future on any thread, and nobody else could close the document then.
            openFuture.whenComplete((document, failure) -> {
                Objects.requireNonNull(openTimer).cancel();
                if (failure != null) {
                    close();
                }
            });
        });
        return openFuture;
    }

    private void restartOpenTimer() {
        if (openTimer != null) {
            openTimer.cancel();
        }
        openTimer = loop.schedule(
                OPEN_TIMEOUT.toNanos(),
                () -> openFuture.completeExceptionally(new ClientException(
                        ErrorCode.UNAVAILABLE.getWireName(),
                        "Not open after " + OPEN_TIMEOUT.toSeconds() + " s without progress; last failure: "
                                + lastConnectionFailure)));
    }

    /** Synchronized with {@link #close}, so that a task is never queued on a loop that has ended. */
    private synchronized <T> CompletableFuture<T> runOnLoop(Consumer<CompletableFuture<T>> task) {
        if (closed) {
            return CompletableFuture.failedFuture(createClosedException());
        }
        var future = new CompletableFuture<T>();
        loop.execute(() -> {
            try {
                if (error != null) {
                    throw error;
                }
                task.accept(future);
            } catch (Exception exception) {
                future.completeExceptionally(exception);
            }
        });
        return future;
    }

    private void publishState() {
        content = copy.getDocument();
        seq = client.getSeq();
        gatewayUrl = client.getGatewayUrl();
    }

    private void failFutures(ClientException failure) {
        openFuture.completeExceptionally(failure);
        while (!pendingSaves.isEmpty()) {
            pendingSaves.remove().seqFuture().completeExceptionally(failure);
        }
    }

    private static ClientException createClosedException() {
        return new ClientException(ClientException.CLOSED, "The document is closed");
    }

    /** Updates the state that other threads read, then calls the application's listener. */
    private final class EventForwarder implements DocumentListener {
        @Override
        public void onSnapshot(long snapshotSeq, Delta snapshot) {
            forwardEvent(() -> listener.onSnapshot(snapshotSeq, snapshot));
        }

        @Override
        public void onDownloadProgress(int receivedBytes, int totalBytes) {
            if (!openFuture.isDone()) {
                restartOpenTimer();
            }
            forwardEvent(() -> listener.onDownloadProgress(receivedBytes, totalBytes));
        }

        @Override
        public void onEntry(ReceivedEntry entry) {
            forwardEvent(() -> listener.onEntry(entry));
            while (entry.isOwn()
                    && !pendingSaves.isEmpty()
                    && pendingSaves.element().clientSeq() == entry.getClientSeq()) {
                pendingSaves.remove().seqFuture().complete(entry.getSeq());
            }
        }

        @Override
        public void onCurrent() {
            forwardEvent(listener::onCurrent);
            openFuture.complete(SharedDocument.this);
        }

        @Override
        public void onConnectionFailure(String cause) {
            lastConnectionFailure = cause;
            forwardEvent(() -> listener.onConnectionFailure(cause));
        }

        @Override
        public void onStatusChange(ClientStatus newStatus) {
            status = newStatus;
            forwardEvent(() -> listener.onStatusChange(newStatus));
        }

        @Override
        public void onRejection(Rejection rejection) {
            forwardEvent(() -> listener.onRejection(rejection));
            failFutures(new ClientException(rejection.code(), rejection.message()));
        }

        @Override
        public void onError(ClientException failure) {
            error = failure;
            forwardEvent(() -> listener.onError(failure));
            failFutures(failure);
        }

        @Override
        public void onPresenceChange() {
            forwardEvent(listener::onPresenceChange);
        }

        private void forwardEvent(Runnable event) {
            publishState();
            callListener(event);
        }

        private void callListener(Runnable event) {
            try {
                event.run();
            } catch (Exception exception) {
                LOGGER.error("A document listener threw an exception", exception);
            }
        }
    }
}
