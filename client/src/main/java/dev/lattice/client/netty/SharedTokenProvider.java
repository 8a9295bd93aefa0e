package dev.lattice.client.netty;

import dev.lattice.client.TokenProvider;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the concurrent requests of all documents with one call of a source, which may be slow or never return. */
final class SharedTokenProvider implements TokenProvider {
    /** Another call starts after this timeout, which doubles so that few calls are ever blocked at once. */
    private static final long INITIAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final TokenProvider source;
    private final List<Consumer<@Nullable String>> callbacks = new ArrayList<>();

    /** The timeout of the newest call, or null without callbacks. */
    private EventLoop.@Nullable Timer timer;

    SharedTokenProvider(EventLoop loop, TokenProvider source) {
        this.loop = loop;
        this.source = source;
    }

    @Override
    public void requestToken(Consumer<@Nullable String> callback) {
        callbacks.add(callback);
        if (timer == null) {
            callSource(INITIAL_TIMEOUT_NANOS);
        }
    }

    private void callSource(long timeoutNanos) {
        timer = loop.schedule(timeoutNanos, () -> callSource(2 * timeoutNanos));
        source.requestToken(this::answerRequests);
    }

    private void answerRequests(@Nullable String token) {
        if (timer == null) {
            return;
        }
        timer.cancel();
        timer = null;
        var answered = new ArrayList<>(callbacks);
        callbacks.clear();
        for (Consumer<@Nullable String> callback : answered) {
            callback.accept(token);
        }
    }
}
