package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PendingReportsTest {
    private final PendingReports reports = new PendingReports();

    @Test
    void writesOfAllShardsWaitForTheirReportsWithLinearWork() {
        var reads = new ArrayList<CompletableFuture<?>>();
        var waits = new ArrayList<CompletableFuture<?>>();
        for (int shard = 0; shard < ClusterConfig.MAX_SHARD_COUNT; shard++) {
            reads.add(new CompletableFuture<>());
            reports.addReport(reads.get(shard));
            waits.add(reports.awaitReports());
            assertThat(reads.get(0).getNumberOfDependents()).isOne();
        }

        reads.subList(1, reads.size()).forEach(read -> read.complete(null));
        assertThat(waits).noneMatch(CompletableFuture::isDone);
        reads.get(0).complete(null);

        assertThat(waits).allMatch(CompletableFuture::isDone);
    }

    @Test
    void failsEveryWaitAfterFailedReport() {
        reports.addReport(CompletableFuture.failedFuture(new IllegalStateException("connection loss")));
        reports.addReport(CompletableFuture.completedFuture(null));

        assertThat(reports.awaitReports()).isCompletedExceptionally();
    }
}
