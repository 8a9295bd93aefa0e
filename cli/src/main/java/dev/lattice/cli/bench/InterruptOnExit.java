package dev.lattice.cli.bench;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Turns SIGINT and SIGTERM into an interrupt of the creating thread, and delays the exit until it has cleaned up. */
final class InterruptOnExit implements AutoCloseable {
    private final CountDownLatch closed = new CountDownLatch(1);

    InterruptOnExit() {
        Thread owner = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptAndWait(owner), "bench-shutdown"));
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void interruptAndWait(Thread owner) {
        if (closed.getCount() == 0) {
            return;
        }
        owner.interrupt();
        try {
            closed.await(60, TimeUnit.SECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
