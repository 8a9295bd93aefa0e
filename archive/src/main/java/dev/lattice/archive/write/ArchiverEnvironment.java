package dev.lattice.archive.write;

import java.time.InstantSource;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * An archiver's sources of nondeterminism, other than its cluster and its destination.
 *
 * @param pollExecutor needs two threads per sequencer
 */
public record ArchiverEnvironment(
        InstantSource wallClock, LongSupplier nanoClock, Supplier<UUID> idGenerator, Executor pollExecutor) {
    public static ArchiverEnvironment createSystemEnvironment() {
        return new ArchiverEnvironment(
                InstantSource.system(), System::nanoTime, UUID::randomUUID, Executors.newCachedThreadPool());
    }

    long getNanoTime() {
        return nanoClock.getAsLong();
    }
}
