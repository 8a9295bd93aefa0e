package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls a {@link MetadataStore} from a thread other than its event loop, and waits for the result. */
record BlockingMetadataStore(MetadataStore store, EventLoop loop) {
    <T> Optional<Map<String, Versioned<T>>> readTable(MetadataTable<T> table) {
        return awaitCallback(callback -> store.readTable(table, callback));
    }

    <T> Outcome compareAndSet(MetadataTable<T> table, String key, @Nullable T expectedValue, T value) {
        return awaitCallback(callback -> store.compareAndSet(table, key, expectedValue, value, callback));
    }

    /** Runs {@code operation} on the event loop, and returns the value that it passes to its callback. */
    <R> R awaitCallback(Consumer<Consumer<R>> operation) {
        var result = new CompletableFuture<R>();
        loop.execute(() -> {
            try {
                operation.accept(result::complete);
            } catch (RuntimeException exception) {
                result.completeExceptionally(exception);
            }
        });
        return result.join();
    }
}
