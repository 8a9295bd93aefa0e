package dev.lattice.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking or long work, such as disk access, off the event loop. The caller bounds its outstanding tasks. */
public interface BackgroundExecutor {
    /** Runs {@code task} on another thread, then exactly one of the callbacks on the event loop. */
    <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure);

    /** Returns an executor whose threads yield the cores to the event loop. A simulated executor has no priorities. */
    default BackgroundExecutor createLowPriorityExecutor() {
        return this;
    }
}
