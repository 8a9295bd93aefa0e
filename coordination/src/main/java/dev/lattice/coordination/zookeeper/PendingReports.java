package dev.lattice.coordination.zookeeper;

import java.util.concurrent.CompletableFuture;

/**
 * The reads that a session's watches have started. ZooKeeper delivers a watch's event before the result of any later write,
 * but the record is read only then. They form a chain, because every shard's write can wait for every shard's read.
 */
final class PendingReports {
    private CompletableFuture<Void> allReports = CompletableFuture.completedFuture(null);

    synchronized void addReport(CompletableFuture<?> report) {
        allReports = CompletableFuture.allOf(allReports, report);
    }

    /** Completes after every report so far. It fails once any has failed, because that change was not reported. */
    synchronized CompletableFuture<Void> awaitReports() {
        return allReports;
    }
}
