package dev.lattice.coordination.zookeeper;

import org.apache.zookeeper.server.SyncRequestProcessor;
import org.apache.zookeeper.server.quorum.CommitProcessor;
import org.jspecify.annotations.Nullable;

/** The threads of one member. ZooKeeper exposes none of its own, but they inherit the group of the thread that starts it. */
final class ServerThreads {
    private static final String SNAPSHOT_THREAD_NAME = "Snapshot Thread";

    private final ThreadGroup group = new ThreadGroup("coordinator");

    /** Returns the thread on which the member's servers must be created. */
    Thread createThread(Runnable task, String name) {
        return new Thread(group, task, name);
    }

    /** Waits for the threads that change the tree or the files. The server must have told its processors to stop. */
    void joinWriters() {
        boolean isInterrupted = false;
        // A writer can start another one, so the group is listed again after each join.
        for (Thread writer = findWriter(); writer != null; writer = findWriter()) {
            try {
                writer.join();
            } catch (InterruptedException exception) {
                // ZooKeeper's shutdown interrupts the thread that ends the term.
                isInterrupted = true;
            }
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private @Nullable Thread findWriter() {
        var threads = new Thread[0];
        int threadCount = 0;
        while (threadCount == threads.length) {
            threads = new Thread[2 * group.activeCount() + 1];
            threadCount = group.enumerate(threads);
        }
        for (Thread thread : threads) {
            if (thread instanceof CommitProcessor
                    || thread instanceof SyncRequestProcessor
                    || (thread != null && thread.getName().equals(SNAPSHOT_THREAD_NAME))) {
                return thread;
            }
        }
        return null;
    }
}
