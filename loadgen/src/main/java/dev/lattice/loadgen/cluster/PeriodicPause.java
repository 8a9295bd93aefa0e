package dev.lattice.loadgen.cluster;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Pauses one node for {@code pauseMillis} of every {@code periodMillis}, so that it still answers within every timeout. */
final class PeriodicPause {
    private final long pauseMillis;
    private final long runMillis;
    private final CountDownLatch ended = new CountDownLatch(1);
    private final Thread thread;

    PeriodicPause(ClusterControl cluster, String nodeId, long pauseMillis, long periodMillis) {
        this.pauseMillis = pauseMillis;
        runMillis = periodMillis - pauseMillis;
        thread = new Thread(() -> alternatePauses(cluster, nodeId), "pause-" + nodeId);
        thread.start();
    }

    /** Returns once the node runs freely. */
    void end() throws InterruptedException {
        ended.countDown();
        thread.join();
    }

    private void alternatePauses(ClusterControl cluster, String nodeId) {
        try {
            do {
                cluster.pauseNode(nodeId);
                try {
                    if (ended.await(pauseMillis, TimeUnit.MILLISECONDS)) {
                        return;
                    }
                } finally {
                    cluster.resumeNode(nodeId);
                }
            } while (!ended.await(runMillis, TimeUnit.MILLISECONDS));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
