package dev.lattice.runtime.budget;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the tasks of {@link Job}s on {@code executor}, each under a permit. The event loops of one process may share
 * {@code permits}.
 */
public record TaskQueue(EventLoop loop, BackgroundExecutor executor, FairQueue permits) {
    /** Like {@link BackgroundExecutor#submit}. The failure is a {@link BudgetException} if the task is refused or cancelled. */
    public <T> void addTask(Job job, Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        permits.requestPermit(
                loop,
                job.getUser(),
                ticket -> executor.submit(
                        () -> {
                            job.requireActive();
                            return task.get();
                        },
                        result -> {
                            ticket.release();
                            onSuccess.accept(result);
                        },
                        exception -> {
                            ticket.release();
                            onFailure.accept(exception);
                        }),
                onFailure::accept);
    }
}
