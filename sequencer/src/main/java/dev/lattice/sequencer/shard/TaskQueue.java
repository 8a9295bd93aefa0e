package dev.lattice.sequencer.shard;

import dev.lattice.runtime.BackgroundExecutor;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Submits the tasks of one {@link TaskClass} to an executor in order, a bounded number at a time. */
final class TaskQueue {
    private final TaskClass taskClass;
    private final BackgroundExecutor executor;
    private final ArrayDeque<Runnable> queuedSubmissions = new ArrayDeque<>();
    private int runningCount;

    TaskQueue(TaskClass taskClass, BackgroundExecutor executor) {
        this.taskClass = taskClass;
        this.executor = executor;
    }

    boolean isFull() {
        return queuedSubmissions.size() >= taskClass.maxQueuedCount;
    }

    <T> void addTask(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        queuedSubmissions.add(() -> executor.submit(
                task,
                result -> {
                    finishTask();
                    onSuccess.accept(result);
                },
                exception -> {
                    finishTask();
                    onFailure.accept(exception);
                }));
        submitNextTask();
    }

    private void finishTask() {
        runningCount--;
        submitNextTask();
    }

    private void submitNextTask() {
        if (runningCount < taskClass.maxRunningCount && !queuedSubmissions.isEmpty()) {
            runningCount++;
            queuedSubmissions.remove().run();
        }
    }
}
