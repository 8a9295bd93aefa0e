package dev.lattice.loadgen.cluster;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Lets one node run for 30 ms of every 930. It answers within every timeout, but far too slowly. */
final class Starvation {
    private static final long PAUSE_MILLIS = 900;
    private static final long RUN_MILLIS = 30;

    private final CountDownLatch ended = new CountDownLatch(1);
    private final Thread thread;

    Starvation(ClusterControl cluster, String nodeId) {
        thread = new Thread(() -> alternatePauses(cluster, nodeId), "starve-" + nodeId);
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
                    if (ended.await(PAUSE_MILLIS, TimeUnit.MILLISECONDS)) {
                        return;
                    }
                } finally {
                    cluster.resumeNode(nodeId);
                }
            } while (!ended.await(RUN_MILLIS, TimeUnit.MILLISECONDS));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
